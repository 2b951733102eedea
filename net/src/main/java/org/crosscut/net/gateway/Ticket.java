package org.crosscut.net.gateway;

import org.jspecify.annotations.Nullable;

/**
 * Names a message's body by its content, and says where it is.
 *
 * @param porter the one that has it, unless the leader does
 */
public record Ticket(
    @Nullable String porter, long round, int site, int length, long high, long low) {
  static Ticket of(@Nullable String porter, long round, int site, Packet.Fingerprint body) {
    return new Ticket(porter, round, site, body.length(), body.high(), body.low());
  }

  public boolean namesSameBody(Ticket other) {
    return body().equals(other.body());
  }

  Packet.Fingerprint body() {
    return new Packet.Fingerprint(length, high, low);
  }
}

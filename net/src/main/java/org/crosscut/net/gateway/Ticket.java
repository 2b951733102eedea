package org.crosscut.net.gateway;

/** Says which porter has a message's body, and what to ask it for. */
public record Ticket(String porter, long round, int site, int length, long high, long low) {
  static Ticket of(String porter, long round, int site, Packet.Fingerprint body) {
    return new Ticket(porter, round, site, body.length(), body.high(), body.low());
  }

  Packet.Fingerprint body() {
    return new Packet.Fingerprint(length, high, low);
  }
}

package org.crosscut.bsp;

/**
 * What one rank has spent on its team.
 *
 * @param messages those that it sent, of which an exchange needs several
 * @param waitedNanos for other ranks' messages
 */
public record Effort(long exchanges, long messages, long sentBytes, long waitedNanos) {
  public static final Effort NONE = new Effort(0, 0, 0, 0);

  public Effort plus(Effort other) {
    return since(NONE.since(other));
  }

  /** What was spent after {@code earlier}. */
  public Effort since(Effort earlier) {
    return new Effort(
        exchanges - earlier.exchanges,
        messages - earlier.messages,
        sentBytes - earlier.sentBytes,
        waitedNanos - earlier.waitedNanos);
  }
}

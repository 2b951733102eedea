package org.crosscut.protocol.control;

/**
 * What a hub has logged of who publishes.
 *
 * @param epoch the newest that it knows of
 */
public record Office(long epoch, Duty duty) {
  static final Office FIRST = new Office(0, Duty.PUBLISHING);

  /** What this hub does in the epoch. */
  public enum Duty {
    /** The epoch is the other hub's. */
    STANDING_BY,
    /** It waits for every bank to log its epoch, and learns how the last round ended. */
    TAKING_OVER,
    PUBLISHING
  }

  public boolean publishes() {
    return duty == Duty.PUBLISHING;
  }
}

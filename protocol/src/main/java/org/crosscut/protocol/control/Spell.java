package org.crosscut.protocol.control;

/** Times how long something has been so without a break. */
final class Spell {
  private long beganMillis = Long.MAX_VALUE;

  /** Notes whether it is so now, and returns whether it has been for the given time. */
  boolean lasted(boolean so, long millis, long nowMillis) {
    beganMillis = so ? Math.min(beganMillis, nowMillis) : Long.MAX_VALUE;
    return so && nowMillis - beganMillis >= millis;
  }
}

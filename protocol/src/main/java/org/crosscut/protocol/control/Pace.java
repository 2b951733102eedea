package org.crosscut.protocol.control;

/** How much the sites say while they have no news. A round pays for all of it. */
public enum Pace {
  USUAL,

  /** Heartbeats have begun to weigh on the round's bound, and come less often. */
  SPARING,

  /** Those between banks would fill the bound even so, and stop: see {@link Pings}. */
  HUSHED,

  /** Every site waits for another, so a crowd tries its links. Heartbeats are sparing. */
  STALLED;

  boolean isSparing() {
    return this != USUAL;
  }
}

package org.crosscut.net.gateway;

/**
 * Tells a slow link from a fast one by how long its chunks take to pass.
 *
 * <p>Only a fast link needs several bulk lanes. On a slow one they just compete: each loses three
 * times the packets that one alone would, and so does the control lane. A link counts as fast until
 * it shows otherwise.
 */
final class Pace {
  private record Trial(int chunks, long mostMillis) {}

  /** A link that fails this carries under 2.8 Mbit/s. */
  private static final Trial TO_STAY_FAST = new Trial(16, 3_000);

  /** Longer than a socket's buffer, which takes chunks at once however slow the link. */
  private static final Trial TO_BE_FAST_AGAIN = new Trial(128, 5_000);

  /** Longer gaps are mostly times with nothing to send. */
  private static final long LONGEST_GAP_MILLIS = 1_000;

  private volatile boolean slow;
  private int chunks;
  private long spentMillis;
  private long lastMillis;

  boolean isSlow() {
    return slow;
  }

  /** Notes a full chunk, sent or received, and returns whether the link has just proved fast. */
  synchronized boolean passed(long nowMillis) {
    spentMillis += Math.clamp(nowMillis - lastMillis, 0, LONGEST_GAP_MILLIS);
    lastMillis = nowMillis;
    boolean wasSlow = slow;
    Trial trial = wasSlow ? TO_BE_FAST_AGAIN : TO_STAY_FAST;
    if (++chunks == trial.chunks || spentMillis > trial.mostMillis) {
      slow = spentMillis > trial.mostMillis;
      chunks = 0;
      spentMillis = 0;
    }
    return wasSlow && !slow;
  }
}

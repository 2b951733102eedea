package org.crosscut.net.gateway;

/** How many bytes of messages may leave this gateway, for all sites together. Thread-safe. */
final class Allowance {
  private long taken;
  private long limit = Long.MAX_VALUE;
  private boolean awaited;
  private Runnable onHeld = () -> {};

  /** Returns whether a lane has been held back since this was last done, and should look again. */
  synchronized boolean set(long newLimit, Runnable held) {
    boolean wake = awaited && newLimit > limit;
    limit = newLimit;
    onHeld = held;
    awaited &= !wake;
    return wake;
  }

  synchronized long taken() {
    return taken;
  }

  synchronized boolean covers(int length) {
    boolean covered = length <= Math.max(0, limit - taken);
    if (!covered && !awaited) {
      awaited = true;
      onHeld.run();
    }
    return covered;
  }

  /** Returns false, and takes nothing, if the bytes are not covered. */
  synchronized boolean take(int length) {
    boolean covered = covers(length);
    if (covered) taken += length;
    return covered;
  }
}

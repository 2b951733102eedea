package org.crosscut.net.gateway;

/** How many more bytes of messages may leave this gateway, for all sites together. Thread-safe. */
final class Allowance {
  private long bytes = Long.MAX_VALUE;
  private boolean awaited;

  /** Returns whether a lane has been held back since this was last done, and should look again. */
  synchronized boolean set(long moreBytes) {
    boolean wake = awaited && moreBytes > bytes;
    bytes = Math.max(0, moreBytes);
    awaited &= !wake;
    return wake;
  }

  synchronized boolean covers(int length) {
    awaited |= length > bytes;
    return length <= bytes;
  }

  /** Returns false, and takes nothing, if the bytes are not covered. */
  synchronized boolean take(int length) {
    boolean covered = covers(length);
    if (covered) bytes -= length;
    return covered;
  }
}

package org.crosscut.net.link;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One direction between two sites. All connections on it share its rate. */
final class Link {
  /** Within a continent, to a neighbouring one, and across the world. */
  private static final int[] ROUND_TRIP_MILLIS = {80, 160, 250};

  private static final int MIN_SLICE_BYTES = 1500;
  private static final int MAX_SLICE_BYTES = 128 << 10;
  private static final double SLICE_SECONDS = 0.004;
  private static final int SPARE_WINDOW_BYTES = 512 << 10;

  private final double bytesPerSecond;
  private final Duration delay;
  private final AtomicLong deliveredBytes = new AtomicLong();
  private long freeAtNanos = System.nanoTime();
  private boolean cut;

  /** Sites are dealt to three continents in turn. A rate of 0 means no limit and no delay. */
  Link(int from, int to, double megabitsPerSecond) {
    bytesPerSecond = megabitsPerSecond * 1e6 / Byte.SIZE;
    int continents = ROUND_TRIP_MILLIS.length;
    int roundTripMillis = ROUND_TRIP_MILLIS[Math.abs(from % continents - to % continents)];
    delay = bytesPerSecond == 0 ? Duration.ZERO : Duration.ofMillis(roundTripMillis).dividedBy(2);
  }

  /** One way. */
  Duration delay() {
    return delay;
  }

  /** The most that a connection sends in one turn, and so the most that another waits behind. */
  int sliceBytes() {
    return bytesPerSecond == 0
        ? MAX_SLICE_BYTES
        : Math.clamp((long) (bytesPerSecond * SLICE_SECONDS), MIN_SLICE_BYTES, MAX_SLICE_BYTES);
  }

  /** The most that one connection may have in flight: enough to fill the link twice over. */
  int windowBytes() {
    double inFlight = bytesPerSecond * delay.toMillis() / 1e3;
    return (int) Math.min(2 * inFlight + SPARE_WINDOW_BYTES, 256 << 20);
  }

  /** Books the link's next free time for some bytes, and returns when the last of them leaves. */
  synchronized long depart(int bytes, long nowNanos) {
    if (bytesPerSecond == 0) return nowNanos;
    if (freeAtNanos - nowNanos < 0) freeAtNanos = nowNanos;
    freeAtNanos += (long) (bytes * 1e9 / bytesPerSecond);
    return freeAtNanos;
  }

  synchronized void setCut(boolean nowCut) {
    cut = nowCut;
    notifyAll();
  }

  /** Waits while the link is cut, and returns false if it still is at the timeout. */
  synchronized boolean awaitWhole(long timeoutNanos) throws InterruptedException {
    long start = System.nanoTime();
    while (cut) {
      long leftNanos = timeoutNanos - (System.nanoTime() - start);
      if (leftNanos <= 0) return false;
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return true;
  }

  AtomicLong deliveredBytes() {
    return deliveredBytes;
  }
}

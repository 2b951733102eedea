package org.crosscut.net.rpc;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bytes that calls hold at once. They go in the order in which they came, and one that
 * is larger than the bound goes alone.
 */
final class Throttle {
  private final long mostBytes;
  private final Duration patience;
  private final ReentrantLock turn = new ReentrantLock(true);
  private final Set<Share> onWire = new HashSet<>();
  private long heldBytes;
  private long progressNanos;

  /** One call's bytes. It begins with none. */
  final class Share implements AutoCloseable {
    private long bytes;

    /** Gives back what it has, and waits for room for so much. */
    void await(long wanted) throws InterruptedException {
      close();
      if (wanted == 0) return;
      turn.lockInterruptibly();
      try {
        synchronized (Throttle.this) {
          awaitRoom(wanted);
          set(wanted, false);
        }
      } finally {
        turn.unlock();
      }
    }

    /** Says what it really holds, and whether it now waits for the other end of its connection. */
    void set(long held, boolean waitsForPeer) {
      synchronized (Throttle.this) {
        if (held == 0 && bytes == 0) return;
        heldBytes += held - bytes;
        bytes = held;
        if (waitsForPeer) onWire.add(this);
        else onWire.remove(this);
        progressNanos = System.nanoTime();
        Throttle.this.notifyAll();
      }
    }

    @Override
    public void close() {
      set(0, false);
    }
  }

  /**
   * What is on the wire is written off when nothing has moved for so long: its peers are paused.
   */
  Throttle(long mostBytes, Duration patience) {
    this.mostBytes = mostBytes;
    this.patience = patience;
  }

  Share share() {
    return new Share();
  }

  private synchronized void awaitRoom(long bytes) throws InterruptedException {
    while (heldBytes > 0 && heldBytes + bytes > mostBytes) {
      long leftNanos = progressNanos + patience.toNanos() - System.nanoTime();
      if (onWire.isEmpty()) wait();
      else if (leftNanos > 0) TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      else Set.copyOf(onWire).forEach(Share::close);
    }
  }
}

package org.crosscut.site;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets one thread at a time ask a disk. One that hangs then keeps only that thread: the others go
 * on without, and at once when the hang is no longer new.
 */
public final class DiskTurn {
  private final ReentrantLock lock = new ReentrantLock();
  private final long patienceNanos;
  private volatile long takenNanos = System.nanoTime();
  private volatile boolean taken;

  public DiskTurn(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /** False if another thread has had the turn for too long. Otherwise {@link #end} must follow. */
  public boolean take() {
    try {
      boolean mine = lock.tryLock();
      while (!mine) {
        long leftNanos = taken ? takenNanos + patienceNanos - System.nanoTime() : patienceNanos;
        if (leftNanos <= 0) return false;
        mine = lock.tryLock(leftNanos, TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    takenNanos = System.nanoTime();
    taken = true;
    return true;
  }

  public void end() {
    taken = false;
    lock.unlock();
  }
}

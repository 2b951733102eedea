package org.crosscut.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;

/**
 * Carries a node's messages to a file or pipe that may hang. A write returns once it has arrived,
 * so a crash loses none. But behind a write that hangs nobody waits: a leader whose disk has hung
 * must be able to say so and give way.
 */
final class Outlet extends OutputStream {
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LAST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MOST_WAITING_BYTES = 1 << 20;

  private final PrintStream target;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private long takenBytes;
  private long deliveredBytes;
  private long droppedBytes;

  Outlet(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().daemon().name("messages").start(this::deliver);
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (waiting.size() > MOST_WAITING_BYTES) {
      droppedBytes += length;
      return;
    }
    boolean behind = deliveredBytes < takenBytes;
    waiting.write(bytes, offset, length);
    takenBytes += length;
    notifyAll();
    if (!behind) awaitDelivery(PATIENCE_NANOS);
  }

  /** For a process that is about to end, and whose last words say why. */
  void drain() {
    awaitDelivery(LAST_PATIENCE_NANOS);
  }

  private synchronized void awaitDelivery(long patienceNanos) {
    long deadline = System.nanoTime() + patienceNanos;
    try {
      for (long left = patienceNanos;
          left > 0 && deliveredBytes < takenBytes;
          left = deadline - System.nanoTime()) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void deliver() {
    try {
      while (true) {
        byte[] bytes;
        long dropped;
        synchronized (this) {
          while (waiting.size() == 0) wait();
          bytes = waiting.toByteArray();
          waiting.reset();
          dropped = droppedBytes;
          droppedBytes = 0;
        }
        target.writeBytes(bytes);
        if (dropped > 0) {
          target.writeBytes(("\n" + dropped + " bytes of messages were dropped\n").getBytes(UTF_8));
        }
        target.flush();
        synchronized (this) {
          deliveredBytes += bytes.length;
          notifyAll();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

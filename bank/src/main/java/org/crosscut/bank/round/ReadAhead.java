package org.crosscut.bank.round;

import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.jspecify.annotations.Nullable;

/** Makes reads in order on another thread, so that the voters never wait for a rank to compute. */
final class ReadAhead implements AutoCloseable {
  private final byte[] @Nullable [] replies;
  private final Aside<Boolean> reading;
  private boolean hasEnded;

  ReadAhead(List<Supplier<byte[]>> reads) {
    this.replies = new byte[reads.size()][];
    this.reading = new Aside<>("read-ahead", () -> readAll(reads));
  }

  /** Waits for a read, and hands over its bytes. It throws what any read has thrown. */
  byte[] take(int read) {
    byte[] reply = await(read);
    if (reply == null) {
      reading.await();
      throw new IllegalStateException("read " + read + " was taken before");
    }
    return reply;
  }

  private synchronized byte @Nullable [] await(int read) {
    try {
      while (replies[read] == null && !hasEnded) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
    byte[] reply = replies[read];
    replies[read] = null;
    return reply;
  }

  private boolean readAll(List<Supplier<byte[]>> reads) {
    try {
      Parallel.forEach(reads.size(), read -> put(read, reads.get(read).get()));
      return true;
    } finally {
      end();
    }
  }

  private synchronized void put(int read, byte[] reply) {
    replies[read] = reply;
    notifyAll();
  }

  private synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  @Override
  public void close() {
    reading.close();
  }
}

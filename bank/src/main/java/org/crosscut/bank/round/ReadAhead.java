package org.crosscut.bank.round;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Thrown;
import org.jspecify.annotations.Nullable;

/** Makes reads in order on other threads, so that the voters never wait for a rank to compute. */
final class ReadAhead implements AutoCloseable {
  private static final int MOST_THREADS = 4;

  private final IntFunction<byte[]> reads;
  private final long mostBytes;
  private final byte[] @Nullable [] replies;
  private final List<Aside<Boolean>> readers;

  // Guarded by this, as are the replies.
  private int begun;
  private int lastAwaited = -1;
  private long heldBytes;
  private @Nullable Throwable failure;

  /** While so many bytes have yet to be taken, only a read that is awaited begins. */
  ReadAhead(int count, IntFunction<byte[]> reads, long mostBytes) {
    this.reads = reads;
    this.mostBytes = mostBytes;
    this.replies = new byte[count][];
    this.readers =
        Stream.generate(() -> new Aside<>("read-ahead", this::readAll))
            .limit(Math.min(count, Math.min(MOST_THREADS, Parallel.threads())))
            .toList();
  }

  /** Waits for a read and hands over its bytes, once. It throws what any read has thrown. */
  synchronized byte[] take(int read) {
    lastAwaited = Math.max(lastAwaited, read);
    notifyAll();
    await(() -> replies[read] != null);
    byte[] reply = Objects.requireNonNull(replies[read]);
    replies[read] = null;
    heldBytes -= reply.length;
    notifyAll();
    return reply;
  }

  private boolean readAll() {
    try {
      for (int read = next(); read < replies.length; read = next()) {
        put(read, reads.apply(read));
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
    return true;
  }

  private synchronized int next() {
    await(() -> heldBytes < mostBytes || begun <= lastAwaited || begun >= replies.length);
    return begun++;
  }

  private synchronized void put(int read, byte[] reply) {
    replies[read] = reply;
    heldBytes += reply.length;
    notifyAll();
  }

  private synchronized void fail(Throwable cause) {
    if (failure == null) failure = cause;
    notifyAll();
  }

  private synchronized void await(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
    Thrown.rethrow(failure);
  }

  @Override
  public void close() {
    fail(new Aborted("the reading was called off"));
    readers.forEach(Aside::close);
  }
}

package org.crosscut.bank.node;

import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Parallel;
import org.crosscut.net.rpc.Rpc;

/**
 * Bounds the memory in a handler's replies. A voter makes them far faster than it can send them,
 * and a hundred workers ask at once.
 */
final class Throttle implements Rpc.Handler {
  private final Rpc.Handler handler;
  private final long mostBytes;
  private final Duration patience;
  private final Semaphore cores = new Semaphore(Math.min(8, Parallel.threads()));
  private final Set<byte[]> unsent = Collections.newSetFromMap(new IdentityHashMap<>());
  private long unsentBytes;
  private long progressNanos;

  /** Replies are written off when none has left for {@code patience}: their callers are paused. */
  Throttle(Rpc.Handler handler, long mostBytes, Duration patience) {
    this.handler = handler;
    this.mostBytes = mostBytes;
    this.patience = patience;
  }

  @Override
  public byte[] handle(String from, byte[] body) throws Exception {
    cores.acquire();
    try {
      awaitRoom();
      byte[] reply = handler.handle(from, body);
      synchronized (this) {
        unsentBytes += unsent.add(reply) ? reply.length : 0;
        progressNanos = System.nanoTime();
      }
      return reply;
    } finally {
      cores.release();
    }
  }

  @Override
  public synchronized void replied(byte[] reply) {
    if (unsent.remove(reply)) {
      unsentBytes -= reply.length;
      progressNanos = System.nanoTime();
      notifyAll();
    }
  }

  private synchronized void awaitRoom() throws InterruptedException {
    while (unsentBytes >= mostBytes) {
      long leftNanos = progressNanos + patience.toNanos() - System.nanoTime();
      if (leftNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      } else {
        unsent.clear();
        unsentBytes = 0;
      }
    }
  }
}

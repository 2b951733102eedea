package org.crosscut.ledger.store;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.Background;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a store's writes, merges or deletions on a thread of its own, once more after each wake-up.
 */
final class Tidier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);

  interface Chore {
    void run() throws IOException;
  }

  private final Chore chore;
  private final ThreadPoolExecutor thread;
  private final AtomicBoolean due = new AtomicBoolean();
  private final AtomicInteger unfinished = new AtomicInteger();

  /** For merges, which give way to all other work. */
  Tidier(String name, Chore chore) {
    this(chore, task -> Background.unstarted(name, task));
  }

  /** For saves, which free memory and which a checkpoint may wait for. */
  static Tidier urgent(String name, Chore chore) {
    return new Tidier(chore, Thread.ofPlatform().name(name).daemon().factory());
  }

  private Tidier(Chore chore, ThreadFactory factory) {
    this.chore = chore;
    thread =
        new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    // The host may have no thread to give when the first chore comes, in the middle of a batch.
    thread.prestartCoreThread();
  }

  /** A failed chore leaves its inputs in use, for the next merge or checkpoint to try again. */
  static void attempt(String what, Chore chore) {
    try {
      chore.run();
    } catch (CancellationException closing) {
      LOG.debug("Stopped before it could {}", what);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not {}", what, e);
    }
  }

  synchronized void wake() {
    if (!thread.isShutdown() && due.compareAndSet(false, true)) {
      unfinished.incrementAndGet();
      thread.execute(() -> {
        due.set(false);
        try {
          attempt("write or delete files", chore);
        } finally {
          unfinished.decrementAndGet();
        }
      });
    }
  }

  boolean isIdle() {
    return unfinished.get() == 0;
  }

  /** Waits for the chore, which the store should first tell to give up. */
  @Override
  public void close() {
    synchronized (this) {
      thread.shutdown();
    }
    thread.close();
  }
}

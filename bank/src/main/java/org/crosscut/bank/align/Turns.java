package org.crosscut.bank.align;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.crosscut.base.Aborted;
import org.crosscut.base.Parallel;

/**
 * Limits the steps that need much memory. Each peer has threads of its own, and more such steps at
 * once than there are cores would finish no sooner.
 */
final class Turns {
  private final Semaphore cores = new Semaphore(Parallel.threads());

  /** The step must not wait for another site. */
  <T> T take(Supplier<T> step) {
    try {
      cores.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Aborted("interrupted", e);
    }
    try {
      return step.get();
    } finally {
      cores.release();
    }
  }
}

package org.crosscut.ledger;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Has a node's first large batches parsed one at a time. Until the parser is optimized, its threads
 * fight over the compiler's counters and take its cores (journal/cost-of-a-load.md).
 */
final class ColdStart {
  private static final int LARGE_BYTES = 100_000;

  private final ReentrantLock turn = new ReentrantLock(true);
  private final AtomicLong coldBytes = new AtomicLong(50_000_000);

  <T> T parse(int bytes, Supplier<T> parser) {
    if (bytes < LARGE_BYTES || coldBytes.addAndGet(-bytes) < 0) return parser.get();
    turn.lock();
    try {
      return parser.get();
    } finally {
      turn.unlock();
    }
  }
}

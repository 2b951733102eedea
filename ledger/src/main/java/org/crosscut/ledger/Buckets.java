package org.crosscut.ledger;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.crosscut.graph.Parallel;

/** Accounts 0 to {@code count - 1}, dealt by name into the buckets of a {@link LabelTable}. */
final class Buckets {
  private static final int GRAIN = 1 << 15;
  private static final int BUCKETS_A_TASK = 1 << 10;

  /** Takes one bucket's accounts. */
  @FunctionalInterface
  interface Visitor {
    void visit(int bucket, int[] accounts);
  }

  private final int[] starts;
  private final int[] order;

  Buckets(int count, IntFunction<byte[]> name, int buckets) {
    int[] bucketOf = new int[count];
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int account = from; account < to; account++) {
            bucketOf[account] = LabelTable.bucketOf(name.apply(account), buckets);
          }
        });
    // A counting sort, which leaves each entry of starts at its bucket's first place.
    starts = new int[buckets + 1];
    for (int bucket : bucketOf) {
      starts[bucket]++;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    order = new int[count];
    for (int account = 0; account < count; account++) {
      order[--starts[bucketOf[account]]] = account;
    }
  }

  /** Visits every bucket, on several threads. */
  void forEach(Visitor visitor) {
    Parallel.forRange(
        starts.length - 1,
        BUCKETS_A_TASK,
        (from, to) -> {
          for (int bucket = from; bucket < to; bucket++) {
            visitor.visit(bucket, Arrays.copyOfRange(order, starts[bucket], starts[bucket + 1]));
          }
        });
  }
}

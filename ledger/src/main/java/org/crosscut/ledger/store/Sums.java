package org.crosscut.ledger.store;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A cursor over several runs as if they were one: each key once, ascending, with its total. */
public final class Sums {
  private final Run.Reader[] heap;
  private final int sizeBound;
  private final Decimal amount = new Decimal();
  private int unfinished;
  private long key;
  private long count;

  public Sums(List<byte[]> runs) {
    heap = runs.stream().map(Run.Reader::new).filter(Run.Reader::next).toArray(Run.Reader[]::new);
    Arrays.sort(heap, Comparator.comparingLong(reader -> reader.key));
    unfinished = heap.length;
    sizeBound = Arrays.stream(heap).mapToInt(reader -> reader.remaining + 1).sum();
  }

  /** The number of keys if no two runs share one. */
  public int sizeBound() {
    return sizeBound;
  }

  public boolean next() {
    if (unfinished == 0) {
      return false;
    }
    key = heap[0].key;
    amount.set(heap[0].amount);
    count = heap[0].count;
    for (advanceLowest(); unfinished > 0 && heap[0].key == key; advanceLowest()) {
      amount.add(heap[0].amount);
      count += heap[0].count;
    }
    return true;
  }

  public long key() {
    return key;
  }

  /** Overwritten by {@link #next}. */
  public Decimal amount() {
    return amount;
  }

  /** Positive rows less negative ones. */
  public long count() {
    return count;
  }

  /** All that is left, as one run. */
  byte[] toRun() {
    Run.Writer run = new Run.Writer(sizeBound);
    while (next()) {
      run.add(key, amount, count);
    }
    return run.finish();
  }

  private void advanceLowest() {
    Run.Reader sinking = heap[0].next() ? heap[0] : heap[--unfinished];
    int hole = 0;
    for (int child = 1; child < unfinished; child = 2 * hole + 1) {
      if (child + 1 < unfinished && heap[child + 1].key < heap[child].key) {
        child++;
      }
      if (sinking.key <= heap[child].key) {
        break;
      }
      heap[hole] = heap[child];
      hole = child;
    }
    heap[hole] = sinking;
  }
}

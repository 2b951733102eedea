package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;

/**
 * Marks most of a rank's part of the giant component, in one pass that looks at few entries. A row
 * that is not marked yet joins if a neighbour is, and then marks its neighbours in its stripe.
 *
 * <p>Stripes are read in waves, and each sees of the others only what earlier waves have marked. So
 * the set does not depend on threads, as nothing may that a rank sends. And a wave can be read
 * before later rows have been written.
 */
public final class Flood {
  private static final int STRIPE_BITS = 6;
  private static final int STRIPES = 1 << STRIPE_BITS;
  private static final int GROWTH = 4;
  private static final int FIRST_ROWS = 256;

  /** Of owned vertices, from a multiple of 64 on. */
  public record Stripe(int from, int to) {
    private boolean has(int v) {
      return v >= from && v < to;
    }

    /** -1 or 0. */
    private int lacks(int slot) {
      return ((slot - from) | (to - 1 - slot)) >> 31;
    }
  }

  private final int owned;
  private final long[] marks;

  /** The marks before this wave. */
  private final long[] known;

  private boolean hasSpring;

  /** With no mark yet. */
  public Flood(int owned) {
    this.owned = owned;
    this.marks = Marks.none(owned);
    this.known = Marks.none(owned);
  }

  /** Of a graph that is whole, in growing waves that are each spread over all rows. */
  static Flood of(Graph graph) {
    int owned = graph.owned();
    Flood flood = new Flood(owned);
    if (owned == 0) return flood;
    Partition words = Partition.even(flood.marks.length, STRIPES);
    int source = words.owner(flood.spring(graph.rows(), new Stripe(0, owned)) / Long.SIZE);
    for (int done = 0, wave = 1; done < STRIPES; done += wave, wave *= GROWTH) {
      flood.spread(
          IntStream.range(done, Math.min(STRIPES, done + wave))
              .map(i -> (source + (Integer.reverse(i) >>> -STRIPE_BITS)) % STRIPES)
              .mapToObj(i ->
                  new Stripe(
                      words.first(i) * Long.SIZE,
                      (int) Math.min(owned, (long) words.first(i + 1) * Long.SIZE)))
              .toList(),
          graph::rows);
    }
    return flood;
  }

  /** Some owned vertices that are connected among themselves, and one if any has been read. */
  long[] marks() {
    return marks;
  }

  /** Reads the next wave, and no other row. */
  public void spread(List<Stripe> wave, Supplier<Rows> readers) {
    if (!hasSpring && !wave.isEmpty()) {
      var _ = spring(readers.get(), wave.getFirst());
      spread(wave.subList(0, 1), readers);
      spread(wave.subList(1, wave.size()), readers);
      return;
    }
    Parallel.forEach(wave.size(), i -> run(wave.get(i), readers.get()));
    wave.forEach(this::makeKnown);
  }

  private void makeKnown(Stripe stripe) {
    int from = stripe.from / Long.SIZE;
    System.arraycopy(
        marks, from, known, from, Math.max(0, Math.ceilDiv(stripe.to, Long.SIZE) - from));
  }

  /**
   * Marks the first vertices of a stripe, breadth first from the one of a sample with most
   * neighbours there, and returns that.
   */
  private int spring(Rows row, Stripe within) {
    IntArrayList queue = new IntArrayList();
    queue.add(within.from);
    for (long at = within.from, most = 0;
        at < within.to;
        at += 1 + (within.to - within.from) / STRIPES) {
      row.read((int) at, (int) at + 1);
      long neighbours = Arrays.stream(row.target(), 0, row.size()).filter(within::has).count();
      queue.set(0, neighbours > most ? (int) at : queue.getInt(0));
      most = Math.max(most, neighbours);
    }
    Marks.set(marks, queue.getInt(0));
    for (int at = 0; at < Math.min(queue.size(), FIRST_ROWS); at++) {
      row.read(queue.getInt(at), queue.getInt(at) + 1);
      for (int e = 0; e < row.size(); e++) {
        int u = row.target()[e];
        if (within.has(u) && !Marks.has(marks, u)) {
          Marks.set(marks, u);
          queue.add(u);
        }
      }
    }
    makeKnown(within);
    hasSpring = true;
    return queue.getInt(0);
  }

  private void run(Stripe stripe, Rows rows) {
    for (int from = stripe.from, to; from < stripe.to; from = to) {
      to = from + Math.min(stripe.to - from, Graph.ROWS_A_CHUNK);
      rows.read(from, to);
      int[] start = rows.start();
      int[] target = rows.target();
      for (int word = from; word < to; word += Long.SIZE) {
        long inRange = -1L >>> -Math.min(Long.SIZE, to - word);
        for (long dry = ~marks[word >>> 6] & inRange; dry != 0; dry &= dry - 1) {
          int v = word + Long.numberOfTrailingZeros(dry);
          join(stripe, v, target, start[v - from], start[v - from + 1]);
        }
      }
    }
  }

  private void join(Stripe stripe, int v, int[] target, int from, int to) {
    Hoist.arrays(target, known, marks);
    // The end of a merged row is near its vertex, and in the cache.
    for (int e = to - 1; e >= from; e--) {
      int u = target[e];
      if (u < owned && Marks.has(stripe.lacks(u) == 0 ? marks : known, u)) {
        mark(stripe, v, target, from, to);
        return;
      }
    }
  }

  private void mark(Stripe stripe, int v, int[] target, int from, int to) {
    Marks.set(marks, v);
    for (int e = from; e < to; e++) {
      Marks.set(marks, target[e] + ((v - target[e]) & stripe.lacks(target[e])));
    }
  }
}

package org.crosscut.spectral.pass;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/** Sets of vertices as bits, 64 to a word, lowest first. */
public final class Marks {
  private static final int GRAIN = 1 << 15;
  private static final int FEWEST_FOR_RUNS = 1 << 15;

  private Marks() {}

  public static long[] none(int count) {
    return new long[Math.ceilDiv(count, Long.SIZE)];
  }

  public static long[] all(int count) {
    return others(none(count), count);
  }

  /** The numbers below {@code count} that are not marked. */
  public static long[] others(long[] marks, int count) {
    long[] others = none(count);
    Arrays.setAll(
        others, word -> ~marks[word] & (-1L >>> -Math.min(Long.SIZE, count - word * Long.SIZE)));
    return others;
  }

  /** The marked numbers below {@code count}. */
  public static long[] below(long[] marks, int count) {
    long[] below = Arrays.copyOf(marks, Math.ceilDiv(count, Long.SIZE));
    if (count > 0) {
      below[below.length - 1] &= -1L >>> -count;
    }
    return below;
  }

  public static long[] common(long[] marks, long[] others) {
    long[] common = new long[marks.length];
    Arrays.setAll(common, word -> marks[word] & others[word]);
    return common;
  }

  public static long[] union(long[] marks, long[] more) {
    long[] union = new long[marks.length];
    Arrays.setAll(union, word -> marks[word] | more[word]);
    return union;
  }

  /**
   * The marked places whose values are from {@code least} to {@code most}. This takes a fifth of
   * the time of {@link #filter}.
   */
  public static long[] between(int[] values, long[] among, int least, int most) {
    long[] marks = new long[among.length];
    Parallel.forRange(
        among.length,
        GRAIN / Long.SIZE,
        (from, to) -> {
          Hoist.arrays(values, among, marks);
          for (int word = from; word < to; word++) {
            long kept = 0;
            for (long bits = among[word]; bits != 0; bits &= bits - 1) {
              long value = values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
              kept |= bits & -bits & ~((value - least) | (most - value)) >> 63;
            }
            marks[word] = kept;
          }
        });
    return marks;
  }

  /** The numbers below {@code count} that pass. Several threads call the test. */
  public static long[] where(int count, IntPredicate test) {
    long[] marks = none(count);
    Parallel.forRange(
        count,
        GRAIN,
        (from, to) -> {
          for (int first = from; first < to; first += Long.SIZE) {
            long word = 0;
            for (int v = first, end = Math.min(to, first + Long.SIZE); v < end; v++) {
              word |= (test.test(v) ? 1L : 0L) << v;
            }
            marks[first >>> 6] = word;
          }
        });
    return marks;
  }

  /** The marked numbers that pass. Several threads call the test. */
  public static long[] filter(long[] marks, IntPredicate test) {
    long[] kept = new long[marks.length];
    forEach(marks, v -> kept[v >>> 6] |= (test.test(v) ? 1L : 0L) << v);
    return kept;
  }

  /** Visits the marked numbers. One thread has all those of a word. */
  public static void forEach(long[] marks, IntConsumer action) {
    Parallel.forRange(
        marks.length,
        GRAIN / Long.SIZE,
        (from, to) -> {
          for (int word = from; word < to; word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
              action.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
          }
        });
  }

  public static long[] of(int count, int[] vertices) {
    long[] marks = none(count);
    for (int v : vertices) {
      set(marks, v);
    }
    return marks;
  }

  public static boolean has(long[] marks, int v) {
    return (marks[v >>> 6] >>> v & 1) != 0;
  }

  /** No two threads may change one word. */
  public static void set(long[] marks, int v) {
    marks[v >>> 6] |= 1L << v;
  }

  public static void clear(long[] marks, int v) {
    marks[v >>> 6] &= ~(1L << v);
  }

  /**
   * One of two random halves of a set, on side 0 or 1. A vertex's side depends only on the salt and
   * on its number plus {@code first}.
   */
  public static long[] half(long[] marks, int first, long salt, int side) {
    long[] half = new long[marks.length];
    for (int word = 0; word < half.length; word++) {
      long low = Hashing.mix(salt, word + (first >>> 6));
      long high = Hashing.mix(salt, word + (first >>> 6) + 1);
      half[word] = marks[word] & ((low >>> first | high << 1 << ~first) ^ -side);
    }
    return half;
  }

  /**
   * The same for a pass that reads most rows. A row costs far less next to others, so a large graph
   * is halved by whole words, in which few vertices are neighbours. The halves depend on the team.
   */
  public static long[] halfInRuns(long[] marks, Graph graph, long salt, int side) {
    if (graph.partition().total() < FEWEST_FOR_RUNS) {
      return half(marks, graph.first(), salt, side);
    }
    long[] half = new long[marks.length];
    for (int word = 0; word < half.length; word++) {
      half[word] = marks[word] & (Hashing.mix(salt, graph.first(), word) >> 63 ^ -side);
    }
    return half;
  }

  /** About so many of all ranks' marked vertices, or all in a smaller graph. */
  public static long[] sample(long[] marks, Graph graph, double size, long salt) {
    double share = size / graph.partition().total();
    long[] sample = new long[marks.length];
    Arrays.setAll(
        sample,
        word -> Hashing.unit(Hashing.mix(salt, graph.first(), word)) < share ? marks[word] : 0);
    return sample;
  }

  public static int count(long[] marks) {
    int count = 0;
    for (long word : marks) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Ascending. */
  public static int[] list(long[] marks) {
    int[] vertices = new int[count(marks)];
    for (int word = 0, at = 0; word < marks.length; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        vertices[at++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return vertices;
  }
}

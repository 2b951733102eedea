package org.crosscut.spectral.sparsify.slow;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.crosscut.base.Hoist;

/**
 * The vector code for rows of {@link Modes}. Unpacked, a row has its first halves and then its
 * second ones.
 *
 * <p>The result of a reinterpreting cast has no exact type, so a call on it needs a type profile,
 * and allocates in a JVM that lacks one. Each is therefore given its type at once.
 */
final class Lanes {
  private static final int WIDTH = Modes.WIDTH;
  private static final int WORDS = Modes.WORDS;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_128;
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_128;
  private static final Class<? extends IntVector> OF_INTS = IntVector.zero(INTS).getClass();
  private static final Class<? extends FloatVector> OF_FLOATS = FloatVector.zero(FLOATS).getClass();
  private static final int UPPER = -1 << Short.SIZE;

  private Lanes() {}

  /**
   * Adds the other ends' rows, times the weights, to the ends' sums. Vertex 0's are at the offset.
   */
  static void addRows(
      int size, int[] end, int[] other, float[] weight, int[] x, float[] sums, int offset) {
    IntVector upper = IntVector.broadcast(INTS, UPPER);
    Hoist.arrays(end, other, weight, x, sums);
    for (int i = 0; i < size; i++) {
      IntVector row = IntVector.fromArray(INTS, x, WORDS * other[i]);
      FloatVector first = OF_FLOATS.cast(row.and(upper).reinterpretAsFloats());
      FloatVector second = OF_FLOATS.cast(row.lanewise(LSHL, Short.SIZE).reinterpretAsFloats());
      FloatVector factor = FloatVector.broadcast(FLOATS, weight[i]);
      int at = WIDTH * end[i] + offset;
      first.mul(factor).add(FloatVector.fromArray(FLOATS, sums, at)).intoArray(sums, at);
      second
          .mul(factor)
          .add(FloatVector.fromArray(FLOATS, sums, at + WORDS))
          .intoArray(sums, at + WORDS);
    }
  }

  /** Scales some accounts' sums, each by its own number, and adds a multiple of their rows. */
  static void addOwnRows(
      int from, int to, float[] scale, float factor, int[] x, float[] sums, int offset) {
    IntVector upper = IntVector.broadcast(INTS, UPPER);
    FloatVector times = FloatVector.broadcast(FLOATS, factor);
    Hoist.arrays(scale, x, sums);
    for (int v = from; v < to; v++) {
      IntVector row = IntVector.fromArray(INTS, x, WORDS * v);
      FloatVector first = OF_FLOATS.cast(row.and(upper).reinterpretAsFloats());
      FloatVector second = OF_FLOATS.cast(row.lanewise(LSHL, Short.SIZE).reinterpretAsFloats());
      FloatVector by = FloatVector.broadcast(FLOATS, scale[v - from]);
      int at = WIDTH * v + offset;
      FloatVector.fromArray(FLOATS, sums, at).mul(by).add(first.mul(times)).intoArray(sums, at);
      FloatVector.fromArray(FLOATS, sums, at + WORDS)
          .mul(by)
          .add(second.mul(times))
          .intoArray(sums, at + WORDS);
    }
  }

  /**
   * Moves some accounts' sums into their rows, rounded as by {@link Halves#of}, and leaves zeros.
   */
  static void pack(int from, int to, float[] sums, int offset, int[] y) {
    IntVector upper = IntVector.broadcast(INTS, UPPER);
    IntVector half = IntVector.broadcast(INTS, 1 << (Short.SIZE - 1));
    Hoist.arrays(sums, y);
    for (int v = from; v < to; v++) {
      int at = WIDTH * v + offset;
      IntVector first = OF_INTS.cast(FloatVector.fromArray(FLOATS, sums, at).reinterpretAsInts());
      IntVector second =
          OF_INTS.cast(FloatVector.fromArray(FLOATS, sums, at + WORDS).reinterpretAsInts());
      first
          .add(half)
          .and(upper)
          .or(second.add(half).lanewise(LSHR, Short.SIZE))
          .intoArray(y, WORDS * v);
    }
    Arrays.fill(sums, WIDTH * from + offset, WIDTH * to + offset, 0);
  }

  /**
   * A whole step of a filter on some rows of a {@link Net}. It replaces the previous vectors, y.
   */
  static void advance(
      int from, int to, int[] start, int[] entries, Panel.Term term, int[] x, int[] y) {
    IntVector upper = IntVector.broadcast(INTS, UPPER);
    IntVector half = IntVector.broadcast(INTS, 1 << (Short.SIZE - 1));
    FloatVector ofCurrent = FloatVector.broadcast(FLOATS, term.current());
    FloatVector ofPrevious = FloatVector.broadcast(FLOATS, term.previous());
    float walked = term.walked();
    Hoist.arrays(start, entries, x, y);
    for (int v = from; v < to; v++) {
      FloatVector first = OF_FLOATS.cast(FloatVector.zero(FLOATS));
      FloatVector second = first;
      int degree = 0;
      for (int at = start[v], end = start[v + 1]; (at - end) >>> 31 != 0; at++) {
        IntVector row = IntVector.fromArray(INTS, x, WORDS * (entries[at] >>> Net.WEIGHT_BITS));
        int steps = Net.steps(entries[at]);
        FloatVector factor = FloatVector.broadcast(FLOATS, (float) steps);
        first = OF_FLOATS.cast(row.and(upper).reinterpretAsFloats()).mul(factor).add(first);
        second =
            OF_FLOATS
                .cast(row.lanewise(LSHL, Short.SIZE).reinterpretAsFloats())
                .mul(factor)
                .add(second);
        degree += steps;
      }
      FloatVector by = FloatVector.broadcast(FLOATS, walked / Math.max(1, degree));
      IntVector now = IntVector.fromArray(INTS, x, WORDS * v);
      IntVector before = IntVector.fromArray(INTS, y, WORDS * v);
      FloatVector a =
          by.mul(first)
              .add(ofCurrent.mul(now.and(upper).reinterpretAsFloats()))
              .add(ofPrevious.mul(before.and(upper).reinterpretAsFloats()));
      FloatVector b =
          by.mul(second)
              .add(ofCurrent.mul(now.lanewise(LSHL, Short.SIZE).reinterpretAsFloats()))
              .add(ofPrevious.mul(before.lanewise(LSHL, Short.SIZE).reinterpretAsFloats()));
      OF_INTS
          .cast(a.reinterpretAsInts())
          .add(half)
          .and(upper)
          .or(half.add(b.reinterpretAsInts()).lanewise(LSHR, Short.SIZE))
          .intoArray(y, WORDS * v);
    }
  }

  /** For each entry, {@link Modes#WORDS} numbers that add up to the square distance of its ends. */
  static void distances(int size, int[] near, int[] far, int[] x, float[] parts) {
    IntVector upper = IntVector.broadcast(INTS, UPPER);
    Hoist.arrays(near, far, x, parts);
    for (int i = 0; i < size; i++) {
      IntVector one = IntVector.fromArray(INTS, x, WORDS * near[i]);
      IntVector other = IntVector.fromArray(INTS, x, WORDS * far[i]);
      FloatVector first =
          OF_FLOATS
              .cast(one.and(upper).reinterpretAsFloats())
              .sub(OF_FLOATS.cast(other.and(upper).reinterpretAsFloats()));
      FloatVector second =
          OF_FLOATS
              .cast(one.lanewise(LSHL, Short.SIZE).reinterpretAsFloats())
              .sub(OF_FLOATS.cast(other.lanewise(LSHL, Short.SIZE).reinterpretAsFloats()));
      first.mul(first).add(second.mul(second)).intoArray(parts, WORDS * i);
    }
  }
}

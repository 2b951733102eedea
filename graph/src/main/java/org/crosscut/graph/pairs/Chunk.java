package org.crosscut.graph.pairs;

import java.util.List;
import org.crosscut.base.Hoist;

/**
 * Where some of a tile's entries are stored, and how. They stand in columns of ints, so that vector
 * instructions can unpack them. Fields are given from the lowest bit on.
 *
 * <pre>
 * Chunk = Head{size} Tails{ceil(size / tailsAnInt)}
 * Head  = weight:20 lowNear:12
 * Tail  = highNear step                   in 32 / tailsAnInt bits
 * </pre>
 *
 * <p>The near end counts from the tile's first vertex, in as many bits as its last needs. The far
 * end is that of the entry before, or {@code firstFar}, plus {@code step}. The first tails have the
 * lowest bits of their ints, and those that follow begin again at the first int.
 */
record Chunk(int kind, int size, int firstFar, int tailsAnInt, int page, int firstInt) {
  private static final int LOW_NEAR_BITS = Integer.SIZE - Pairs.WEIGHT_BITS;
  private static final int LEAST_TAIL_BITS = 4;

  /** The bits of the largest number below this one. */
  static int bitsBelow(int limit) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(limit - 1);
  }

  static int entries(List<Chunk> chunks, int kinds) {
    int entries = 0;
    for (Chunk chunk : chunks) {
      entries += (chunk.kind & kinds) == 0 ? 0 : chunk.size;
    }
    return entries;
  }

  /** The narrowest form for these far ends, in a tile of so many vertices. It has no place yet. */
  static Chunk fitting(int kind, int size, int[] far, int vertices) {
    int steps = 0;
    for (int i = 1; i < size; i++) {
      steps |= far[i] - far[i - 1];
    }
    int bits = highNearBits(vertices) + bitsBelow(steps + 1);
    return new Chunk(kind, size, far[0], Integer.SIZE / Math.max(bits, LEAST_TAIL_BITS), 0, 0);
  }

  private static int highNearBits(int vertices) {
    return Math.max(0, bitsBelow(vertices) - LOW_NEAR_BITS);
  }

  /** False if a step is too long for any tail. */
  boolean fits() {
    return tailsAnInt > 0;
  }

  Chunk at(int itsPage, int itsFirstInt) {
    return new Chunk(kind, size, firstFar, tailsAnInt, itsPage, itsFirstInt);
  }

  int ints() {
    return size + Math.ceilDiv(size, tailsAnInt);
  }

  /** Writes the entries of the tile from {@code from} to {@code to} over zeros. */
  void encode(int[] ints, int from, int to, int[] near, int[] far, float[] weight) {
    int highBits = highNearBits(to - from);
    int run = ints() - size;
    int before = firstFar;
    Hoist.arrays(ints, near, far, weight);
    for (int first = 0, shift = 0; first < size; first += run, shift += Integer.SIZE / tailsAnInt) {
      int heads = firstInt;
      int tails = firstInt + size - first;
      for (int i = first, end = Math.min(size, first + run); i < end; i++) {
        int place = near[i] - from;
        ints[heads + i] = place << Pairs.WEIGHT_BITS | Pairs.codeOf(weight[i]);
        ints[tails + i] |= ((far[i] - before) << highBits | place >>> LOW_NEAR_BITS) << shift;
        before = far[i];
      }
    }
  }

  /** Gives the weights as their bits, since a loop that makes floats of them is not vectorized. */
  void decode(int[] ints, int from, int to, int[] near, int[] far, int[] weightBits) {
    int bits = Integer.SIZE / tailsAnInt;
    int run = ints() - size;
    System.arraycopy(ints, firstInt, near, 0, size);
    for (int first = 0; first < size; first += run) {
      int count = Math.min(run, size - first);
      System.arraycopy(ints, firstInt + size, far, first, count);
      isolateInPlace(first, first + count, first / run * bits, -1 >>> -bits, far);
    }
    int highBits = highNearBits(to - from);
    weights(size, near, weightBits);
    nearEndsInPlace(size, from, (1 << highBits) - 1, far, near);
    farEndsInPlace(size, firstFar, highBits, far);
  }

  private static void isolateInPlace(int from, int to, int shift, int mask, int[] tails) {
    Hoist.arrays(tails, tails);
    for (int i = from; i < to; i++) {
      tails[i] = tails[i] >>> shift & mask;
    }
  }

  private static void nearEndsInPlace(int size, int from, int highMask, int[] tail, int[] head) {
    Hoist.arrays(tail, head);
    for (int i = 0; i < size; i++) {
      head[i] = from + ((tail[i] & highMask) << LOW_NEAR_BITS | head[i] >>> Pairs.WEIGHT_BITS);
    }
  }

  private static void farEndsInPlace(int size, int end, int highBits, int[] tail) {
    Hoist.arrays(tail, tail);
    for (int i = 0; i < size; i++) {
      end += tail[i] >>> highBits;
      tail[i] = end;
    }
  }

  private static void weights(int size, int[] head, int[] bits) {
    Hoist.arrays(head, bits);
    for (int i = 0; i < size; i++) {
      bits[i] = (head[i] & Pairs.WEIGHT_MASK) << Pairs.DROPPED_BITS;
    }
  }
}

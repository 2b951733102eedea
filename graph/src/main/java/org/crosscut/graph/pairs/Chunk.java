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
 * Tail  = highNear:highBits step          in 32 / tailsAnInt bits
 * </pre>
 *
 * <p>The near end counts from {@code firstNear}. The far end is that of the entry before, or {@code
 * firstFar}, plus {@code step}. The first tails have the lowest bits of their ints, and those that
 * follow begin again at the first int.
 */
record Chunk(
    int kind,
    int size,
    int firstNear,
    int highBits,
    int firstFar,
    int tailsAnInt,
    int page,
    int firstInt) {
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

  /**
   * The narrowest form for these far ends, and near ends from {@code from} to {@code to}. It has no
   * place yet. The last array is given the steps.
   */
  static Chunk fitting(int kind, int size, int from, int to, int[] far, int[] step) {
    step[0] = far[0];
    System.arraycopy(far, 0, step, 1, size - 1);
    int highBits = Math.max(0, bitsBelow(to - from) - LOW_NEAR_BITS);
    int bits = Math.max(LEAST_TAIL_BITS, highBits + bitsBelow(stepsInPlace(size, far, step) + 1));
    return new Chunk(kind, size, from, highBits, far[0], Integer.SIZE / bits, 0, 0);
  }

  private static int stepsInPlace(int size, int[] far, int[] before) {
    Hoist.arrays(far, before);
    int any = 0;
    for (int i = 0; i < size; i++) {
      int step = far[i] - before[i];
      before[i] = step;
      any |= step;
    }
    return any;
  }

  /** False if a step is too long for any tail. */
  boolean fits() {
    return tailsAnInt > 0;
  }

  Chunk at(int itsPage, int itsFirstInt) {
    return new Chunk(kind, size, firstNear, highBits, firstFar, tailsAnInt, itsPage, itsFirstInt);
  }

  /** The same with so much added to all near ends, and to all far ones. */
  Chunk moved(int near, int far) {
    return new Chunk(
        kind, size, firstNear + near, highBits, firstFar + far, tailsAnInt, page, firstInt);
  }

  int ints() {
    return size + Math.ceilDiv(size, tailsAnInt);
  }

  /** Overwrites the weights' bits and the steps. */
  void encode(int[] ints, int[] near, int[] weightBits, int[] step) {
    headsInPlace(size, firstNear, near, weightBits);
    System.arraycopy(weightBits, 0, ints, firstInt, size);
    tailsInPlace(size, firstNear, highBits, near, step);
    int run = ints() - size;
    for (int first = run; first < size; first += run) {
      int count = Math.min(run, size - first);
      System.arraycopy(step, first, weightBits, 0, count);
      joinInPlace(count, first / run * (Integer.SIZE / tailsAnInt), weightBits, step);
    }
    System.arraycopy(step, 0, ints, firstInt + size, run);
  }

  private static void headsInPlace(int size, int from, int[] near, int[] weightBits) {
    Hoist.arrays(near, weightBits);
    for (int i = 0; i < size; i++) {
      weightBits[i] = (near[i] - from) << Pairs.WEIGHT_BITS | Pairs.codeOfBits(weightBits[i]);
    }
  }

  private static void tailsInPlace(int size, int from, int highBits, int[] near, int[] step) {
    Hoist.arrays(near, step);
    for (int i = 0; i < size; i++) {
      step[i] = step[i] << highBits | (near[i] - from) >>> LOW_NEAR_BITS;
    }
  }

  private static void joinInPlace(int size, int shift, int[] upper, int[] lower) {
    Hoist.arrays(upper, lower);
    for (int i = 0; i < size; i++) {
      lower[i] |= upper[i] << shift;
    }
  }

  void decode(int[] ints, int[] near, int[] far, int[] weightBits) {
    int bits = Integer.SIZE / tailsAnInt;
    int run = ints() - size;
    System.arraycopy(ints, firstInt, near, 0, size);
    for (int first = 0; first < size; first += run) {
      int count = Math.min(run, size - first);
      System.arraycopy(ints, firstInt + size, far, first, count);
      isolateInPlace(first, first + count, first / run * bits, -1 >>> -bits, far);
    }
    weights(size, near, weightBits);
    nearEndsInPlace(size, firstNear, (1 << highBits) - 1, far, near);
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

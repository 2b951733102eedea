package org.crosscut.spectral.sparsify.rows;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;

/** What a vertex's own row and its neighbours' degrees tell of it. */
public final class Locality {
  private final Graph share;
  private final double[] degree;

  /** A bit for each slot. */
  private final long[] leaves;

  /** By slot, the briefs of the local resistance and of the mean weight. */
  private final int[] figures;

  /** Collective. */
  public Locality(Graph share) {
    this.share = share;
    this.degree = new double[share.owned()];
    // By slot, the briefs of the heaviest edge and of all the others. With the degree in these two
    // parts, no precision is lost in taking one edge from it.
    int[] parts = new int[share.slots()];
    this.leaves = new long[Math.ceilDiv(parts.length, Long.SIZE)];
    this.figures = new int[share.slots()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            parts[v] = sumRow(v);
          }
        });
    share.refresh(parts);
    Sweep.slots(share, (from, to) -> markLeaves(parts, from, to));
    Sweep.rows(share, (from, to) -> describe(parts, from, to));
    share.refresh(figures);
  }

  /** Of an owned vertex. */
  public double degree(int v) {
    return degree[v];
  }

  /** The resistance from a vertex to everything two steps away. */
  public float local(int slot) {
    return first(figures[slot]);
  }

  public float meanWeight(int slot) {
    return second(figures[slot]);
  }

  public boolean isLeaf(int slot) {
    return (leaves[slot >>> 6] >>> slot & 1) != 0;
  }

  /** A run of slots begins at a whole word. */
  private void markLeaves(int[] parts, int from, int to) {
    for (int slot = from; slot < to; slot++) {
      int isLeaf = ((char) parts[slot] - 1 & -(parts[slot] >>> Character.SIZE)) >>> 31;
      leaves[slot >>> 6] |= (long) isLeaf << slot;
    }
  }

  private int sumRow(int v) {
    float[] weight = share.weight();
    int heaviest = 0;
    double rest = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int bits = Float.floatToRawIntBits(weight[e]);
      rest += Float.intBitsToFloat(Math.min(heaviest, bits));
      heaviest = Math.max(heaviest, bits);
    }
    degree[v] = rest + Float.intBitsToFloat(heaviest);
    return pair(Float.intBitsToFloat(heaviest), (float) rest);
  }

  private void describe(int[] parts, int from, int to) {
    float[] conductance = conductances(parts, from, to);
    for (int v = from; v < to; v++) {
      int edges = Math.max(1, share.start()[v + 1] - share.start()[v]);
      figures[v] = pair(1 / conductance[v - from], (float) (degree[v] / edges));
    }
  }

  /**
   * Each edge in series with the rest of its far end's edges, and all of those in parallel. Unlike
   * the degree, this gives no credit for an edge to a leaf or within a heavy pair. The centre of a
   * lone star has no such route, and gets an infinite resistance.
   */
  private float[] conductances(int[] parts, int from, int to) {
    Strip strip = new Strip(share, from, to);
    int[] far = strip.newInts();
    int[] bits = strip.newInts();
    float[] weight = strip.newFloats();
    float[] rounded = strip.newFloats();
    float[] heaviest = strip.newFloats();
    float[] rest = strip.newFloats();
    float[] sums = new float[to - from];
    while (strip.next()) {
      strip.read(share.weight(), weight);
      strip.asBits(weight, bits);
      roundInPlace(strip.size(), bits);
      strip.asFloats(bits, rounded);
      strip.far(parts, far);
      unpackInPlace(strip.size(), far, bits);
      strip.asFloats(far, heaviest);
      strip.asFloats(bits, rest);
      putInSeriesInPlace(strip.size(), rounded, heaviest, rest, weight);
      strip.addByRow(weight, sums, from);
    }
    return sums;
  }

  /** As the heaviest edge was, so that taking an edge from itself leaves nothing. */
  private static void roundInPlace(int size, int[] bits) {
    for (int i = 0; i < size; i++) {
      bits[i] = Magnitudes.bitsOf(Magnitudes.briefOfBits(bits[i]));
    }
  }

  /** Leaves the bits of each pair's first number, and writes those of its second. */
  private static void unpackInPlace(int size, int[] pairs, int[] second) {
    Hoist.arrays(second, pairs);
    for (int i = 0; i < size; i++) {
      second[i] = Magnitudes.bitsOf(pairs[i] & Character.MAX_VALUE);
      pairs[i] = Magnitudes.bitsOf(pairs[i] >>> Character.SIZE);
    }
  }

  private static void putInSeriesInPlace(
      int size, float[] rounded, float[] heaviest, float[] rest, float[] weight) {
    Hoist.arrays(rest, heaviest, rounded, weight);
    for (int i = 0; i < size; i++) {
      float onward = rest[i] + (heaviest[i] - rounded[i]);
      weight[i] *= onward / (onward + weight[i]);
    }
  }

  private static int pair(float first, float second) {
    return Magnitudes.brief(first) << Character.SIZE | Magnitudes.brief(second);
  }

  private static float first(int pair) {
    return Magnitudes.value(pair >>> Character.SIZE);
  }

  private static float second(int pair) {
    return Magnitudes.value((char) pair);
  }
}

package org.crosscut.spectral.sparsify.resistance;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.kernel.Block;
import org.crosscut.spectral.kernel.Kernel;
import org.crosscut.spectral.sparsify.rows.Locality;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Prefetch;
import org.crosscut.spectral.sparsify.rows.Strip;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Random vectors from which a Chebyshev filter has removed all but the graph's slow modes.
 *
 * <p>Spielman and Srivastava project at random and solve, which weighs a mode of eigenvalue
 * &lambda; by 1/&lambda;. Here nothing is solved: fast modes are counted locally and without noise,
 * and a mode that survives the filter is taken to be as slow as the caller fears. The filter runs
 * on the share's {@link Skeleton}.
 */
final class SlowModes {
  private static final int WIDTH = Block.WIDTH;

  /** Enough to leave about 0.4% of the amplitude of a damped mode. */
  private static final int STEPS = 9;

  /**
   * The filter damps eigenvalues of the normalized Laplacian from here to 2. It is high enough to
   * let small communities through, which the hierarchy often misses and whose cuts have few edges.
   */
  private static final double CUTOFF = 0.2;

  /** The precision of a neighbour on another rank. The later steps damp the noise that it adds. */
  private static final int STEP_BITS = 4;

  /** Nothing damps this noise, which is about 1% of a vertex's distance from the mean. */
  private static final int RESULT_BITS = 7;

  private static final int WIDTH_STEP = Magnitudes.step(WIDTH);

  private final Graph share;
  private final Locality locality;

  /** By slot. A leaf has no values of its own, and gets infinite ones. */
  private final int[] block;

  private SlowModes(Graph share, Locality locality, int[] block) {
    this.share = share;
    this.locality = locality;
    this.block = block;
  }

  /** Collective. */
  static SlowModes find(Graph share, Locality locality, long seed) {
    Skeleton skeleton = new Skeleton(share, locality, Hashing.mix(seed, 0));
    // The skeleton's halo is a part of the share's, so one block has room for either.
    int[] block = Block.ofRows(share.slots());
    int[] occupied = Indices.where(share.owned(), v -> skeleton.degree(v) > 0);
    filter(skeleton, occupied, locality, block, Hashing.mix(seed, 1));
    new CoarseRows(share, occupied, RESULT_BITS).roundAndRefresh(block);
    SlowModes modes = new SlowModes(share, locality, block);
    Sweep.slots(share, modes::markLeaves);
    return modes;
  }

  private void markLeaves(int from, int to) {
    float[] infinite = new float[WIDTH];
    Arrays.fill(infinite, Float.POSITIVE_INFINITY);
    for (int slot = from; slot < to; slot++) {
      if (locality.isLeaf(slot)) {
        Block.set(block, slot, infinite);
      }
    }
  }

  private static void filter(
      Skeleton skeleton, int[] occupied, Locality locality, int[] result, long seed) {
    Graph graph = skeleton.halo();
    Kernel.Matrix walk = skeleton.walk();
    CoarseRows coarse = new CoarseRows(graph, graph.halo().seenByOthers(), STEP_BITS);
    int[] spare = Block.ofRows(graph.slots());
    int[] current = STEPS % 2 == 0 ? result : spare;
    int[] previous = STEPS % 2 == 0 ? spare : result;
    fillWithNoise(skeleton, locality, occupied, current, seed);
    double centre = -CUTOFF / 2;
    double radius = 1 - CUTOFF / 2;
    double top = (1 - centre) / radius;
    // Each term is divided by its value at the top, so that a constant vector stays as it is.
    double ratio = 0;
    for (int step = 0; step < STEPS; step++) {
      double twice = step == 0 ? 1 : 2;
      double next = 1 / (twice * top - ratio);
      double gain = twice * next / radius;
      Kernel.Step term =
          new Kernel.Step((float) gain, (float) (-gain * centre), (float) (-next * ratio));
      coarse.refresh(current);
      int[] x = current;
      int[] y = previous;
      Sweep.rows(graph, (from, to) -> step(walk, from, to, term, x, y));
      previous = x;
      current = y;
      ratio = next;
    }
  }

  /** A run's empty rows come first, and their vertices stay at zero. */
  private static void step(
      Kernel.Matrix walk, int from, int to, Kernel.Step term, int[] x, int[] y) {
    int[] start = walk.start();
    int first = from;
    while (first < to && start[first + 1] == start[from]) {
      first++;
    }
    for (; first < to; first += Prefetch.ROWS) {
      int end = Math.min(to, first + Prefetch.ROWS);
      Prefetch.rows(x, Block.INTS, walk.target(), start[first], start[end]);
      Prefetch.rows(y, Block.INTS, walk.vertex(), first, end);
      for (int i = first; i < end; i++) {
        Kernel.stepRowInPlace(walk, i, term, x, y);
      }
    }
  }

  /**
   * Variance 1/degree at each vertex would give every mode the same expected amplitude. A heavy
   * pair gets less, by the part of its degree that leads anywhere: its local resistance already
   * counts it.
   */
  private static void fillWithNoise(
      Skeleton skeleton, Locality locality, int[] occupied, int[] block, long seed) {
    Parallel.forRange(
        occupied.length,
        Sweep.GRAIN,
        (from, to) -> {
          float[] row = new float[WIDTH];
          for (int i = from; i < to; i++) {
            int v = occupied[i];
            double inverseDegree = 1.0 / skeleton.degree(v);
            double free = Math.min(1, inverseDegree / locality.local(v));
            float scale = (float) Math.sqrt(3 * free * inverseDegree) / 128;
            long bits = Hashing.mix(seed, skeleton.halo().globalId(v));
            for (int column = 0; column < WIDTH; column++) {
              row[column] = ((byte) (bits >> Byte.SIZE * column) + 0.5f) * scale;
            }
            Block.set(block, v, row);
          }
        });
  }

  /**
   * For each entry, the brief of the variance of the difference between its ends. A leaf's edge is
   * a bridge, which nothing can stand in for, and gets an infinite one.
   */
  char[] acrossEdges() {
    char[] variance = new char[share.entries()];
    Sweep.rows(share, (from, to) -> acrossRows(new Strip(share, from, to), variance));
    return variance;
  }

  private void acrossRows(Strip strip, char[] variance) {
    int[] others = strip.newInts();
    int[] brief = strip.newInts();
    float[] distance = strip.newFloats();
    float[] parts = new float[distance.length * Block.INTS];
    while (strip.next()) {
      strip.read(share.target(), others);
      Prefetch.rows(block, Block.INTS, others, 0, strip.size());
      for (int v = strip.firstRow(); v < strip.endRow(); v++) {
        Kernel.squareDistances(block, v, others, strip.from(v), strip.to(v), parts);
      }
      addParts(strip.size(), parts, distance);
      strip.asBits(distance, brief);
      meanBriefsInPlace(strip.size(), brief);
      strip.write(brief, variance);
    }
  }

  private static void addParts(int size, float[] parts, float[] sums) {
    Hoist.arrays(sums, parts);
    for (int i = 0; i < size; i++) {
      int at = i * Block.INTS;
      sums[i] = (parts[at] + parts[at + 1]) + (parts[at + 2] + parts[at + 3]);
    }
  }

  /** From the bits of sums over the columns to the briefs of their means. */
  private static void meanBriefsInPlace(int size, int[] bits) {
    for (int i = 0; i < size; i++) {
      int brief = Magnitudes.briefOfBits(bits[i]);
      int isFinite = (brief - Magnitudes.INFINITE) >> 31;
      bits[i] = Math.max(0, brief - (isFinite & WIDTH_STEP));
    }
  }

  /** For each owned vertex, the variance of its difference from a weighted mean. Collective. */
  float[] fromMean(float[] weight) {
    Parallel.RangeSums weighted = (from, to, into) -> addRows(weight, from, to, into);
    double[] sums =
        Collectives.sum(
            share.team(), Parallel.sums(share.owned(), Sweep.GRAIN, WIDTH + 1, weighted));
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    float[] variance = new float[share.owned()];
    Sweep.rows(share, (from, to) -> variances(mean, from, to, variance));
    return variance;
  }

  /** The last sum is of the weights. */
  private void addRows(float[] weight, int from, int to, double[] sums) {
    float[] row = new float[WIDTH];
    for (int v = from; v < to; v++) {
      if (!locality.isLeaf(v)) {
        Block.get(block, v, row);
        for (int column = 0; column < WIDTH; column++) {
          sums[column] += (double) weight[v] * row[column];
        }
        sums[WIDTH] += weight[v];
      }
    }
  }

  /** A leaf has its neighbour's. */
  private void variances(float[] mean, int from, int to, float[] variance) {
    float[] row = new float[WIDTH];
    for (int v = from; v < to; v++) {
      Block.get(block, locality.isLeaf(v) ? share.target()[share.start()[v]] : v, row);
      float sum = 0;
      for (int column = 0; column < WIDTH; column++) {
        sum += (row[column] - mean[column]) * (row[column] - mean[column]);
      }
      variance[v] = sum / WIDTH;
    }
  }
}

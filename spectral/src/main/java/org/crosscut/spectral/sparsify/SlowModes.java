package org.crosscut.spectral.sparsify;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Indices;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.kernel.Kernel;

/**
 * Random vectors from which a Chebyshev filter has removed all but the graph's slow modes.
 *
 * <p>Spielman and Srivastava project at random and solve, which weighs a mode of eigenvalue
 * &lambda; by 1/&lambda;. Here nothing is solved: fast modes are counted locally and without noise,
 * and a mode that survives the filter is taken to be as slow as the caller fears. The filter runs
 * on the share's {@link Skeleton}.
 */
final class SlowModes {
  private static final int WIDTH = Kernel.WIDTH;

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

  /** By slot. A leaf has no values of its own, and its first is infinite. */
  private final float[] block;

  private SlowModes(Graph share, Locality locality, float[] block) {
    this.share = share;
    this.locality = locality;
    this.block = block;
  }

  /** Collective. */
  static SlowModes find(Graph share, Locality locality, long seed) {
    Graph skeleton = Skeleton.of(share, locality, Hashing.mix(seed, 0));
    // The skeleton's halo is a part of the share's, so one block has room for either.
    float[] block = new float[Math.multiplyExact(share.slots(), WIDTH)];
    long[] codes = new long[share.team().size() == 1 ? 0 : share.slots()];
    int[] rows = Indices.where(share.owned(), v -> skeleton.start()[v] < skeleton.start()[v + 1]);
    filter(skeleton, rows, locality, block, codes, Hashing.mix(seed, 1));
    CoarseRows.roundAndRefresh(share, rows, block, codes, RESULT_BITS);
    Sweep.slots(
        share,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            block[slot * WIDTH] += locality.isLeaf(slot) ? Float.POSITIVE_INFINITY : 0;
          }
        });
    return new SlowModes(share, locality, block);
  }

  private static void filter(
      Graph graph, int[] rows, Locality locality, float[] result, long[] codes, long seed) {
    float[] inverseDegree = new float[graph.owned()];
    float[] spare = new float[graph.slots() * WIDTH];
    float[] current = STEPS % 2 == 0 ? result : spare;
    float[] previous = STEPS % 2 == 0 ? spare : result;
    fillWithNoise(graph, locality, rows, current, inverseDegree, seed);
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
      CoarseRows.refresh(graph, rows, current, codes, STEP_BITS);
      Kernel.FASTEST.stepInPlace(graph, rows, inverseDegree, term, current, previous);
      float[] stepped = previous;
      previous = current;
      current = stepped;
      ratio = next;
    }
  }

  /**
   * Variance 1/degree at each vertex would give every mode the same expected amplitude. A heavy
   * pair gets less, by the part of its degree that leads anywhere: its local resistance already
   * counts it.
   */
  private static void fillWithNoise(
      Graph graph, Locality locality, int[] rows, float[] block, float[] inverseDegree, long seed) {
    double[] degree = graph.degrees();
    Parallel.forRange(
        rows.length,
        Sweep.GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            int v = rows[i];
            inverseDegree[v] = (float) (1 / degree[v]);
            double free = Math.min(1, inverseDegree[v] / locality.local(v));
            float scale = (float) Math.sqrt(3 * free * inverseDegree[v]) / 128;
            long bits = Hashing.mix(seed, graph.globalId(v));
            for (int column = 0; column < WIDTH; column++) {
              block[v * WIDTH + column] = ((byte) (bits >> Byte.SIZE * column) + 0.5f) * scale;
            }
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
    while (strip.next()) {
      strip.read(share.target(), others);
      distances(strip, others, distance);
      strip.asBits(distance, brief);
      meanBriefsInPlace(strip.size(), brief);
      strip.write(brief, variance);
    }
  }

  private void distances(Strip strip, int[] others, float[] distance) {
    for (int v = strip.firstRow(); v < strip.endRow(); v++) {
      if (locality.isLeaf(v)) {
        Arrays.fill(distance, strip.from(v), strip.to(v), Float.POSITIVE_INFINITY);
      } else {
        Kernel.FASTEST.squareDistances(block, v, others, strip.from(v), strip.to(v), distance);
      }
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
    double[] sums =
        Parallel.sums(
            share.owned(),
            Sweep.GRAIN,
            WIDTH + 1,
            (from, to, into) -> {
              for (int v = from; v < to; v++) {
                if (!locality.isLeaf(v)) {
                  for (int column = 0; column < WIDTH; column++) {
                    into[column] += (double) weight[v] * block[v * WIDTH + column];
                  }
                  into[WIDTH] += weight[v];
                }
              }
            });
    sums = Collectives.sum(share.team(), sums);
    float[] mean = new float[WIDTH];
    for (int column = 0; column < WIDTH && sums[WIDTH] > 0; column++) {
      mean[column] = (float) (sums[column] / sums[WIDTH]);
    }
    float[] variance = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            variance[v] =
                variance(locality.isLeaf(v) ? share.target()[share.start()[v]] : v, mean, 0);
          }
        });
    return variance;
  }

  private float variance(int slot, float[] other, int row) {
    return Kernel.FASTEST.squareDistance(block, slot, other, row) / WIDTH;
  }
}

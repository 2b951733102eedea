package org.crosscut.spectral.sparsify.slow;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.Hashing;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Removes all but a graph's slow modes from random vectors, by a Chebyshev polynomial of the walk
 * on its {@link Skeleton}.
 *
 * <p>Spielman and Srivastava project at random and solve, which weighs a mode of eigenvalue
 * &lambda; by 1/&lambda;. Here nothing is solved: fast modes are counted locally and without noise,
 * and a mode that survives the filter is taken to be as slow as the caller fears.
 */
final class Filter {
  private static final int WIDTH = Modes.WIDTH;
  private static final int INTS = Modes.INTS;

  /** Enough to leave about 0.4% of the amplitude of a damped mode. */
  private static final int STEPS = 9;

  /**
   * The filter damps eigenvalues of the normalized Laplacian from here to 2. It is high enough to
   * let small communities through, which the hierarchy often misses and whose cuts have few edges.
   */
  private static final double CUTOFF = 0.2;

  /** Loops over a tile's rows take so many at a call, which gets them compiled early. */
  private static final int ROWS_A_CALL = 1 << 9;

  /** The next vectors are the sum of these times the walk's, the current and the previous ones. */
  private record Term(float walked, float current, float previous) {}

  private final Layers graph;
  private final Tiles tiles;
  private final float[] degree;

  /** Zeroed sums for a tile's rows. */
  private final Queue<float[]> idle = new ConcurrentLinkedQueue<>();

  private Filter(Pairs skeleton) {
    this.graph = new Layers(skeleton);
    this.tiles = skeleton.tiles();
    this.degree = new float[tiles.own()];
  }

  /** Collective. */
  static Modes run(Skeleton skeleton, char[] local, long seed) {
    Filter filter = new Filter(skeleton.pairs());
    Modes modes = filter.smooth(filter.noise(local, seed));
    int[] followers = skeleton.followers();
    for (int i = 0; i < followers.length; i += 2) {
      System.arraycopy(
          modes.rows(), followers[i + 1] * INTS, modes.rows(), followers[i] * INTS, INTS);
    }
    return modes;
  }

  private Modes noise(char[] local, long seed) {
    Modes noise = new Modes(tiles.own());
    graph.forEachTile(index -> {
      graph.read(index, tile -> tile.addAtEnds(tile.weight, tile.weight, degree));
      for (int v = tiles.from(index), to = tiles.to(index); v < to; v++) {
        fill(v, Magnitudes.value(local[v]), Hashing.mix(seed, v), noise.rows());
      }
    });
    return noise;
  }

  /**
   * Variance 1/degree at each vertex would give every mode the same expected amplitude. A heavy
   * pair gets less, by the part of its degree that leads anywhere: its local resistance already
   * counts it.
   */
  private void fill(int v, float local, long bits, int[] rows) {
    double inverse = degree[v] > 0 ? 1.0 / degree[v] : 0;
    float scale =
        (float) Math.sqrt(3 * Math.min(1, inverse / (local + Float.MIN_VALUE)) * inverse) / 128;
    for (int c = 0; c < INTS; c++, bits >>= Short.SIZE) {
      rows[v * INTS + c] =
          Halves.of(((byte) bits + 0.5f) * scale, ((byte) (bits >> Byte.SIZE) + 0.5f) * scale);
    }
  }

  private Modes smooth(Modes noise) {
    Modes current = noise;
    Modes previous = new Modes(tiles.own());
    double centre = -CUTOFF / 2;
    double radius = 1 - CUTOFF / 2;
    double top = (1 - centre) / radius;
    // Each term is divided by its value at the top, so that a constant vector stays as it is.
    double ratio = 0;
    for (int step = 0; step < STEPS; step++) {
      double twice = step == 0 ? 1 : 2;
      double next = 1 / (twice * top - ratio);
      double gain = twice * next / radius;
      Term term = new Term((float) gain, (float) (-gain * centre), (float) (-next * ratio));
      Modes x = current;
      Modes y = previous;
      x.share(tiles);
      graph.forEachTile(index -> step(index, term, x.rows(), y.rows()));
      previous = x;
      current = y;
      ratio = next;
    }
    current.share(tiles);
    return current;
  }

  private void step(int index, Term term, int[] x, int[] y) {
    int from = tiles.from(index);
    int to = tiles.to(index);
    float[] spare = idle.poll();
    float[] sums =
        spare == null || spare.length < (to - from) * WIDTH
            ? new float[(to - from) * WIDTH]
            : spare;
    graph.read(
        index,
        tile -> {
          add(tile.size(), tile.near, tile.far, tile.weight, x, from, sums);
          add(tile.isInside() ? tile.size() : 0, tile.far, tile.near, tile.weight, x, from, sums);
        });
    for (int v = from; v < to; v += ROWS_A_CALL) {
      int end = Math.min(to, v + ROWS_A_CALL);
      combine(v, end, term, sums, from, x, y);
      Arrays.fill(sums, (v - from) * WIDTH, (end - from) * WIDTH, 0);
    }
    idle.add(sums);
  }

  private static void add(
      int size, int[] end, int[] other, float[] weight, int[] x, int from, float[] sums) {
    Hoist.arrays(end, other, weight, x, sums);
    for (int i = 0; i < size; i++) {
      int at = (end[i] - from) * WIDTH;
      int row = other[i] * INTS;
      float factor = weight[i];
      add(factor, x[row], sums, at);
      add(factor, x[row + 1], sums, at + 2);
      add(factor, x[row + 2], sums, at + 4);
      add(factor, x[row + 3], sums, at + 6);
    }
  }

  private static void add(float factor, int pair, float[] sums, int at) {
    sums[at] += factor * Halves.first(pair);
    sums[at + 1] += factor * Halves.second(pair);
  }

  private void combine(int first, int end, Term term, float[] sums, int from, int[] x, int[] y) {
    float current = term.current;
    float previous = term.previous;
    Hoist.arrays(sums, x, y, degree);
    for (int v = first; v < end; v++) {
      float walked = term.walked / (degree[v] + Float.MIN_NORMAL);
      for (int c = 0; c < INTS; c++) {
        int i = v * INTS + c;
        int at = (v - from) * WIDTH + 2 * c;
        y[i] =
            Halves.of(
                walked * sums[at] + current * Halves.first(x[i]) + previous * Halves.first(y[i]),
                walked * sums[at + 1]
                    + current * Halves.second(x[i])
                    + previous * Halves.second(y[i]));
      }
    }
  }
}

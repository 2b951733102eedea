package org.crosscut.spectral.sparsify.slow;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.base.Pool;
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
  private static final int WORDS = Modes.WORDS;

  /**
   * It leaves about 0.4% of a damped mode's amplitude. The cutoff is high enough to let small
   * communities through, which the hierarchy often misses and whose cuts have few edges.
   */
  static final List<Panel.Term> AMONG_ACCOUNTS = terms(0.2, 9);

  /** A core drains a set beside it faster than its members would, so more must get through. */
  static final List<Panel.Term> BESIDE_CORES = terms(0.24, 8);

  private final Layers graph;
  private final Tiles tiles;
  private final float[] degree;

  private final Pool<Panel> panels;

  private Filter(Pairs skeleton) {
    this.graph = new Layers(skeleton);
    this.tiles = skeleton.tiles();
    this.degree = new float[tiles.own()];
    int largestTile = graph.largestTile();
    this.panels = new Pool<>(() -> new Panel(largestTile));
  }

  static Modes run(Skeleton skeleton, List<Panel.Term> terms, char[] local, long seed) {
    Filter filter = new Filter(skeleton.pairs());
    Modes modes = filter.smooth(filter.noise(local, seed), terms);
    int[] followers = skeleton.followers();
    for (int i = 0; i < followers.length; i += 2) {
      System.arraycopy(
          modes.rows(), followers[i + 1] * WORDS, modes.rows(), followers[i] * WORDS, WORDS);
    }
    return modes;
  }

  private Modes noise(char[] local, long seed) {
    Modes noise = new Modes(tiles.own());
    graph.forEachTile(index -> {
      graph.read(index, tile -> tile.addAtEnds(tile.weight, tile.weight, degree));
      for (int v = tiles.from(index), to = tiles.to(index); v < to; v++) {
        fill(v, Magnitudes.value(local[v]), Hashing.mix(seed, v), noise);
      }
    });
    return noise;
  }

  /**
   * Variance 1/degree at each vertex would give every mode the same expected amplitude. A heavy
   * pair gets less, by the part of its degree that leads anywhere: its local resistance already
   * counts it.
   */
  private void fill(int v, float local, long bits, Modes noise) {
    double inverse = degree[v] > 0 ? 1.0 / degree[v] : 0;
    double variance = Math.min(1, inverse / (local + Float.MIN_VALUE)) * inverse;
    noise.scatter(v, v, (float) Math.sqrt(variance), bits);
  }

  /** The steps of a filter that damps the normalized Laplacian's eigenvalues from a cutoff to 2. */
  static List<Panel.Term> terms(double cutoff, int steps) {
    List<Panel.Term> terms = new ArrayList<>();
    double centre = -cutoff / 2;
    double radius = 1 - cutoff / 2;
    double top = (1 - centre) / radius;
    // Each term is divided by its value at the top, so that a constant vector stays as it is.
    double ratio = 0;
    for (int step = 0; step < steps; step++) {
      double twice = step == 0 ? 1 : 2;
      double next = 1 / (twice * top - ratio);
      double gain = twice * next / radius;
      terms.add(new Panel.Term((float) gain, (float) (-gain * centre), (float) (-next * ratio)));
      ratio = next;
    }
    return terms;
  }

  private Modes smooth(Modes noise, List<Panel.Term> terms) {
    Modes current = noise;
    Modes previous = new Modes(tiles.own());
    for (Panel.Term term : terms) {
      Modes x = current;
      Modes y = previous;
      graph.forEachTile(index ->
          panels.use(panel -> {
            graph.read(index, tile -> panel.add(tile, x));
            panel.store(tiles.from(index), tiles.to(index), term, degree, x, y);
          }));
      previous = x;
      current = y;
    }
    return current;
  }
}

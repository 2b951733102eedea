package org.crosscut.spectral.sparsify.slow;

import java.util.stream.IntStream;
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

  /** Enough to leave about 0.4% of the amplitude of a damped mode. */
  private static final int STEPS = 9;

  /**
   * The filter damps eigenvalues of the normalized Laplacian from here to 2. It is high enough to
   * let small communities through, which the hierarchy often misses and whose cuts have few edges.
   */
  private static final double CUTOFF = 0.2;

  private final Layers graph;
  private final Tiles tiles;
  private final float[] degree;

  private final Pool<Panel> panels;

  private Filter(Pairs skeleton) {
    this.graph = new Layers(skeleton);
    this.tiles = skeleton.tiles();
    this.degree = new float[tiles.own()];
    int largestTile =
        IntStream.range(0, tiles.count())
            .map(tile -> Math.min(tiles.to(tile), tiles.own()) - tiles.from(tile))
            .max()
            .orElse(0);
    this.panels = new Pool<>(() -> new Panel(largestTile));
  }

  /** Collective. */
  static Modes run(Skeleton skeleton, char[] local, long seed) {
    Filter filter = new Filter(skeleton.pairs());
    Modes modes = filter.smooth(filter.noise(local, seed));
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
    for (int word = 0; word < WORDS; word++) {
      rows[v * WORDS + word] =
          Halves.of(draw(bits, 2 * word) * scale, draw(bits, 2 * word + 1) * scale);
    }
  }

  private static float draw(long bits, int place) {
    return (byte) (bits >> Byte.SIZE * place) + 0.5f;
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
      Panel.Term term =
          new Panel.Term((float) gain, (float) (-gain * centre), (float) (-next * ratio));
      Modes x = current;
      Modes y = previous;
      x.share(tiles);
      graph.forEachTile(index ->
          panels.use(panel -> {
            graph.read(index, tile -> panel.add(tile, x));
            panel.store(tiles.from(index), tiles.to(index), term, degree, x, y);
          }));
      previous = x;
      current = y;
      ratio = next;
    }
    current.share(tiles);
    return current;
  }
}

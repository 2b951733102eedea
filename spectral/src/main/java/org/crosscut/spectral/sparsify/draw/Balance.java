package org.crosscut.spectral.sparsify.draw;

import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.jspecify.annotations.Nullable;

/** How far a sample leaves each vertex of a tile from its degree, and how freely it can move. */
final class Balance {
  /**
   * A raised edge can overshoot by more than a dropped one falls short, so errors lean upward. The
   * aim is below the degree by this part of the limit on the error, times the local conductance.
   */
  private static final double LEAN_IN_LIMITS = 0.04;

  /** In parts of the weight that counts, so that its rounding cannot cause a strong pull. */
  private static final double LEAST_ROOM = 1 / 16.0;

  private static final int SUMS = 3;

  private final Ends ends;
  private final float[] due;
  private final int from;

  /** By vertex, over its kept edges: the weight that counts, the mobility, and the gifts. */
  private final double[] sums;

  /** {@code pull} is by vertex, if there is any yet. */
  Balance(List<Pairs> sample, int index, Ends ends, float[] due, byte @Nullable [] pull) {
    this.ends = ends;
    this.due = due;
    this.from = sample.getFirst().tiles().from(index);
    this.sums = new double[SUMS * (sample.getFirst().tiles().to(index) - from)];
    float[] otherPull = new float[Tile.CHUNK];
    for (Pairs file : sample) {
      try (Tile tile = file.open(index)) {
        while (tile.next()) {
          for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
            if (pull != null) {
              Fit.read(tile.size(), side == 0 ? tile.far : tile.near, pull, otherPull);
            }
            add(tile.size(), side == 0 ? tile.near : tile.far, from, tile.weight, otherPull, sums);
          }
        }
      }
    }
  }

  private static void add(
      int size, int[] end, int from, float[] drawn, float[] pull, double[] sums) {
    Hoist.arrays(end, drawn, pull, sums);
    for (int i = 0; i < size; i++) {
      int at = SUMS * (end[i] - from);
      float mobility = Drawn.mobility(drawn[i]);
      sums[at + 2] += mobility * pull[i];
      sums[at + 1] += mobility;
      sums[at] += Drawn.countedWeight(drawn[i]);
    }
  }

  /** The degree aimed at, less the sampled one. A row that was not sampled does not lean. */
  double missing(int v) {
    double lacking = due[v] - sums[SUMS * (v - from)];
    double lean = LEAN_IN_LIMITS * ends.budget().limit() * ends.conductance(v);
    return lacking - Math.min(Math.abs(lacking), lean);
  }

  /** What a pull of one at this vertex adds to its degree. */
  double room(int v) {
    return Math.max(sums[SUMS * (v - from) + 1], LEAST_ROOM * due[v]);
  }

  /** What the neighbours' pulls add to its degree. */
  double gift(int v) {
    return sums[SUMS * (v - from) + 2];
  }
}

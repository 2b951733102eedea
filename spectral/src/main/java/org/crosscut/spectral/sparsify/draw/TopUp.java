package org.crosscut.spectral.sparsify.draw;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.slow.SlowRates;

/**
 * Gives more edges to the own accounts that a sample leaves far short. Each takes only those that
 * its neighbours decided and dropped, so no two ends add the same one.
 */
record TopUp(List<Pairs> sample, Ends ends, float[] due, Caution caution) {
  /** A vertex is topped up to half of this shortfall, as a part of the limit on its error. */
  private static final double SHORTFALL_IN_LIMITS = 0.33;

  void run(Tile tile, long seed, PairsBuilder.Writer out) {
    if (tile.isOfGhosts()) {
      return;
    }
    int from = tile.from();
    float[] wanted = wanted(tile);
    FloatArrayList rates = new FloatArrayList();
    EdgeList offers = offers(tile, wanted, rates);
    float[] offered = new float[wanted.length];
    for (int i = 0; i < offers.size(); i++) {
      offered[offers.from()[i] - from] += offers.weight()[i];
    }
    Walks walks = new Walks(from, tile.to(), seed);
    for (int i = 0; i < offers.size(); i++) {
      int v = offers.from()[i];
      float weight = offers.weight()[i];
      float part = Math.min(1, wanted[v - from] / offered[v - from]);
      if (walks.picks(v, part * Math.min(1, weight * rates.getFloat(i)))) {
        out.add(v, offers.to()[i], Drawn.of(weight, 1 / rates.getFloat(i), true));
      }
    }
  }

  /** By vertex of the tile, the weight to add. */
  private float[] wanted(Tile tile) {
    Balance balance = new Balance(sample, tile.index(), ends, due, null);
    float[] wanted = new float[tile.to() - tile.from()];
    for (int i = 0, v = tile.from(); i < wanted.length; i++, v++) {
      double tolerated = SHORTFALL_IN_LIMITS * ends.budget().limit() * ends.conductance(v);
      double missing = balance.missing(v);
      wanted[i] = missing > tolerated ? (float) (missing - tolerated / 2) : 0;
    }
    return wanted;
  }

  /** The edges that each such vertex may take, from it. Their rates are added to a list. */
  private EdgeList offers(Tile tile, float[] wanted, FloatArrayList theirRates) {
    Rates rates = new Rates(ends, tile);
    SlowRates slow = ends.slow().rates(tile, ends.budget().slow());
    float[] rate = new float[Tile.CHUNK];
    EdgeList offers = new EdgeList();
    try (Union kept = new Union(sample, tile.index())) {
      while (tile.next()) {
        int size = keepWantedInPlace(tile, tile.near, tile.far, tile.weight, wanted);
        rates.readLocal(size);
        rates.readFull(size, slow, rate);
        for (int i = 0; i < size; i++) {
          int near = tile.near[i];
          int far = tile.far[i];
          boolean nearTakes =
              tile.kind() == Tile.GHOSTS
                  || Decider.oneIfNearDecides(rates.nearRoot[i], rates.farRoot[i], near, far) == 0;
          int taker = nearTakes ? near : far;
          if ((nearTakes || tile.isInside())
              && wanted[taker - tile.from()] > 0
              && !kept.has(near, far)) {
            offers.add(taker, nearTakes ? far : near, tile.weight[i]);
            theirRates.add(rate[i] * caution.of(near, far));
          }
        }
      }
    }
    return offers;
  }

  /** Moves the entries with an end here that wants more to the front. */
  private static int keepWantedInPlace(
      Tile tile, int[] near, int[] far, float[] weight, float[] wanted) {
    int[] other = tile.isInside() ? far : near;
    int from = tile.from();
    int kept = 0;
    Hoist.arrays(near, far, weight, wanted, other);
    for (int i = 0, size = tile.size(); i < size; i++) {
      float either = wanted[near[i] - from] + wanted[other[i] - from];
      near[kept] = near[i];
      far[kept] = far[i];
      weight[kept] = weight[i];
      kept += -Float.floatToRawIntBits(either) >>> 31;
    }
    return kept;
  }
}

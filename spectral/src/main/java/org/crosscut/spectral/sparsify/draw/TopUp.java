package org.crosscut.spectral.sparsify.draw;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.List;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Union;
import org.crosscut.spectral.sparsify.slow.SlowRates;

/**
 * Gives more edges to the own accounts that a sample leaves far short. Each takes only those that
 * its neighbours decided and dropped, so no two ends add the same one.
 */
record TopUp(List<Pairs> sample, Ends ends, float[][] due, Caution caution) {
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
    float[] chance = new float[Tile.CHUNK];
    int[] row = new int[Tile.CHUNK];
    int[] places = new int[Tile.CHUNK];
    for (int first = 0; first < offers.size(); first += Tile.CHUNK) {
      int size = Math.min(Tile.CHUNK, offers.size() - first);
      System.arraycopy(offers.from(), first, row, 0, size);
      for (int i = 0; i < size; i++) {
        chance[i] =
            Magnitudes.min(1, wanted[row[i] - from] / offered[row[i] - from])
                * Magnitudes.min(1, offers.weight()[first + i] * rates.getFloat(first + i));
      }
      for (int pick = 0, count = walks.pick(size, row, chance, places); pick < count; pick++) {
        int i = first + places[pick];
        float drawn = Drawn.of(offers.weight()[i], 1 / rates.getFloat(i));
        out.add(offers.from()[i], offers.to()[i], drawn);
      }
    }
  }

  /** By vertex of the tile, the weight to add. */
  private float[] wanted(Tile tile) {
    Balance balance = new Balance(sample, tile.index(), ends, due, false);
    float[] wanted = new float[tile.to() - tile.from()];
    float part = (float) (SHORTFALL_IN_LIMITS * ends.budget().limit());
    for (int first = 0; first < wanted.length; first += Tile.CHUNK) {
      int count = Math.min(Tile.CHUNK, wanted.length - first);
      balance.read(tile.from() + first, count);
      for (int i = 0; i < count; i++) {
        float tolerated = part * balance.conductance[i];
        wanted[first + i] = balance.missing[i] > tolerated ? balance.missing[i] - tolerated / 2 : 0;
      }
    }
    return wanted;
  }

  /** The edges that each such vertex may take, from it. Their rates are added to a list. */
  private EdgeList offers(Tile tile, float[] wanted, FloatArrayList theirRates) {
    ChunkRates rates = new ChunkRates(ends, tile);
    SlowRates slow = ends.slow().rates(tile, ends.budget().slow());
    float[] rate = new float[Tile.CHUNK];
    int[] taker = new int[Tile.CHUNK];
    int[] places = new int[Tile.CHUNK];
    EdgeList offers = new EdgeList();
    byte[] wants = new byte[wanted.length];
    for (int i = 0; i < wants.length; i++) {
      wants[i] = (byte) Magnitudes.oneIfBelow(0, wanted[i]);
    }
    try (Union kept = new Union(sample, tile.index())) {
      while (tile.next()) {
        tile.keepMarkedInPlace(wants);
        int size = tile.size();
        rates.readLocal(size);
        rates.readFull(size, slow, rate);
        for (int open = 0, count = listOpen(tile, rates, wants, taker, places);
            open < count;
            open++) {
          int i = places[open];
          int near = tile.near[i];
          int far = tile.far[i];
          if (!kept.has(near, far)) {
            offers.add(taker[i], near ^ far ^ taker[i], tile.weight[i]);
            theirRates.add(rate[i] * caution.of(near, far));
          }
        }
      }
    }
    return offers;
  }

  /** Lists the light entries whose end that did not decide is in this tile, and wants more. */
  private static int listOpen(
      Tile tile, ChunkRates rates, byte[] wants, int[] taker, int[] places) {
    int mayDecide = tile.kind() == Tile.GHOSTS ? 0 : 1;
    int isInside = tile.isInside() ? 1 : 0;
    int count = 0;
    for (int i = 0, from = tile.from(); i < tile.size(); i++) {
      int near = tile.near[i];
      int decides =
          mayDecide
              & Decider.oneIfNearDecides(rates.nearEnd[i], rates.farEnd[i], near, tile.far[i]);
      int isLight = Magnitudes.oneIfBelow(tile.weight[i] * rates.local[i], 1);
      taker[i] = near + (tile.far[i] - near) * (decides & isInside);
      places[count] = i;
      count += wants[taker[i] - from] & (isInside | ~decides) & isLight;
    }
    return count;
  }
}

package org.crosscut.spectral.sparsify.draw;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.slow.SlowRates;

/**
 * Keeps or drops the edges that a tile's vertices decide, by {@link Walks} along their rows. The
 * deciding end is the one that can least afford an error: the ghost, or else the one with the
 * higher resistance.
 */
final class Decider {
  private final Tile tile;
  private final Rates rates;
  private final SlowRates slow;
  private final Walks walks;
  private final PairsBuilder.Writer out;

  // By entry.
  private final int[] row = new int[Tile.CHUNK];
  private final float[] rate = new float[Tile.CHUNK];

  Decider(Ends ends, Tile tile, long seed, PairsBuilder.Writer out) {
    this.tile = tile;
    this.rates = new Rates(ends, tile);
    this.slow = ends.slow().rates(tile, ends.budget().slow());
    this.walks = new Walks(tile.from(), tile.to(), seed);
    this.out = out;
  }

  /** One if the near end of two own accounts decides, and else zero. */
  static int oneIfNearDecides(float nearRoot, float farRoot, int near, int far) {
    int lead = Float.floatToRawIntBits(nearRoot) - Float.floatToRawIntBits(farRoot);
    return (((far - near) >> 31) - lead) >>> 31;
  }

  /**
   * The first draw. It also sums the weight that {@linkplain Drawn counts} at each vertex.
   *
   * @return the number of pairs that were sampled by a peer's class
   */
  int draw(float[] due) {
    Sums counted = new Sums(tile);
    int bounded = 0;
    while (tile.next()) {
      rates.readLocal(tile.size());
      lightWeights(tile.size(), tile.weight, rates.local, rate);
      counted.add(tile, rate, rate);
      if (tile.kind() != Tile.GHOSTS) {
        int size = keepDecidedInPlace();
        bounded += tile.isOfGhosts() ? rates.restingOnPeers(size, rate) : 0;
        walk(size);
      }
    }
    for (int v = tile.from(), to = tile.to(); v < to; v++) {
      due[v] = (float) counted.of(v);
    }
    return bounded;
  }

  private void walk(int size) {
    for (int i = 0; i < size; i++) {
      if (walks.picks(row[i], tile.weight[i] * rate[i])) {
        keep(i, rate[i]);
      }
    }
  }

  /**
   * Brings a sample to higher rates without dropping an edge. A kept edge gets its new quantum. A
   * dropped one whose rate has risen gets the chance that it now lacks, so the sample stays
   * unbiased.
   */
  void repair(Caution before, Caution after, Union kept, Union bridges) {
    while (tile.next(Tile.ALL & ~Tile.GHOSTS)) {
      rates.readLocal(tile.size());
      for (int i = 0, size = keepDecidedInPlace(); i < size; i++) {
        int near = tile.near[i];
        int far = tile.far[i];
        float raised = rate[i] * after.of(near, far);
        if (kept.has(near, far)) {
          keep(i, raised);
        } else if (!bridges.has(near, far)) {
          float missed = tile.weight[i] * (rate[i] * before.of(near, far));
          if (walks.picks(row[i], (tile.weight[i] * raised - missed) / (1 - missed))) {
            keep(i, raised);
          }
        }
      }
    }
  }

  private void keep(int i, float itsRate) {
    float weight = tile.weight[i];
    out.add(tile.near[i], tile.far[i], Drawn.of(weight, 1 / itsRate, weight * rates.local[i] < 1));
  }

  /** Moves the entries that are decided here to the front, with their rows and rates. */
  private int keepDecidedInPlace() {
    int size = tile.size();
    if (tile.isOfGhosts()) {
      System.arraycopy(tile.near, 0, row, 0, size);
    } else if (tile.isInside()) {
      chooseRows(size, rates.nearRoot, rates.farRoot, tile.near, tile.far, row);
    } else {
      size =
          keepNearRows(
              size, rates.nearRoot, rates.farRoot, tile.near, tile.far, tile.weight, rates.local);
      System.arraycopy(tile.near, 0, row, 0, size);
    }
    rates.readFull(size, slow, rate);
    return size;
  }

  private static void chooseRows(
      int size, float[] nearRoot, float[] farRoot, int[] near, int[] far, int[] row) {
    Hoist.arrays(nearRoot, farRoot, near, far, row);
    for (int i = 0; i < size; i++) {
      int isNear = oneIfNearDecides(nearRoot[i], farRoot[i], near[i], far[i]);
      row[i] = far[i] + (near[i] - far[i] & -isNear);
    }
  }

  private static int keepNearRows(
      int size,
      float[] nearRoot,
      float[] farRoot,
      int[] near,
      int[] far,
      float[] weight,
      float[] rate) {
    Hoist.arrays(nearRoot, farRoot, near, far);
    Hoist.arrays(weight, rate);
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int isNear = oneIfNearDecides(nearRoot[i], farRoot[i], near[i], far[i]);
      near[kept] = near[i];
      far[kept] = far[i];
      weight[kept] = weight[i];
      rate[kept] = rate[i];
      kept += isNear;
    }
    return kept;
  }

  private static void lightWeights(int size, float[] weight, float[] rate, float[] into) {
    Hoist.arrays(weight, rate, into);
    for (int i = 0; i < size; i++) {
      into[i] = weight[i] * (1 - (float) (int) Math.min(weight[i] * rate[i], 1));
    }
  }
}

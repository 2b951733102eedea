package org.crosscut.spectral.sparsify.draw;

import java.util.function.Consumer;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.rows.Union;
import org.crosscut.spectral.sparsify.slow.SlowRates;

/**
 * Keeps or drops the edges that a tile's vertices decide, by {@link Walks} along their rows. The
 * deciding end is the one that can least afford an error: the ghost, or else the one with the
 * higher resistance.
 */
final class Decider {
  private static final int CHUNKS_A_LOOK = 127;

  private final Tile tile;
  private final ChunkRates rates;
  private final SlowRates slow;
  private final Walks walks;
  private final Sums counted;
  private final int kinds;
  private final Consumer<Tile> kept;

  // By entry.
  private final int[] row = new int[Tile.CHUNK];
  private final float[] rate = new float[Tile.CHUNK];
  private final float[] chance = new float[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];

  /**
   * For the entries of some kinds.
   *
   * @param kept is shown the {@link Drawn} edges that stay of each chunk
   */
  Decider(Ends ends, Tile tile, int kinds, Walks walks, Consumer<Tile> kept) {
    this.tile = tile;
    this.rates = new ChunkRates(ends, tile);
    this.slow = ends.slow().rates(tile, ends.budget().slow());
    this.walks = walks;
    this.counted = new Sums(tile);
    this.kinds = kinds;
    this.kept = kept;
  }

  /** About how many of the pairs inside a tile will stay, by a few of its chunks. */
  static double expectedInside(Ends ends, Tile tile) {
    ChunkRates rates = new ChunkRates(ends, tile);
    double chances = 0;
    int seen = 0;
    for (; tile.next(Tile.INSIDE); tile.skip(CHUNKS_A_LOOK)) {
      rates.readLocal(tile.size());
      for (int i = 0; i < tile.size(); i++) {
        chances += Magnitudes.min(1, tile.weight[i] * rates.local[i]);
      }
      seen += tile.size();
    }
    return chances / Math.max(1, seen) * tile.entries(Tile.INSIDE);
  }

  /** One if the near end of two own accounts decides, and else zero, by their {@link Ends}. */
  static int oneIfNearDecides(int nearEnd, int farEnd, int near, int far) {
    int lead = (nearEnd >>> Character.SIZE) - (farEnd >>> Character.SIZE);
    return (((far - near) >> 31) - lead) >>> 31;
  }

  /** The first draw. Returns the number of pairs that were sampled by a peer's class. */
  int draw() {
    int bounded = 0;
    while (next()) {
      int size = keepDecidedInPlace();
      bounded += tile.isOfGhosts() ? rates.restingOnPeers(size, rate) : 0;
      ChunkRates.multiply(size, tile.weight, rate, chance);
      keepPicked();
    }
    return bounded;
  }

  /** Reads on to a chunk that may have entries to decide, with its local rates. */
  private boolean next() {
    while (tile.next(kinds)) {
      rates.readLocal(tile.size());
      lightWeights(tile.size(), tile.weight, rates.local, rate);
      counted.add(tile, rate, rate);
      if (tile.kind() != Tile.GHOSTS) {
        return true;
      }
    }
    return false;
  }

  /** After a draw or a repair, adds the weight that {@linkplain Drawn counts} at each vertex. */
  void addDue(float[] byPlace) {
    for (int i = 0, from = tile.from(); i < byPlace.length; i++) {
      byPlace[i] += (float) counted.of(from + i);
    }
  }

  /**
   * Brings a sample to higher rates without dropping an edge. A kept edge gets its new quantum. A
   * dropped one whose rate has risen gets the chance that it now lacks, so the sample stays
   * unbiased.
   *
   * @param factors see {@link Caution#since}
   */
  void repair(int[] factors, Union before, Union bridges) {
    int[] atFar = new int[Tile.CHUNK];
    while (next()) {
      int size = keepDecidedInPlace();
      Columns.lookUp(size, factors, tile.near, places);
      Columns.lookUp(size, factors, tile.far, atFar);
      raiseInPlace(size, places, atFar, tile.weight);
      for (int i = 0; i < size; i++) {
        if (before.has(tile.near[i], tile.far[i])) {
          chance[i] = bridges.has(tile.near[i], tile.far[i]) ? 0 : 1;
        }
      }
      keepPicked();
    }
  }

  /** Leaves the new rates, and the chances that dropped edges lack. */
  private void raiseInPlace(int size, int[] atNear, int[] atFar, float[] weight) {
    Hoist.arrays(atNear, atFar, weight, rate, chance);
    for (int i = 0; i < size; i++) {
      float before = Magnitudes.value(Math.max((char) atNear[i], (char) atFar[i]));
      float after =
          Magnitudes.value(Math.max(atNear[i] >>> Character.SIZE, atFar[i] >>> Character.SIZE));
      float missed = weight[i] * (rate[i] * before);
      rate[i] *= after;
      chance[i] = (weight[i] * rate[i] - missed) / (1 - missed);
    }
  }

  private void keepPicked() {
    int count = walks.pick(tile.size(), row, chance, places);
    tile.keepInPlace(count, places);
    Columns.lookUp(count, rates.local, places, rates.local);
    Columns.lookUp(count, rate, places, rate);
    Drawn.inPlace(count, rates.local, rate, tile.weight, places, row);
    kept.accept(tile);
  }

  /** Leaves the entries that are decided here, with their rows and rates. */
  private int keepDecidedInPlace() {
    int size = tile.size();
    if (!tile.isOfGhosts()) {
      chooseRows(size, rates.nearEnd, rates.farEnd, tile.near, tile.far, places, row);
    }
    if (!tile.isOfGhosts() && !tile.isInside()) {
      size = Columns.listInPlace(size, places);
      tile.keepInPlace(size, places);
      Columns.lookUp(size, rates.local, places, rates.local);
      Columns.lookUp(size, rates.nearEnd, places, rates.nearEnd);
      Columns.lookUp(size, rates.farEnd, places, rates.farEnd);
    }
    System.arraycopy(tile.near, 0, row, 0, tile.isInside() ? 0 : size);
    rates.readFull(size, slow, rate);
    return size;
  }

  private static void chooseRows(
      int size, int[] nearEnd, int[] farEnd, int[] near, int[] far, int[] isNear, int[] row) {
    Hoist.arrays(nearEnd, farEnd, near, far, isNear);
    for (int i = 0; i < size; i++) {
      isNear[i] = oneIfNearDecides(nearEnd[i], farEnd[i], near[i], far[i]);
    }
    Hoist.arrays(row, isNear);
    for (int i = 0; i < size; i++) {
      row[i] = far[i] + (near[i] - far[i]) * isNear[i];
    }
  }

  private static void lightWeights(int size, float[] weight, float[] rate, float[] into) {
    Hoist.arrays(weight, rate, into);
    for (int i = 0; i < size; i++) {
      into[i] = weight[i] * (1 - (float) (int) Math.min(weight[i] * rate[i], 1));
    }
  }
}

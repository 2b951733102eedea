package org.crosscut.spectral.sparsify.draw;

import java.util.Objects;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.jspecify.annotations.Nullable;

/**
 * Finds the prices of the {@link Ends}, by sweeps that work out the variance which a draw would
 * give each row. Slow resistances are left out, which can only make a price too high.
 *
 * <p>Rows that have more than their allowance err together, where no mend helps. So a tile is swept
 * until its mean has come down to it, which takes longer in a dense graph. See
 * journal/local-repairs.md.
 */
final class Pricing {
  private static final int MOST_SWEEPS = 5;
  private static final float MAX_PRICE_MOVE = 4;

  /** The move that follows settles a tile whose mean had at most this many allowances. */
  private static final double NEARLY = 1.35;

  /**
   * The first move settles a tile whose mean is within the allowance, unless a row has more than
   * this many. A second sweep would take a tenth off its worst rows, and spare no edge.
   */
  private static final double WORST_AT_FIRST = 3;

  /** A row with this many times the mean number of pairs begins above the first price. */
  private static final float USUAL_ROWS = 2;

  private static final int GRAIN = 1 << 16;

  private final Ends ends;
  private final byte[] price;

  /** By tile of this rank. */
  private final boolean[] isSettled;

  /** By tile, what has been summed of its present sweep. */
  private final @Nullable Moments[] begun;

  /** Each row's variance, and the raw second moment of its light edges. */
  private record Moments(Sums variance, Sums raw) {}

  Pricing(Pairs share, Ends ends) {
    this.ends = ends;
    this.price = new byte[share.own()];
    this.isSettled = new boolean[share.tiles().count()];
    this.begun = new Moments[isSettled.length];
  }

  /** The part of the first sweep that needs nothing of the ghosts. */
  void begin(Pairs share) {
    guess(share);
    share.pass(tile -> {
      if (!tile.isOfGhosts()) begun[tile.index()] = ofInnerPairs(tile);
    });
  }

  /** Collective. */
  void settle(Pairs share) {
    for (int sweeps = 1; ; sweeps++) {
      boolean isFirst = sweeps == 1;
      boolean[] wasSettled = isSettled.clone();
      Shared moved = Shared.of(price).where(tile -> !wasSettled[tile]);
      double open = share.sums(1, (tile, into) -> into[0] = sweep(tile, isFirst), moved)[0];
      ends.adopt(price);
      if (open == 0 || sweeps == MOST_SWEEPS) return;
    }
  }

  /** A row's neighbours pay little for it if it dwarfs them, so its price follows its length. */
  private void guess(Pairs share) {
    float usual = USUAL_ROWS * 2f * share.count() / Math.max(1, share.own());
    int lowest = ends.lowestPrice();
    Parallel.forRange(
        price.length,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            price[v] =
                ends.priceTimes(v, Math.max(1, ends.slow().neighbours(v) / (1 + usual)), lowest);
          }
        });
    ends.adopt(price);
  }

  /** Returns one if the tile needs another. */
  private int sweep(Tile tile, boolean isFirst) {
    int index = tile.index();
    if (tile.isOfGhosts() || isSettled[index]) {
      return 0;
    }
    Moments moments = Objects.requireNonNullElseGet(begun[index], () -> ofInnerPairs(tile));
    begun[index] = null;
    sum(tile, Tile.GHOSTS, moments);
    Sums variance = moments.variance;
    Sums raw = moments.raw;
    float allowance = ends.budget().rowVariance();
    float worst = 0;
    for (int v = tile.from(), to = tile.to(), lowest = ends.lowestPrice(); v < to; v++) {
      // At f times its rates, a row has the variance raw / f - (raw - variance).
      float factor = (float) (raw.of(v) / (allowance + raw.of(v) - variance.of(v)));
      float move = Float.isNaN(factor) ? 1 : factor * factor;
      move = Magnitudes.max(1 / MAX_PRICE_MOVE, Magnitudes.min(move, MAX_PRICE_MOVE));
      price[v] = ends.priceTimes(v, move, lowest);
      worst = Magnitudes.max(worst, Float.isNaN(factor) ? 0 : (float) variance.of(v));
    }
    double mean = mean(tile, variance) / allowance;
    isSettled[index] = isFirst ? mean <= 1 && worst <= WORST_AT_FIRST * allowance : mean <= NEARLY;
    return isSettled[index] ? 0 : 1;
  }

  private Moments ofInnerPairs(Tile tile) {
    Moments moments = new Moments(new Sums(tile), new Sums(tile));
    sum(tile, Tile.ALL & ~Tile.GHOSTS, moments);
    return moments;
  }

  private void sum(Tile tile, int kinds, Moments into) {
    ChunkRates rates = new ChunkRates(ends, tile);
    for (tile.rewind(); tile.next(kinds); ) {
      rates.readLocal(tile.size());
      momentsInPlace(tile.size(), rates.local, rates.scale, tile.weight);
      into.variance.add(tile, tile.weight, tile.weight);
      into.raw.add(tile, rates.scale, rates.scale);
    }
  }

  /** Leaves the variances in place of the weights, and the raw moments in that of the scales. */
  private static void momentsInPlace(int size, float[] rate, float[] scale, float[] weight) {
    Hoist.arrays(rate, scale, weight);
    for (int i = 0; i < size; i++) {
      float chance = Math.min(weight[i] * rate[i], 1);
      float quantum = scale[i] / rate[i];
      scale[i] = (chance - (float) (int) chance) * quantum * quantum;
      weight[i] = scale[i] * (1 - chance);
    }
  }

  /**
   * Of the rows' variances. A row counts by its pairs and its variance, since an error that is
   * spread out gathers where both are large.
   */
  private double mean(Tile tile, Sums variance) {
    double weights = Double.MIN_NORMAL;
    double sum = 0;
    for (int v = tile.from(), to = tile.to(); v < to; v++) {
      float ofRow = (float) variance.of(v);
      double counted = Float.isNaN(ofRow) ? 0 : ofRow;
      double weight = counted * ends.slow().neighbours(v);
      weights += weight;
      sum += weight * counted;
    }
    return sum / weights;
  }
}

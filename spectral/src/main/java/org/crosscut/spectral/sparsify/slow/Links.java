package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.crosscut.base.Hashing;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.TileRows;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Replaces each ghost by a random tree on its payers, as Kyng and Sachdeva (2016) and Gao, Kyng and
 * Spielman (2023) eliminate a vertex. In expectation that leaves the form on the own accounts as it
 * was. A leaf vanishes, and a ghost with two payers becomes their pairs in series.
 */
final class Links {
  /** Up to here, counting each pair's place is faster than a sort's guesses at branches. */
  private static final int FEW = 24;

  private final long[] unsorted = new long[FEW];
  private final PairsBuilder.Writer out;
  private final long seed;

  /** One ghost's pairs, lightest first: each a weight's bits above a payer. */
  private long[] pairs = {};

  /** The weight of those from each place on. */
  private double[] rest = {};

  private Links(PairsBuilder.Writer out, long seed) {
    this.out = out;
    this.seed = seed;
  }

  /** Collective. */
  static Pairs of(Pairs share, long seed) {
    try (PairsBuilder builder = new PairsBuilder(share.tiles())) {
      share.pass(tile -> {
        if (tile.isOfGhosts()) {
          try (PairsBuilder.Writer out = builder.writer()) {
            new Links(out, seed).eliminate(tile.rows());
          }
        }
      });
      return builder.build();
    }
  }

  private void eliminate(TileRows rows) {
    int[] start = rows.start();
    for (int row = 0; row + 1 < start.length; row++) {
      int length = start[row + 1] - start[row];
      if (length > 1) {
        sort(rows, start[row], length);
        link(rows.from() + row, length);
      }
    }
  }

  private void sort(TileRows rows, int first, int length) {
    if (pairs.length < length) {
      pairs = new long[length];
      rest = new double[length + 1];
    }
    for (int i = 0; i < length; i++) {
      pairs[i] = Heaviest.of(rows.weight()[first + i], rows.target()[first + i]);
    }
    if (length > FEW) {
      LongArrays.quickSort(pairs, 0, length);
    } else {
      System.arraycopy(pairs, 0, unsorted, 0, length);
      for (int i = 0; i < length; i++) {
        int place = 0;
        for (int other = 0; other < length; other++) {
          place += (int) ((unsorted[other] - unsorted[i]) >>> 63);
        }
        pairs[place] = unsorted[i];
      }
    }
    rest[length] = 0;
    for (int i = length - 1; i >= 0; i--) {
      rest[i] = rest[i + 1] + Heaviest.weight(pairs[i]);
    }
  }

  /** Each payer is joined to a heavier one, drawn by weight. */
  private void link(int ghost, int length) {
    for (int i = 0; i < length - 1; i++) {
      double point =
          rest[i + 1] * Hashing.unit(Hashing.mix(seed, (long) ghost << Integer.SIZE | i));
      int low = i + 1;
      for (int span = length - low; span > 1; span -= span / 2) {
        low += span / 2 & (int) (Double.doubleToRawLongBits(point - rest[low + span / 2]) >> 63);
      }
      float weight = (float) (Heaviest.weight(pairs[i]) * rest[i + 1] / rest[0]);
      out.add((int) pairs[i], (int) pairs[low], Magnitudes.max(weight, Float.MIN_VALUE));
    }
  }
}

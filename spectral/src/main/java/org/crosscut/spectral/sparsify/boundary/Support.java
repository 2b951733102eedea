package org.crosscut.spectral.sparsify.boundary;

import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * The conductance from a ghost, through its payers, to the bulk of their share. Shares are
 * disjoint, so the ghost's bank can add up what its payers' banks tell it.
 *
 * <p>It travels as a code, rounded down to steps of a factor of four, with zero for none. Each
 * bank's steps lie elsewhere, so that equal amounts are not rounded the same way by all.
 */
final class Support {
  /**
   * No pair gives more than this part of its payer's conductance. Heavy payments can tie accounts
   * of several banks into a weak set that no share shows, whose members then all count each other's
   * edges. See journal/boundary-bound.md.
   */
  private static final float PART_OF_A_PAYER = 0.125f;

  private static final int STEP = 2 * Magnitudes.AN_OCTAVE;

  /** The golden section, whose multiples spread evenly. */
  private static final int OFFSET_A_BANK = STEP * 618 / 1000;

  private Support() {}

  /** The ghosts' codes, by vertex. Collective. */
  static byte[] given(Pairs share, char[] local, SlowResistances slow, int bank, Budget budget) {
    byte[] codes = new byte[share.vertices()];
    share.pass(tile -> {
      if (tile.isOfGhosts()) {
        double[] sums = new double[2 * (tile.to() - tile.from())];
        int[] ofPayer = new int[Tile.CHUNK];
        int[] toBulk = new int[Tile.CHUNK];
        while (tile.next()) {
          Columns.lookUp(tile.size(), local, tile.far, ofPayer);
          slow.toBulk(tile.size(), tile.far, toBulk);
          add(tile, ofPayer, toBulk, budget.slow() / budget.single(), sums);
        }
        encode(sums, tile.from(), offset(bank), codes);
      }
    });
    share.tiles().share(codes);
    return codes;
  }

  /**
   * Sums the routes' conductances, and those times their slow resistances. The payers may all lie
   * behind one weak cut, so the mean of those limits the sum.
   */
  private static void add(Tile tile, int[] local, int[] toBulk, float slowFactor, double[] sums) {
    for (int i = 0, size = tile.size(), from = tile.from(); i < size; i++) {

      float remote = slowFactor * Magnitudes.value(toBulk[i]);
      if (remote < Float.POSITIVE_INFINITY) {
        float ofPayer = Magnitudes.value(local[i]);
        float near = Magnitudes.max(1 / tile.weight[i] + ofPayer, ofPayer / PART_OF_A_PAYER);
        float route = 1 / Magnitudes.max(near, remote);
        sums[2 * (tile.near[i] - from)] += route;
        sums[2 * (tile.near[i] - from) + 1] += route * remote;
      }
    }
  }

  private static void encode(double[] sums, int from, int offset, byte[] codes) {
    for (int i = 0; i < sums.length / 2; i++) {
      float support = (float) sums[2 * i] / Magnitudes.max(1, (float) sums[2 * i + 1]);
      codes[from + i] =
          (byte)
              ((Math.min(Magnitudes.level(support), Magnitudes.INFINITE - STEP) - offset) / STEP);
    }
  }

  /** What each of a bank's codes stands for. One that no bank sends is none. */
  static float[] values(int bank) {
    float[] values = new float[1 << Byte.SIZE];
    for (int code = 1; code < values.length; code++) {
      int brief = code * STEP + offset(bank);
      values[code] = brief < Magnitudes.INFINITE ? Magnitudes.value(brief) : 0;
    }
    return values;
  }

  private static int offset(int bank) {
    return bank * OFFSET_A_BANK % STEP;
  }
}

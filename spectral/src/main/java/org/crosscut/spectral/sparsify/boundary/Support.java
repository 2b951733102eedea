package org.crosscut.spectral.sparsify.boundary;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Shared;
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
    share.pass(
        tile -> {
          if (tile.isOfGhosts()) {
            give(tile, local, slow, budget.slow() / budget.single(), offset(bank), codes);
          }
        },
        Shared.of(codes).where(tile -> share.tiles().from(tile) >= share.own()));
    return codes;
  }

  /**
   * Sums the routes' conductances, and those times their slow resistances. The payers may all lie
   * behind one weak cut, so the mean of those limits the sum.
   */
  private static void give(
      Tile tile, char[] local, SlowResistances slow, float slowFactor, int offset, byte[] codes) {
    double[] routes = new double[tile.to() - tile.from()];
    double[] remoteRoutes = new double[routes.length];
    int[] briefs = new int[Tile.CHUNK];
    float[] ofPayer = new float[Tile.CHUNK];
    float[] remote = new float[Tile.CHUNK];
    while (tile.next()) {
      int size = tile.size();
      Columns.lookUp(size, local, tile.far, briefs);
      Magnitudes.values(size, briefs, 0, briefs, ofPayer);
      slow.toBulk(size, tile.far, briefs);
      Magnitudes.values(size, briefs, 0, briefs, remote);
      throughPayersInPlace(size, ofPayer, tile.weight);
      toRoutesInPlace(size, slowFactor, remote, tile.weight);
      Columns.addAt(size, tile.near, tile.from(), tile.weight, routes);
      Columns.addAt(size, tile.near, tile.from(), remote, remoteRoutes);
    }
    encode(routes, remoteRoutes, tile.from(), offset, codes);
  }

  /** Turns weights into resistances. */
  private static void throughPayersInPlace(int size, float[] ofPayer, float[] weight) {
    Hoist.arrays(ofPayer, weight);
    for (int i = 0; i < size; i++) {
      weight[i] = Math.max(1 / weight[i] + ofPayer[i], ofPayer[i] / PART_OF_A_PAYER);
    }
  }

  /** A payer outside the bulk gives two zeros. */
  private static void toRoutesInPlace(
      int size, float slowFactor, float[] toBulk, float[] resistance) {
    Hoist.arrays(toBulk, resistance);
    for (int i = 0; i < size; i++) {
      float remote = slowFactor * toBulk[i];
      float route = 1 / Math.max(resistance[i], remote);
      resistance[i] = route;
      toBulk[i] = route * Math.min(remote, Float.MAX_VALUE);
    }
  }

  private static void encode(
      double[] routes, double[] remoteRoutes, int from, int offset, byte[] codes) {
    for (int i = 0; i < routes.length; i++) {
      float support = (float) routes[i] / Magnitudes.max(1, (float) remoteRoutes[i]);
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

package org.crosscut.spectral.sparsify.draw;

import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.rows.Magnitudes;
import org.crosscut.spectral.sparsify.slow.SlowResistances;

/**
 * A bound on a boundary edge's resistance in the whole graph, which no bank holds.
 *
 * <p>In its payer's share a ghost is nearly a leaf, so its edges look indispensable. But current
 * can also go from the payer to the bulk of its share, over other boundary edges to the same peer,
 * and through the bulk of the peer's share to the payee. The peer vouches for the last leg with a
 * <em>class</em>: the payee's resistance, rounded up to a power of two.
 *
 * @param classes by vertex; only the ghosts' are read
 * @param ghostBank by ghost, unsigned
 * @param rateOfPeer the least sampling rate that the crossing to each bank allows
 */
public record CrossBankBound(byte[] classes, byte[] ghostBank, float[] rateOfPeer) {
  /**
   * A weak set's members all pass on its resistance, and payments to any of them err across the
   * same cut. So that part of a class counts as if this many had to share one allowance.
   */
  private static final float PAYMENTS_INTO_A_WEAK_SET = 16;

  /** Resistance classes are float exponents, biased as in IEEE 754, and zero stands for none. */
  private static final int CLASSES = 256;

  private static final int SIGNIFICAND_BITS = 23;

  public static byte classOf(float local, float toBulk, Budget budget) {
    int octave = octaveAbove(local + PAYMENTS_INTO_A_WEAK_SET / budget.payers() * toBulk);
    return (byte) (octave % (CLASSES - 1));
  }

  private static int octaveAbove(float resistance) {
    return Math.min(CLASSES - 1, (Float.floatToRawIntBits(resistance) >>> SIGNIFICAND_BITS) + 1);
  }

  /** Infinite for none. */
  static float resistanceOf(int octave) {
    return Float.intBitsToFloat((octave | (octave - 1) >> 31 & CLASSES - 1) << SIGNIFICAND_BITS);
  }

  /** Collective. */
  public static CrossBankBound of(
      Pairs share,
      byte[] ghostBank,
      int banks,
      char[] local,
      SlowResistances slow,
      byte[] classes,
      Budget budget) {
    int own = share.own();
    double[] weightByOctave =
        share.sums(
            banks * CLASSES,
            (tile, into) -> {
              while (tile.next(Tile.GHOSTS)) {
                for (int i = 0; i < tile.size(); i++) {
                  int payer = tile.near[i];
                  int ghost = tile.far[i];
                  float atPayer =
                      Magnitudes.max(
                          budget.single() * Magnitudes.value(local[payer]),
                          budget.slow() * slow.toBulk(payer));
                  float atGhost = budget.ghost() * resistanceOf(classes[ghost] & 0xff);
                  int octave = octaveAbove(Magnitudes.max(atPayer, atGhost));
                  into[(ghostBank[ghost - own] & 0xff) * CLASSES + octave] += tile.weight[i];
                }
              }
            });
    float[] rateOfPeer = new float[banks];
    for (int peer = 0; peer < banks; peer++) {
      rateOfPeer[peer] = cheapestCrossing(weightByOctave, peer * CLASSES, budget);
    }
    return new CrossBankBound(classes, ghostBank, rateOfPeer);
  }

  /**
   * Edges of total weight W whose ends are within t of the bulks join the bulks with a resistance
   * of at most t + 1/W, since energy is convex. Heavy edges between remote corners do not help.
   * This is the least such sum, in rates.
   */
  private static float cheapestCrossing(double[] weightByOctave, int offset, Budget budget) {
    double cheapest = Double.POSITIVE_INFINITY;
    double weight = 0;
    for (int octave = 1; octave < CLASSES - 1; octave++) {
      weight += weightByOctave[offset + octave];
      cheapest = Math.min(cheapest, resistanceOf(octave) / 2 + budget.slow() / weight);
    }
    return (float) cheapest;
  }

  /** What its bank vouched for; infinite for a ghost without a class. */
  public float vouched(int ghost) {
    return resistanceOf(classes[ghost] & 0xff);
  }
}

package org.crosscut.spectral.sparsify.resistance;

import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.Budget;
import org.crosscut.spectral.sparsify.Sparsifier;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * A bound on a boundary edge's resistance in the whole graph, which no bank holds.
 *
 * <p>In its payer's share a ghost is nearly a leaf, so its edges look indispensable. But current
 * can also go from the payer to the bulk of its share, over other boundary edges to the same peer,
 * and through the bulk of the peer's share to the payee. The peer vouches for the last leg with a
 * <em>class</em>: the payee's resistance, rounded up to a power of two.
 */
public final class CrossBankBound {
  /**
   * A weak set's members all pass on its resistance, and payments to any of them err across the
   * same cut. So that part of a class counts as if this many had to share one allowance.
   */
  private static final float PAYMENTS_INTO_A_WEAK_SET = 16;

  /** Resistance classes are float exponents, biased as in IEEE 754, and zero stands for none. */
  private static final int CLASSES = 256;

  private static final int SIGNIFICAND_BITS = 23;
  private static final int GRAIN = 1 << 16;

  /** By slot. */
  private final int[] classes;

  private final byte[] ghostBank;
  private final float[] rateOfPeer;

  private CrossBankBound(int[] classes, byte[] ghostBank, float[] rateOfPeer) {
    this.classes = classes;
    this.ghostBank = ghostBank;
    this.rateOfPeer = rateOfPeer;
  }

  public static byte classOf(float local, float toBulk, Budget budget) {
    int octave = octaveAbove(local + PAYMENTS_INTO_A_WEAK_SET / budget.payers() * toBulk);
    // The infinite class becomes none without a branch, whose rare use would discard compiled code.
    return (byte) (octave % (CLASSES - 1));
  }

  private static int octaveAbove(float resistance) {
    return Math.min(CLASSES - 1, (Float.floatToRawIntBits(resistance) >>> SIGNIFICAND_BITS) + 1);
  }

  /** The last class is infinite. */
  private static float resistanceOf(int octave) {
    return Float.intBitsToFloat((octave | (octave - 1) >> 31 & CLASSES - 1) << SIGNIFICAND_BITS);
  }

  /** Collective. The classes are by owned slot, and only the ghosts' are read. */
  public static CrossBankBound of(
      Graph share,
      byte[] ghostBank,
      int peers,
      Resistances resistances,
      byte[] classes,
      Budget budget) {
    int[] bySlot = new int[share.slots()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            bySlot[v] = ghostBank[v] == Sparsifier.OWN ? 0 : classes[v] & 0xff;
          }
        });
    share.refresh(bySlot);

    Parallel.RangeSums ghosts =
        (from, to, into) -> {
          for (int v = from; v < to; v++) {
            int end = ghostBank[v] == Sparsifier.OWN ? 0 : share.start()[v + 1];
            for (int e = share.start()[v]; e < end; e++) {
              float rate =
                  rateOfEnds(resistances, share.target()[e], resistanceOf(bySlot[v]), budget);
              into[ghostBank[v] * CLASSES + octaveAbove(rate)] += share.weight()[e];
            }
          }
        };
    double[] weightByOctave = Parallel.sums(share.owned(), GRAIN, peers * CLASSES, ghosts);
    double[] total = Collectives.sum(share.team(), weightByOctave);
    float[] rateOfPeer = new float[peers];
    for (int peer = 0; peer < peers; peer++) {
      rateOfPeer[peer] = cheapestCrossing(total, peer * CLASSES, budget);
    }
    return new CrossBankBound(bySlot, ghostBank, rateOfPeer);
  }

  /** The rate that an edge needs for the two outer legs alone. */
  private static float rateOfEnds(
      Resistances resistances, int payer, float vouched, Budget budget) {
    float atPayer =
        Math.max(
            budget.single() * resistances.local(payer),
            budget.slow() * resistances.toBulk()[payer]);
    return Math.max(atPayer, budget.ghost() * vouched);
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

  /** What the peer vouched for; infinite for an own account or a ghost without a class. */
  public float vouched(int slot) {
    return resistanceOf(classes[slot]);
  }

  /** The least sampling rate that the crossing to a ghost's bank allows. */
  public float crossingRate(int slot) {
    return rateOfPeer[ghostBank[slot]];
  }
}

package org.crosscut.spectral.sparsify;

import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * A bound on a boundary edge's resistance in the whole graph, which no bank holds.
 *
 * <p>In its payer's share a ghost is nearly a leaf, so its edges look indispensable. But current
 * can also go from the payer to the bulk of its share, over other boundary edges to the same peer,
 * and through the bulk of the peer's share to the payee. The peer vouches for the last leg with a
 * <em>class</em>: the payee's resistance, rounded up to a power of two.
 */
final class CrossBankBound {
  /** Independent errors add in quadrature, so beyond three payers a share shrinks as a root. */
  private static final double ROOT_FROM_PAYERS = 3;

  /** A weak set's allowance is split among an unknown number of payments to all of its members. */
  private static final float PAYERS_OF_A_WEAK_SET = 16;

  private static final float CLASS_OVERSTATEMENT = 2;

  /** Resistance classes are float exponents, biased as in IEEE 754, and zero stands for none. */
  private static final int CLASSES = 256;

  private static final int SIGNIFICAND_BITS = 23;

  private final float[] vouched;
  private final float[] crossingRate;

  private CrossBankBound(float[] vouched, float[] crossingRate) {
    this.vouched = vouched;
    this.crossingRate = crossingRate;
  }

  /** An account's class, raised so that its payers together stay within one allowance. */
  static byte classOf(float local, float toBulk, int payingBanks) {
    double payers = Math.max(1, Math.min(payingBanks, Math.sqrt(ROOT_FROM_PAYERS * payingBanks)));
    int octave = octaveAbove((float) (payers * local + PAYERS_OF_A_WEAK_SET * toBulk));
    return octave < CLASSES - 1 ? (byte) octave : Sparsifier.NO_CLASS;
  }

  private static int octaveAbove(float resistance) {
    return Math.min(CLASSES - 1, (Float.floatToRawIntBits(resistance) >>> SIGNIFICAND_BITS) + 1);
  }

  /** The last class is infinite. */
  private static float resistanceOf(int octave) {
    return Float.intBitsToFloat((octave == 0 ? CLASSES - 1 : octave) << SIGNIFICAND_BITS);
  }

  /** Collective. The classes are by owned slot, and only the ghosts' are read. */
  static CrossBankBound of(
      Graph share, int[] ghostStarts, Resistances resistances, byte[] classes, Budget budget) {
    float[] vouched = new float[share.slots()];
    Sweep.rows(
        share,
        v -> vouched[v] = resistanceOf(share.globalId(v) < ghostStarts[0] ? 0 : classes[v] & 0xff));
    share.refresh(vouched, 1);

    int peers = ghostStarts.length - 1;
    double[] weightByOctave = new double[peers * CLASSES];
    Parallel.forEach(
        peers,
        peer -> {
          int from = Math.clamp(ghostStarts[peer] - share.first(), 0, share.owned());
          int to = Math.clamp(ghostStarts[peer + 1] - share.first(), 0, share.owned());
          for (int ghost = from; ghost < to; ghost++) {
            tally(share, resistances, ghost, vouched[ghost], weightByOctave, peer * CLASSES);
          }
        });
    double[] total = Collectives.sum(share.team(), weightByOctave);
    float[] rateOfPeer = new float[peers];
    for (int peer = 0; peer < peers; peer++) {
      rateOfPeer[peer] = cheapestCrossing(total, peer * CLASSES, budget);
    }
    float[] crossingRate = new float[share.slots()];
    Sweep.upTo(
        share.slots(),
        slot -> crossingRate[slot] = rateOfPeer[peerOf(ghostStarts, share.globalId(slot))]);
    return new CrossBankBound(vouched, crossingRate);
  }

  private static int peerOf(int[] ghostStarts, int id) {
    int peer = 0;
    while (id >= ghostStarts[peer + 1]) {
      peer++;
    }
    return peer;
  }

  /** Files a ghost's edges by how far their ends are from the two bulks. */
  private static void tally(
      Graph share, Resistances resistances, int ghost, float vouched, double[] into, int offset) {
    for (int e = share.start()[ghost]; e < share.start()[ghost + 1]; e++) {
      int payer = share.target()[e];
      float reach = resistances.local()[payer] + resistances.toBulk()[payer] + vouched;
      into[offset + octaveAbove(reach)] += share.weight()[e];
    }
  }

  /**
   * Edges of total weight W whose ends are within t of the bulks join the bulks with a resistance
   * of at most t + 1/W, since energy is convex. Heavy edges between remote corners do not help.
   */
  private static float cheapestCrossing(double[] weightByOctave, int offset, Budget budget) {
    double cheapest = Double.POSITIVE_INFINITY;
    double weight = 0;
    for (int octave = 1; octave < CLASSES - 1; octave++) {
      weight += weightByOctave[offset + octave];
      cheapest = Math.min(cheapest, resistanceOf(octave) + budget.slow() / weight);
    }
    return (float) cheapest;
  }

  /** What the peer vouched for; infinite for an own account or a ghost without a class. */
  float vouched(int slot) {
    return vouched[slot];
  }

  /** A class overstates a ghost's resistance, as it is rounded up and split among the payers. */
  float likelyResistance(int slot) {
    return vouched[slot] / CLASS_OVERSTATEMENT;
  }

  /** The least sampling rate that the crossing to a ghost's bank allows. */
  float crossingRate(int ghost) {
    return crossingRate[ghost];
  }
}

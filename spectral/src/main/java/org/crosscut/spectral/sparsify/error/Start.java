package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.BitSet;
import org.crosscut.base.Hashing;

/** The two vectors that a search from noise begins with. */
interface Start {
  /** The suspects' energy, in units of all other vertices' together. */
  double EMPHASIS = 30;

  float MOST_REMOTE_LIFT = 8;
  float SET_LIFT = 300;

  /** The error of a cut, in limits, from which its set is a suspect. Twice that counts far more. */
  double SUSPECT_CUT = 0.3;

  float value(int side, int v);

  /** A peak at each suspect. They have one sign, so that two on a heavy pair do not cancel. */
  static Start atSuspects(Diagonal diagonal, int[][] suspects, long seed) {
    BitSet[] isSuspect = {new BitSet(), new BitSet()};
    for (int side = 0; side < Comparison.SIDES; side++) {
      Arrays.stream(suspects[side]).forEach(isSuspect[side]::set);
    }
    int vertices = diagonal.codes().length;
    return underNoise(
        diagonal,
        seed,
        (side, v) ->
            isSuspect[side].get(v)
                ? (float) Math.sqrt(EMPHASIS * vertices / suspects[side].length)
                : 0);
  }

  /**
   * Lifts a small community as a whole, where noise would mostly cancel. A set whose cut errs by
   * much of the limit is lifted far more, as it may be a community's but for a few vertices.
   */
  static Start atRemote(
      Diagonal diagonal, int own, Remoteness remoteness, KeptCuts cuts, double limit, long seed) {
    BitSet[] errs = {cuts.beyond(0, SUSPECT_CUT * limit), cuts.beyond(1, SUSPECT_CUT * limit)};
    BitSet[] errsMore = {
      cuts.beyond(0, 2 * SUSPECT_CUT * limit), cuts.beyond(1, 2 * SUSPECT_CUT * limit)
    };
    Start lift =
        (side, v) -> {
          float ofSet = errsMore[side].get(v) ? 4 * SET_LIFT : errs[side].get(v) ? SET_LIFT : 0;
          return ofSet + (v < own ? Math.min(MOST_REMOTE_LIFT, remoteness.of(v)) : 0);
        };
    return underNoise(diagonal, seed, lift);
  }

  /**
   * The noise alone gives every vertex about the same energy. It is never near zero, as a small
   * value would hide a fault at that vertex. The lift is in units of it.
   */
  private static Start underNoise(Diagonal diagonal, long seed, Start lift) {
    return (side, v) -> {
      float draw = (int) (Hashing.mix(seed, v) >> Integer.SIZE * side) * 0x1p-32f;
      return (lift.value(side, v) + draw + Math.copySign(1, draw))
          / (float) Math.sqrt(diagonal.degree(v));
    };
  }
}

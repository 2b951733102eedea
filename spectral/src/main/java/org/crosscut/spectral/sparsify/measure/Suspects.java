package org.crosscut.spectral.sparsify.measure;

import static org.crosscut.spectral.sparsify.measure.ErrorProbe.SIDES;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.resistance.Remoteness;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * Picks the vertices around which a sample errs most, as the start of an {@link ErrorProbe}.
 *
 * <p>The extreme eigenvectors of a sparse random matrix are local: each sits on one vertex, or on a
 * heavy pair, and fades within a few hops. So every vertex is judged by its {@linkplain Stars
 * star}. That takes one pass, where random vectors take twenty to find the same place.
 */
final class Suspects {
  private static final int MOST_A_SIDE = 24;
  private static final int VERTICES_FOR_EACH = 200;

  /** The suspects' energy in the start, in units of all other vertices' together. */
  private static final double EMPHASIS = 30;

  private static final float MOST_LIFT = 8;
  private static final float SET_LIFT = 1000;

  /** The error of a cut, in limits, from which its set is a suspect. */
  private static final double SUSPECT_CUT = 0.6;

  /** What is added to the noise at an owned vertex, in units of it. */
  private interface Lift {
    float of(int side, int v);
  }

  private Suspects() {}

  /**
   * By side, the owned vertices that are suspects. Collective.
   *
   * @param error that of {@link Stars#errors}
   */
  static int[][] find(Graph share, float[][] error) {
    float[] least = thresholds(share, error);
    int[][] suspects = new int[SIDES][];
    Arrays.setAll(
        suspects, side -> Indices.where(share.owned(), v -> error[side][v] >= least[side]));
    return suspects;
  }

  /**
   * Noise everywhere, for faults of any other shape, under a peak at each suspect. The peaks have
   * one sign, so that two on a heavy pair do not cancel. Collective.
   */
  static float[] start(Comparison comparison, float[][] error, long seed) {
    Graph share = comparison.exact();
    float peak = (float) Math.sqrt(EMPHASIS * share.partition().total() / count(share));
    float[] least = thresholds(share, error);
    return underNoise(comparison, seed, (side, v) -> error[side][v] >= least[side] ? peak : 0);
  }

  /**
   * A start for the search of remote rows. It lifts a small community as a whole, where noise would
   * mostly cancel. A set whose cut errs by much of the limit is lifted far more, as it may be a
   * community's but for a few vertices.
   */
  static float[] start(
      Comparison comparison, Remoteness remoteness, KeptCuts cuts, double limit, long seed) {
    float[] start =
        underNoise(comparison, seed, (_, v) -> Math.min(MOST_LIFT, remoteness.ratio()[v]));
    for (int side = 0; side < SIDES; side++) {
      if (cuts.errors()[side] > SUSPECT_CUT * limit) {
        for (int v : cuts.beyond(side, SUSPECT_CUT * limit)) {
          start[v * SIDES + side] += SET_LIFT / (float) Math.sqrt(comparison.diagonal()[v]);
        }
      }
    }
    return start;
  }

  private static float[] thresholds(Graph share, float[][] error) {
    return Largest.thresholds(share.team(), error, _ -> 1, count(share), count(share));
  }

  private static int count(Graph share) {
    return Math.clamp(share.partition().total() / VERTICES_FOR_EACH, 1, MOST_A_SIDE);
  }

  /** The noise alone gives every vertex about the same energy. */
  private static float[] underNoise(Comparison comparison, long seed, Lift lift) {
    Graph share = comparison.exact();
    float[] start = new float[share.slots() * SIDES];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            float scale = 1 / (float) Math.sqrt(comparison.diagonal()[v]);
            long bits = Hashing.mix(seed, share.globalId(v));
            for (int side = 0; side < SIDES; side++) {
              // Never near zero, as a small starting value would hide a fault at that vertex.
              float draw = (int) (bits >> Integer.SIZE * side) * 0x1p-32f;
              start[v * SIDES + side] = scale * (lift.of(side, v) + draw + Math.copySign(1, draw));
            }
          }
        });
    return start;
  }
}

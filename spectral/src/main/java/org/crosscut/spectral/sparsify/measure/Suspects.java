package org.crosscut.spectral.sparsify.measure;

import static org.crosscut.spectral.sparsify.measure.ErrorProbe.SIDES;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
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
    float of(int v);
  }

  private Suspects() {}

  /**
   * By side, the owned vertices that are suspects. Among stars that err alike, each rank picks its
   * own. Collective.
   *
   * @param error that of {@link Stars#errors}
   */
  static int[][] find(Graph share, float[][] error) {
    int count = count(share);
    List<int[]> worstHere = Parallel.map(SIDES, side -> worst(error[side], count));
    double[] errorsHere = new double[SIDES * count];
    for (int side = 0; side < SIDES; side++) {
      for (int i = 0; i < worstHere.get(side).length; i++) {
        errorsHere[i * SIDES + side] = error[side][worstHere.get(side)[i]];
      }
    }
    double[] all = Collectives.allGather(share.team(), errorsHere);
    int[][] suspects = new int[SIDES][];
    Arrays.setAll(
        suspects,
        side -> {
          double[] sorted =
              IntStream.range(0, all.length / SIDES)
                  .mapToDouble(i -> all[i * SIDES + side])
                  .sorted()
                  .toArray();
          double least = sorted[sorted.length - count];
          return Arrays.stream(worstHere.get(side)).filter(v -> error[side][v] >= least).toArray();
        });
    return suspects;
  }

  /** Up to so many of the vertices whose errors are the largest, and above zero. */
  private static int[] worst(float[] error, int count) {
    Queue<Integer> worst = new PriorityQueue<>(Comparator.comparingDouble(v -> error[v]));
    float least = 0;
    for (int v = 0; v < error.length; v++) {
      if (error[v] > least) {
        worst.add(v);
        least = worst.size() > count ? error[worst.remove()] : 0;
      }
    }
    return worst.stream().mapToInt(v -> v).toArray();
  }

  /**
   * Noise everywhere, for faults of any other shape, under a peak at each suspect. The peaks have
   * one sign, so that two on a heavy pair do not cancel. Collective.
   */
  static float[] start(Comparison comparison, float[][] error, long seed) {
    Graph share = comparison.exact();
    float peak = (float) Math.sqrt(EMPHASIS * share.partition().total() / count(share));
    int[][] suspects = find(share, error);
    float[] start = underNoise(comparison, seed, _ -> 0);
    for (int side = 0; side < SIDES; side++) {
      liftInPlace(comparison, suspects[side], side, peak, start);
    }
    return start;
  }

  /**
   * A start for the search of remote rows. It lifts a small community as a whole, where noise would
   * mostly cancel. A set whose cut errs by much of the limit is lifted far more, as it may be a
   * community's but for a few vertices.
   */
  static float[] start(
      Comparison comparison, Remoteness remoteness, KeptCuts cuts, double limit, long seed) {
    float[] start = underNoise(comparison, seed, v -> Math.min(MOST_LIFT, remoteness.ratio()[v]));
    for (int side = 0; side < SIDES; side++) {
      if (cuts.errors()[side] > SUSPECT_CUT * limit) {
        liftInPlace(comparison, cuts.beyond(side, SUSPECT_CUT * limit), side, SET_LIFT, start);
      }
    }

    return start;
  }

  private static void liftInPlace(
      Comparison comparison, int[] vertices, int side, float lift, float[] start) {
    for (int v : vertices) {
      start[v * SIDES + side] += lift / (float) Math.sqrt(comparison.diagonal()[v]);
    }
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
              start[v * SIDES + side] = scale * (lift.of(v) + draw + Math.copySign(1, draw));
            }
          }
        });
    return start;
  }
}

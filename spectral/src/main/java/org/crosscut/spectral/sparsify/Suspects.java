package org.crosscut.spectral.sparsify;

import static org.crosscut.spectral.sparsify.ErrorProbe.SIDES;

import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Hashing;
import org.crosscut.graph.Parallel;

/**
 * Picks the vertices around which a sample errs most, as the start of an {@link ErrorProbe}.
 *
 * <p>The extreme eigenvectors of a sparse random matrix are local: each sits on one vertex, or on a
 * heavy pair, and fades within a few hops. So every vertex is judged by its <em>star</em>: the
 * vector that is one there, and at each neighbour has the value that would err most if all else
 * were zero. That takes one pass, where random vectors take twenty to find the same place.
 */
final class Suspects {
  private static final int MOST_A_SIDE = 24;
  private static final int VERTICES_FOR_EACH = 200;
  private static final int RUN_ROWS = 512;

  /** The suspects' energy in the start, in units of all other vertices' together. */
  private static final double EMPHASIS = 30;

  /**
   * A neighbour that is itself nearly at the limit follows no more freely than one this far off.
   */
  private static final float LEAST_STIFFNESS = 0.1f;

  /**
   * Keeps what is left of a rounded degree, once a heavy edge is taken from it, above the noise.
   */
  private static final float ROUNDING_SLACK = 0.01f;

  private final Comparison comparison;
  private final Graph share;
  private final float limit;

  /** By slot: G's diagonal, and then H's less G's. */
  private final float[] diagonals;

  /** By side and owned vertex, the size of its star's error. */
  private final float[][] error;

  /** Collective. */
  Suspects(Comparison comparison, double limit) {
    this.comparison = comparison;
    this.share = comparison.exact();
    this.limit = (float) limit;
    this.diagonals = new float[share.slots() * 2];
    this.error = new float[SIDES][share.owned()];
    for (int v = 0; v < share.owned(); v++) {
      diagonals[2 * v] = comparison.diagonal()[v] * (1 + ROUNDING_SLACK);
      diagonals[2 * v + 1] = comparison.diagonalChange()[v];
    }
    share.roundAndRefresh(diagonals, 2);
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            judge(v);
          }
        });
  }

  /** Edges between two neighbours are taken to end at zero, so this is an estimate. */
  private void judge(int v) {
    int[] target = share.target();
    float[] weight = share.weight();
    float[] kept = comparison.kept();
    float exactLow = comparison.ground()[v];
    float exactHigh = exactLow;
    float errorLow = 0;
    float errorHigh = 0;
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      float far = diagonals[2 * target[e]];
      float farChange = diagonals[2 * target[e] + 1];
      float change = kept[e] - weight[e];
      float least = LEAST_STIFFNESS * limit * far;
      float low = (limit * weight[e] + change) / Magnitudes.max(least, limit * far + farChange);
      float high = (limit * weight[e] - change) / Magnitudes.max(least, limit * far - farChange);
      float rest = far - weight[e];
      float restChange = farChange - change;
      exactLow += weight[e] * ((1 - low) * (1 - low)) + rest * (low * low);
      errorLow += change * ((1 - low) * (1 - low)) + restChange * (low * low);
      exactHigh += weight[e] * ((1 - high) * (1 - high)) + rest * (high * high);
      errorHigh += change * ((1 - high) * (1 - high)) + restChange * (high * high);
    }
    error[0][v] = Magnitudes.max(0, -errorLow / exactLow);
    error[1][v] = Magnitudes.max(0, errorHigh / exactHigh);
  }

  /**
   * How noisy the noisiest part of the share is: the largest mean error of the stars in a run of
   * rows, which are mostly neighbours. A local fault errs to one side, so the milder one counts.
   * Collective.
   */
  double typicalError() {
    List<Double> ofRun = Parallel.mapRanges(share.owned(), RUN_ROWS, this::meanError);
    return Collectives.max(share.team(), ofRun.stream().reduce(0.0, Math::max));
  }

  private double meanError(int from, int to) {
    double low = 0;
    double high = 0;
    for (int v = from; v < to; v++) {
      low += (double) error[0][v] * (share.start()[v + 1] - share.start()[v]);
      high += (double) error[1][v] * (share.start()[v + 1] - share.start()[v]);
    }
    return Math.min(low, high) / Math.max(RUN_ROWS, share.start()[to] - share.start()[from]);
  }

  /**
   * Noise everywhere, for faults of any other shape, under a peak at each suspect. The peaks have
   * one sign, so that two on a heavy pair do not cancel. Collective.
   */
  float[] start(long seed) {
    int vertices = share.partition().total();
    int count = Math.clamp(vertices / VERTICES_FOR_EACH, 1, MOST_A_SIDE);
    float peak = (float) Math.sqrt(EMPHASIS * vertices / count);
    float[] least = Largest.thresholds(share, error, _ -> 1, count);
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
              float noise = draw + Math.copySign(1, draw);
              start[v * SIDES + side] =
                  scale * (error[side][v] >= least[side] ? peak + draw : noise);
            }
          }
        });
    return start;
  }
}

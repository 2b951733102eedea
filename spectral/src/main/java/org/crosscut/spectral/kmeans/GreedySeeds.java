package org.crosscut.spectral.kmeans;

import java.util.Arrays;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.dense.Matrix;

/**
 * Greedy k-means++ (Arthur and Vassilvitskii): each seed is the best of several points, drawn in
 * proportion to weight times squared distance from the seeds so far.
 */
public final class GreedySeeds {
  /** The usual 2 + ln k would cost as much, since one product serves all trials. */
  private static final int TRIALS = Matrix.FAST_WIDTH;

  /** Keeps a point drawable when it coincides with a seed, so that seeds stay distinct points. */
  private static final double LEAST_DISTANCE = 1e-100;

  private static final int ROWS_PER_TASK = 2048;

  private final Team team;
  private final Matrix points;
  private final double[] weight;
  private final double[] squaredLength;

  /** Each point's weight times its squared distance to the nearest seed; 0 for a seed. */
  private final double[] cost;

  private GreedySeeds(Team team, Matrix points, double[] weight) {
    this.team = team;
    this.points = points;
    this.weight = weight;
    squaredLength = new double[points.rows()];
    Arrays.setAll(squaredLength, points::squaredLength);
    double longest = Collectives.max(team, Arrays.stream(squaredLength).max().orElse(0));
    cost = new double[points.rows()];
    Arrays.setAll(cost, row -> weight[row] * Math.max(4 * longest, LEAST_DISTANCE));
  }

  /** For each of k seeds, its row on this rank, or {@link KMeans#ELSEWHERE}. Collective. */
  public static int[] choose(Team team, Matrix points, double[] weight, int k, long seed) {
    GreedySeeds state = new GreedySeeds(team, points, weight);
    int[] seeds = new int[k];
    for (int step = 0; step < k; step++) {
      seeds[step] = state.takeBest(state.draw(Hashing.mix(seed, step)));
    }
    return seeds;
  }

  private int[] draw(long seed) {
    double[] running = cost.clone();
    for (int row = 1; row < running.length; row++) {
      running[row] += running[row - 1];
    }
    double own = running.length == 0 ? 0 : running[running.length - 1];
    double[] ranks = Collectives.allGather(team, new double[] {own});
    for (int rank = 1; rank < ranks.length; rank++) {
      ranks[rank] += ranks[rank - 1];
    }
    int[] trials = new int[TRIALS];
    for (int trial = 0; trial < TRIALS; trial++) {
      boolean isOwn = pick(ranks, Hashing.mix(seed, trial, 0)) == team.rank();
      trials[trial] = isOwn ? pick(running, Hashing.mix(seed, trial, 1)) : KMeans.ELSEWHERE;
    }
    return trials;
  }

  /** An index in proportion to the steps of a running sum; never one whose step is zero. */
  private static int pick(double[] running, long hash) {
    double point = Hashing.unit(hash) * running[running.length - 1];
    int low = 0;
    int high = running.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (running[middle] > point) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Makes a seed of the trial that leaves the lowest total cost, and returns it. */
  private int takeBest(int[] trials) {
    Matrix costs = costsAfter(trials);
    double[] totals =
        Parallel.sums(
            points.rows(),
            ROWS_PER_TASK,
            TRIALS,
            (from, to, into) -> {
              for (int at = from * TRIALS; at < to * TRIALS; at++) {
                into[at % TRIALS] += costs.data()[at];
              }
            });
    totals = Collectives.sum(team, totals);
    int best = 0;
    for (int trial = 1; trial < TRIALS; trial++) {
      best = totals[trial] < totals[best] ? trial : best;
    }
    for (int row = 0; row < cost.length; row++) {
      cost[row] = row == trials[best] ? 0 : costs.get(row, best);
    }
    return trials[best];
  }

  /** Each point's cost if each trial became a seed. */
  private Matrix costsAfter(int[] trials) {
    int width = points.columns();
    double[] own = new double[TRIALS * width];
    for (int trial = 0; trial < TRIALS; trial++) {
      if (trials[trial] != KMeans.ELSEWHERE) {
        System.arraycopy(points.data(), trials[trial] * width, own, trial * width, width);
      }
    }
    Matrix tried = new Matrix(TRIALS, width, Collectives.sum(team, own));
    double[] triedLength = new double[TRIALS];
    Arrays.setAll(triedLength, tried::squaredLength);
    Matrix result = points.times(tried.transposed());
    Parallel.forRange(
        points.rows(),
        ROWS_PER_TASK,
        (from, to) -> {
          for (int row = from; row < to; row++) {
            for (int trial = 0; trial < TRIALS; trial++) {
              double distance =
                  squaredLength[row] + triedLength[trial] - 2 * result.get(row, trial);
              double after = weight[row] * Math.max(distance, LEAST_DISTANCE);
              result.set(row, trial, Math.min(cost[row], after));
            }
          }
        });
    return result;
  }
}

package org.crosscut.spectral.kmeans;

import static org.crosscut.spectral.kmeans.KMeans.ELSEWHERE;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.dense.Matrix;

/**
 * Seeds by column-pivoted QR: Damle, Minden and Ying, "Simple, direct and efficient multi-way
 * spectral clustering". Rows of one cluster are nearly parallel, so each cluster gets one seed
 * however small it is. Nothing is random.
 */
public final class PivotSeeds {
  private static final int ROWS_PER_TASK = 2048;

  private PivotSeeds() {}

  /**
   * Picks as many rows as {@code basis} has columns, each the furthest from the span of those
   * before it. Collective.
   *
   * @param basis this rank's rows of a matrix with orthonormal columns
   * @return for each seed, its row on this rank, or {@link KMeans#ELSEWHERE}
   */
  public static int[] choose(Team team, Matrix basis) {
    int k = basis.columns();
    double[] remaining = new double[basis.rows()];
    Arrays.setAll(remaining, basis::squaredLength);
    Matrix directions = new Matrix(k, k);
    int[] seeds = new int[k];
    for (int step = 0; step < k; step++) {
      seeds[step] = largest(team, remaining);
      double[] pivot = new double[k];
      if (seeds[step] != ELSEWHERE) {
        pivot = basis.row(seeds[step]);
        remaining[seeds[step]] = Double.NEGATIVE_INFINITY;
      }
      double[] direction = orthonormalize(Collectives.sum(team, pivot), directions, step);
      System.arraycopy(direction, 0, directions.data(), step * k, k);
      Parallel.forRange(
          basis.rows(),
          ROWS_PER_TASK,
          (from, to) -> {
            for (int row = from; row < to; row++) {
              double along = basis.dot(row, direction);
              remaining[row] -= along * along;
            }
          });
    }
    return seeds;
  }

  /** The index of the team's largest value if this rank has it; ties go to the lowest rank. */
  private static int largest(Team team, double[] values) {
    int best = ELSEWHERE;
    for (int row = 0; row < values.length; row++) {
      if (best == ELSEWHERE || values[row] > values[best]) {
        best = row;
      }
    }
    double[] offers = new double[team.size()];
    offers[team.rank()] = best == ELSEWHERE ? -1 : Math.max(-1, values[best]);
    offers = Collectives.sum(team, offers);
    int winner = 0;
    for (int rank = 1; rank < offers.length; rank++) {
      if (offers[rank] > offers[winner]) {
        winner = rank;
      }
    }
    return winner == team.rank() ? best : ELSEWHERE;
  }

  /** One pass of Gram-Schmidt is enough: a pivot keeps at least 1/n of its squared length. */
  private static double[] orthonormalize(double[] vector, Matrix directions, int count) {
    for (int earlier = 0; earlier < count; earlier++) {
      double along = directions.dot(earlier, vector);
      for (int column = 0; column < vector.length; column++) {
        vector[column] -= along * directions.get(earlier, column);
      }
    }
    return new Matrix(1, vector.length, vector).unitRows().data();
  }
}

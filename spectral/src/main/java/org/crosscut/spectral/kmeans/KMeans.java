package org.crosscut.spectral.kmeans;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.dense.Matrix;

/** Lloyd's iteration for weighted points. Every cluster ends with at least one. */
public final class KMeans {
  /** Marks a seed that is a row of another rank. */
  public static final int ELSEWHERE = -1;

  private static final int MAX_STEPS = 100;
  private static final int ROWS_PER_TASK = 128;

  private final Team team;
  private final Matrix points;
  private final double[] weight;
  private final int[] seeds;
  private final int k;

  private KMeans(Team team, Matrix points, double[] weight, int[] seeds) {
    this.team = team;
    this.points = points;
    this.weight = weight;
    this.seeds = seeds;
    this.k = seeds.length;
  }

  /**
   * The cluster of each of this rank's points. Collective.
   *
   * @param weight positive, for each point
   * @param seeds one distinct point for each cluster: its row on this rank, or {@link #ELSEWHERE}
   */
  public static int[] cluster(Team team, Matrix points, double[] weight, int[] seeds) {
    KMeans means = new KMeans(team, points, weight, seeds);
    int[] label = new int[points.rows()];
    Arrays.fill(label, -1);
    for (int cluster = 0; cluster < seeds.length; cluster++) {
      means.pinSeed(cluster, label);
    }
    for (int step = 0; step < MAX_STEPS; step++) {
      int[] next = means.nearest(means.centres(label));
      means.fillEmptyClusters(next);
      if (Collectives.sum(team, Arrays.equals(label, next) ? 0L : 1L) == 0) {
        break;
      }
      label = next;
    }
    return label;
  }

  /** The weighted mean of each cluster, one a row. Points labelled -1 are left out. */
  private Matrix centres(int[] label) {
    int width = points.columns();
    double[] sums =
        Parallel.sums(
            points.rows(),
            Math.max(16 * k, Math.ceilDiv(points.rows(), 32)),
            k * width + k,
            (from, to, into) -> {
              for (int row = from; row < to; row++) {
                if (label[row] >= 0) {
                  for (int column = 0; column < width; column++) {
                    into[label[row] * width + column] += weight[row] * points.get(row, column);
                  }
                  into[k * width + label[row]] += weight[row];
                }
              }
            });
    double[] totals = Collectives.sum(team, sums);
    double[] inverseMass = new double[k];
    Arrays.setAll(inverseMass, cluster -> 1 / totals[k * width + cluster]);
    return new Matrix(k, width, Arrays.copyOf(totals, k * width)).scaledRows(inverseMass);
  }

  /** The nearest centre c to a point x is the one with the greatest x.c - |c|^2 / 2. */
  private int[] nearest(Matrix centres) {
    int width = points.columns();
    Matrix columns = new Matrix(width, Math.ceilDiv(k, Matrix.FAST_WIDTH) * Matrix.FAST_WIDTH);
    centres.transposed().copyColumns(0, columns, 0, k);
    double[] offset = new double[k];
    Arrays.setAll(offset, cluster -> centres.squaredLength(cluster) / 2);
    int[] label = new int[points.rows()];
    Parallel.forRange(
        points.rows(),
        ROWS_PER_TASK,
        (from, to) -> {
          Matrix products = points.rowRange(from, to).times(columns);
          for (int row = from; row < to; row++) {
            double best = Double.NEGATIVE_INFINITY;
            for (int cluster = 0; cluster < k; cluster++) {
              double closeness = products.get(row - from, cluster) - offset[cluster];
              if (closeness > best) {
                best = closeness;
                label[row] = cluster;
              }
            }
          }
        });
    return label;
  }

  /**
   * An empty cluster takes back its seed. That may empty another, but seeds are distinct, so no
   * cluster needs it twice.
   */
  private void fillEmptyClusters(int[] label) {
    boolean anyEmpty = true;
    while (anyEmpty) {
      long[] sizes = new long[k];
      for (int cluster : label) {
        sizes[cluster]++;
      }
      sizes = Collectives.sum(team, sizes);
      anyEmpty = false;
      for (int cluster = 0; cluster < k; cluster++) {
        if (sizes[cluster] == 0) {
          pinSeed(cluster, label);
          anyEmpty = true;
        }
      }
    }
  }

  private void pinSeed(int cluster, int[] label) {
    if (seeds[cluster] != ELSEWHERE) {
      label[seeds[cluster]] = cluster;
    }
  }
}

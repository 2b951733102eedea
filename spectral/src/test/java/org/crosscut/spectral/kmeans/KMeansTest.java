package org.crosscut.spectral.kmeans;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import org.crosscut.bsp.Team;
import org.crosscut.spectral.dense.Matrix;
import org.junit.jupiter.api.Test;

class KMeansTest {
  @Test
  void identicalPointsStillFillEveryCluster() {
    Matrix points = new Matrix(4, 1, new double[] {1, 1, 1, 1});
    int[] label = KMeans.cluster(Team.SOLO, points, new double[] {1, 1, 1, 1}, new int[] {3, 0, 1});
    assertEquals(3, Arrays.stream(label).distinct().count());
  }

  @Test
  void weightPullsACentre() {
    Matrix points = new Matrix(4, 1, new double[] {0, 4.5, 6, 10});
    int[] seeds = {0, 3};
    assertArrayEquals(
        new int[] {0, 0, 1, 1},
        KMeans.cluster(Team.SOLO, points, new double[] {1, 1, 1, 1}, seeds));
    assertArrayEquals(
        new int[] {0, 1, 1, 1},
        KMeans.cluster(Team.SOLO, points, new double[] {99, 1, 1, 1}, seeds));
  }

  @Test
  void pivotingSeedsATinyClusterBesideALargeOne() {
    Matrix basis = new Matrix(101, 2);
    for (int row = 0; row < 100; row++) {
      basis.set(row, 0, 0.1);
    }
    basis.set(100, 1, 1);
    assertArrayEquals(new int[] {100, 0}, PivotSeeds.choose(Team.SOLO, basis));
  }
}

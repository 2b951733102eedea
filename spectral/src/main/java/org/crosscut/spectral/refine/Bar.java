package org.crosscut.spectral.refine;

import java.util.Arrays;
import java.util.List;

/**
 * The best that some partitions reach, each in its own way: the lowest conductance at each rank,
 * and the highest grain. A partition that keeps the Quality promise against this keeps it against
 * them all.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Bar(double[] ranks, double grain) {
  // The promise's allowances, beside its factor of two.
  private static final double SLACK = 0.01;
  private static final int RANKS_A_SHIFT = 50;

  /** The promise allows a tenth, but of a regularized run's grain, which is seldom the highest. */
  private static final double LOST_GRAIN = 0.125;

  public static Bar of(List<Standing> partitions) {
    double[] lowest = partitions.getFirst().ranks();
    for (Standing partition : partitions) {
      double[] ranks = partition.ranks();
      Arrays.setAll(lowest, rank -> Math.min(lowest[rank], ranks[rank]));
    }
    return new Bar(lowest, partitions.stream().mapToDouble(Standing::grain).max().orElseThrow());
  }

  /** The largest share of an allowance that a partition uses. At 1 it has none left. */
  public double strain(Standing partition) {
    double[] own = partition.ranks();
    int shift = Math.ceilDiv(own.length, RANKS_A_SHIFT);
    double most = grain > 0 ? (1 - partition.grain() / grain) / LOST_GRAIN : 0;
    for (int rank = 0; rank < own.length; rank++) {
      double lowest = ranks[Math.min(rank + shift, own.length - 1)];
      most = Math.max(most, (own[rank] - lowest) / (lowest + SLACK));
    }
    return most;
  }
}

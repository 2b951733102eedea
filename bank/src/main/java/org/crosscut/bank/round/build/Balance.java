package org.crosscut.bank.round.build;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;

/**
 * Deals the vertices to ranks so that each needs about the same {@link ShareMemory}, halo included.
 * A pair that leaves its block is taken to leave its rank.
 *
 * @param bytes by rank, what its vertices are expected to need
 */
record Balance(Partition partition, long[] bytes) {
  private static final int BINS_A_RANK = 256;
  private static final int GRAIN = 1 << 18;

  /** One pair in so many is sampled, by its ends, so that their order does not matter. */
  private static final int LEAST_STEP = 8;

  private static final int MOST_STEP = 64;

  /** The step grows so that a rank still has samples worth so many vertices. */
  private static final int SAMPLED_VERTICES = 1 << 13;

  /** Of the entries that lead to other ranks, those that are the first to name their vertex. */
  private static final double NEW_TO_HALO = 0.7;

  /** Collective. */
  static Balance of(Team team, Runs runs, Payments payments) {
    int vertices = runs.vertices();
    if (team.size() == 1) {
      long bytes = ShareMemory.peakBytes(vertices, 0, 2.0 * payments.payee().length);
      return new Balance(Partition.even(vertices, 1), new long[] {bytes});
    }
    int binWidth = vertices / (BINS_A_RANK * team.size()) + 1;
    int bins = Math.ceilDiv(vertices, binWidth);
    int step =
        Integer.highestOneBit(
            Math.clamp(vertices / team.size() / SAMPLED_VERTICES, LEAST_STEP, MOST_STEP));
    long[] ends = Collectives.sum(team, sampledEnds(runs, payments, step, binWidth, bins));
    long[] ofBin = new long[bins];
    for (int bin = 0; bin < bins; bin++) {
      double leaving = step * (double) ends[2 * bin + 1];
      ofBin[bin] =
          ShareMemory.bytes(
              Math.min(binWidth, vertices - bin * binWidth),
              NEW_TO_HALO * leaving,
              step * (double) ends[2 * bin] + leaving);
    }
    return cut(ofBin, binWidth, vertices, team.size());
  }

  /** For each bin, the ends of pairs that stay in their block, and then of those that leave. */
  private static long[] sampledEnds(
      Runs runs, Payments payments, int step, int binWidth, int bins) {
    IntUnaryOperator blockOf = runs.blockFinder();
    Parallel.RangeSums count =
        (from, to, into) -> {
          for (int row = from; row < to; row++) {
            int payer = payments.payer()[row];
            for (int e = payments.start()[row]; e < payments.start()[row + 1]; e++) {
              int payee = payments.payee()[e];
              if (((payer + payee) & (step - 1)) == 0) {
                int block = blockOf.applyAsInt(payer);
                int leaves = block == 0 || block != blockOf.applyAsInt(payee) ? 1 : 0;
                into[2 * (payer / binWidth) + leaves]++;
                into[2 * (payee / binWidth) + leaves]++;
              }
            }
          }
        };
    double[] ends = Parallel.sums(payments.payer().length, GRAIN, 2 * bins, count);
    return Arrays.stream(ends).mapToLong(Math::round).toArray();
  }

  /** Each rank takes its part of what is left, so one vast row does not starve those after it. */
  private static Balance cut(long[] ofBin, int binWidth, int vertices, int ranks) {
    int[] starts = new int[ranks + 1];
    long[] bytes = new long[ranks];
    long left = Arrays.stream(ofBin).sum();
    for (int rank = 0, bin = 0; rank < ranks; rank++) {
      long part = Math.ceilDiv(left, ranks - rank);
      while (bin < ofBin.length && (bytes[rank] == 0 || bytes[rank] + ofBin[bin] / 2 <= part)) {
        bytes[rank] += ofBin[bin++];
      }
      left -= bytes[rank];
      starts[rank + 1] = (int) Math.min(vertices, (long) bin * binWidth);
    }
    return new Balance(new Partition(starts), bytes);
  }
}

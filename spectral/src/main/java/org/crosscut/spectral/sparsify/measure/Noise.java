package org.crosscut.spectral.sparsify.measure;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Prefetch;
import org.crosscut.spectral.sparsify.rows.Sweep;

/**
 * How much the {@link Stars} around each vertex err, on average. Stars that each pass can fail
 * together, but only if they are neighbours. A local fault errs to one side, so the milder one
 * counts.
 */
final class Noise {
  private static final int RUN_ROWS = 512;

  /**
   * One run in this many is passed over, or chance alone would raise the largest mean with the size
   * of the share. So few rows are among the noisiest, which are searched by themselves.
   */
  private static final int RUNS_AN_OUTLIER = 2048;

  /** A star's error is kept in a byte, which reaches to twice the limit. */
  private static final int STEPS_A_LIMIT = 128;

  private static final int MOST_STEPS = 0xff;

  /** A mean over a few stars says little, so each row counts this many more that do not err. */
  private static final int QUIET_STARS = 4;

  private final Graph share;
  private final float step;

  private final float[] around;
  private final double typical;

  /** {@code error} is that of {@link Stars#errors}. Collective. */
  Noise(Graph share, float[][] error, double limit) {
    this.share = share;
    this.step = (float) (limit / STEPS_A_LIMIT);
    // By slot, the upward error above the downward one.
    int[] stars = new int[share.slots()];
    this.around = new float[share.owned()];
    Sweep.rows(
        share,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            stars[v] = steps(error[1][v]) << Byte.SIZE | steps(error[0][v]);
          }
        });
    share.refresh(stars);
    List<Double> ofRun =
        Parallel.mapRanges(share.owned(), RUN_ROWS, (from, to) -> averageRun(stars, from, to));
    int outliers = share.partition().total() / RUN_ROWS / RUNS_AN_OUTLIER;
    double[] highest = highest(ofRun.stream().mapToDouble(mean -> mean), 1 + outliers);
    highest = highest(Arrays.stream(Collectives.gather(share.team(), highest)), 1 + outliers);
    this.typical = Collectives.max(share.team(), Arrays.stream(highest).min().orElse(0));
  }

  private static double[] highest(DoubleStream values, int count) {
    double[] sorted = values.sorted().toArray();
    return Arrays.copyOfRange(sorted, Math.max(0, sorted.length - count), sorted.length);
  }

  /** By owned vertex. */
  float[] around() {
    return around;
  }

  /**
   * The largest mean around a run of rows, which mostly belong to one community, but for outliers.
   */
  double typical() {
    return typical;
  }

  private int steps(float error) {
    return Math.min(MOST_STEPS, (int) (error / step + 0.5f));
  }

  private double averageRun(int[] stars, int from, int to) {
    long[] sums = new long[ErrorProbe.SIDES];
    for (int v = from; v < to; ) {
      for (int end = Prefetch.neighbours(share, v, to, stars); v < end; v++) {
        averageRow(stars, v, sums);
      }
    }
    int entries = Math.max(RUN_ROWS, share.start()[to] - share.start()[from]);
    return (double) step * Math.min(sums[0], sums[1]) / entries;
  }

  private void averageRow(int[] stars, int v, long[] sums) {
    int[] target = share.target();
    long low = 0;
    long high = 0;
    Hoist.arrays(stars, target);
    for (int e = share.start()[v], end = share.start()[v + 1]; e < end; e++) {
      int star = stars[target[e]];
      low += star & MOST_STEPS;
      high += star >>> Byte.SIZE;
    }
    sums[0] += low;
    sums[1] += high;
    around[v] =
        step * Math.min(low, high) / (share.start()[v + 1] - share.start()[v] + QUIET_STARS);
  }
}

package org.crosscut.spectral.refine;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What the hub asks of any partition that it publishes, be it tonight's or last night's. It cannot
 * know which of several good drafts the centralized run takes, so it stays near all of them.
 *
 * @param lowest for each rank, the lowest conductance that a good draft has there
 */
@SuppressWarnings("ArrayRecordComponent")
public record Bar(double leastGrain, double[] lowest) {
  /** For a solution that had no rivals. */
  public static final Bar NONE = new Bar(0, new double[0]);

  /** Half of the promise's slack, and its shift of the ranks. */
  private static final double SLACK = 0.005;

  private static final int RANKS_A_SHIFT = 50;

  public static Bar of(double leastGrain, List<Standing> good) {
    double[] lowest = good.getFirst().ranks();
    for (Standing other : good) {
      double[] ranks = other.ranks();
      for (int i = 0; i < lowest.length; i++) {
        lowest[i] = Math.min(lowest[i], ranks[i]);
      }
    }
    return new Bar(leastGrain, lowest);
  }

  /** By what factor its worst rank passes what is allowed, and 1 if none does. */
  public double excess(Standing standing) {
    double[] ranks = standing.ranks();
    int k = lowest.length;
    int shift = Math.ceilDiv(k, RANKS_A_SHIFT);
    return IntStream.range(0, k)
        .mapToDouble(
            i -> ranks[i] / (TUNING.overLowest() * lowest[Math.min(k - 1, i + shift)] + SLACK))
        .reduce(1, Math::max);
  }

  /** Whether a partition is over this bar, or else as near to it as one that was published. */
  public boolean admits(Standing other, Standing published) {
    return other.grain() >= Math.min(leastGrain, published.grain())
        && excess(other) <= excess(published);
  }
}

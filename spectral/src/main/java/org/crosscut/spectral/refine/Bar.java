package org.crosscut.spectral.refine;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What the hub asks of any partition that it publishes, be it tonight's or last night's: the
 * Quality promise, with a margin, as far as a sample can show it.
 *
 * @param central the ranks of each draft that the centralized run may take
 * @param independent those of the promise's other runs
 */
public record Bar(double leastGrain, List<double[]> central, List<double[]> independent) {
  /** For a solution that had no rivals. */
  public static final Bar NONE = new Bar(0, List.of(), List.of());

  private static final double PROMISED_FACTOR = 2;

  /** Half of the promise's slack, and its shift of the ranks. */
  private static final double SLACK = 0.005;

  private static final int RANKS_A_SHIFT = 50;

  /** Where not all can be had, the grain and the centralized run come first, by this power. */
  private static final double PRIORITY = 30;

  public static Bar of(double leastGrain, List<Standing> central, List<Standing> independent) {
    return new Bar(
        leastGrain,
        central.stream().map(Standing::ranks).toList(),
        independent.stream().map(Standing::ranks).toList());
  }

  /** The least factor within which each rank is of the other partition's. */
  private static double ratio(double[] ranks, double[] other) {
    int k = ranks.length;
    int shift = Math.ceilDiv(k, RANKS_A_SHIFT);
    double slack = SLACK / TUNING.overLowest();
    return IntStream.range(0, k)
        .mapToDouble(i -> ranks[i] / (other[Math.min(k - 1, i + shift)] + slack))
        .reduce(0, Math::max);
  }

  /** How badly it misses the bar, and 1 if it does not. */
  public double excess(Standing standing) {
    double coarseness = standing.grain() < leastGrain ? leastGrain / standing.grain() : 1;
    double first = Math.max(coarseness, overCentral(standing) / TUNING.overLowest());
    return Math.max(
        StrictMath.pow(first, PRIORITY), over(standing, independent) / TUNING.overLowest());
  }

  /** Its worst rank's factor over any draft that the centralized run may take. */
  public double overCentral(Standing standing) {
    return over(standing, central);
  }

  /** Whether a partition is over the promised factor of another run's, with no margin. */
  public static boolean breaks(Standing standing, Standing run) {
    return ratio(standing.ranks(), run.ranks()) > PROMISED_FACTOR;
  }

  private static double over(Standing standing, List<double[]> others) {
    double[] ranks = standing.ranks();
    return others.stream().mapToDouble(other -> ratio(ranks, other)).reduce(0, Math::max);
  }

  /** Whether a partition is over this bar, or else as near to it as one that was published. */
  public boolean admits(Standing other, Standing published) {
    return other.grain() >= Math.min(leastGrain, published.grain())
        && excess(other) <= excess(published);
  }
}

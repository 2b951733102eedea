package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.spectral.tuning.Tuning;

/**
 * How many spare labels go to pieces of the largest communities, and of how many.
 *
 * <p>The plan is the least that comes near the best <em>grain</em>: the bits that a label tells of
 * an account, times the share of its money that stays in its cluster. That is predicted from sizes
 * and heavy edges, since pieces come out unlike in each search. It takes no labels unless a
 * community holds about a third of the accounts, k is many times their number, or few edges hold
 * the money.
 */
record PiecePlan(int communities, int labels) {
  /** Up to so many communities, each number is tried. The steps then grow with it. */
  private static final int EVERY_CUT = 32;

  /**
   * @param size descending
   * @param topShare the mean over accounts of the share of their money that their heaviest edge has
   */
  static PiecePlan of(long[] size, double topShare, int spare, Tuning tuning) {
    double stays = tuning.pieceRetention() + tuning.pieceRetentionByTop() * topShare;
    double enough = (1 - tuning.grainSlack()) * best(size, spare, stays).grain(size, stays);
    int tooFew = -1;
    int labels = spare;
    while (labels - tooFew > 1) {
      int middle = (tooFew + labels) / 2;
      if (best(size, middle, stays).grain(size, stays) >= enough) {
        labels = middle;
      } else {
        tooFew = middle;
      }
    }
    return best(size, labels, stays);
  }

  private static PiecePlan best(long[] size, int labels, double stays) {
    int most = Math.min(labels, size.length);
    int[] cuts =
        IntStream.concat(
                IntStream.iterate(0, cut -> cut < most, cut -> cut + 1 + cut / EVERY_CUT),
                IntStream.of(most))
            .toArray();
    double[] grain = new double[cuts.length];
    Arrays.parallelSetAll(grain, i -> new PiecePlan(cuts[i], labels).grain(size, stays));
    return IntStream.range(0, grain.length)
        .boxed()
        .max(Comparator.comparingDouble(i -> grain[i]))
        .map(i -> new PiecePlan(cuts[i], labels))
        .orElseThrow();
  }

  /** {@code stays} is the share of a community's inner weight that each of many pieces keeps. */
  private double grain(long[] size, double stays) {
    double all = Arrays.stream(size).sum();
    double cut = Arrays.stream(size, 0, communities).sum();
    double grain = 0;
    for (int place = 0; place < size.length; place++) {
      double pieces = place < communities ? 1 + labels * (size[place] / cut) : 1;
      grain +=
          size[place] * (stays + (1 - stays) / pieces) * StrictMath.log(all * pieces / size[place]);
    }
    return grain;
  }
}

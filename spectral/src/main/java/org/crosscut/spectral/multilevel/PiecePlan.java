package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * How many spare labels go to pieces of the largest communities, and of how many.
 *
 * <p>The plan is the least that comes near the best <em>grain</em>: the bits that a label tells of
 * an account, times the share of its money that stays in its cluster. That is predicted from sizes
 * alone, since pieces look better in a sample of the edges than they are. It takes no labels unless
 * a community holds about a third of the accounts, or k is many times their number.
 */
record PiecePlan(int communities, int labels) {
  /** Sampling makes a few more trees, so their share counts in steps of one over this. */
  private static final double TREE_STEPS = 4;

  /** The sizes descend. Accounts in trees stay with their money in any piece. */
  static PiecePlan of(long[] size, long inTrees, int spare) {
    double trees = Math.rint(TREE_STEPS * inTrees / Arrays.stream(size).sum()) / TREE_STEPS;
    double stays = trees + (1 - trees) * TUNING.pieceRetention();
    double enough = (1 - TUNING.grainSlack()) * best(size, spare, stays).grain(size, stays);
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
    double[] grain = new double[Math.min(labels, size.length) + 1];
    Arrays.parallelSetAll(grain, cut -> new PiecePlan(cut, labels).grain(size, stays));
    return IntStream.range(0, grain.length)
        .boxed()
        .max(Comparator.comparingDouble(cut -> grain[cut]))
        .map(cut -> new PiecePlan(cut, labels))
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

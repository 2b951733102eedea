package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Straightens the borders between communities, which aggregates leave ragged.
 *
 * <p>Vertices take the label with most votes around them, and ties fall at random. On a lattice
 * nearly every move is a tie, and only many of them together shorten a border, as heat does in a
 * magnet. Elsewhere the first few sweeps do all that there is to do.
 */
final class Smoothing {
  private static final int SWEEPS_A_STEP = 4;

  /** So many steps in a row may gain too little. */
  private static final int PATIENCE = 16;

  /**
   * If a turn moves a smaller share of the border, there are few ties and nothing to wait for. The
   * border is taken as the vertices times the mean conductance.
   */
  private static final double RESTLESS_SHARE = 0.02;

  /** Nor is there once the conductances have risen by this factor. */
  private static final double MOST_RISE = 1.05;

  private Smoothing() {}

  /**
   * The labels with the lowest sum of conductances that the sweeps reach. Collective.
   *
   * @param label by slot, below {@code count}, or {@link Regions#OUT} to take no part; overwritten
   */
  static int[] of(Graph votes, int[] label, int count, long seed) {
    ClusterTotals first = ClusterTotals.measure(votes, label, count);
    int[] best = label.clone();
    double lowest = conductances(first, first);
    for (int turn = 0, idle = 0; turn < 2 * TUNING.mostSmoothingSweeps() && idle < PATIENCE; ) {
      long moved = 0;
      for (int sweep = 0; sweep < SWEEPS_A_STEP; sweep++) {
        Ballot ballot = new Ballot(votes, label, 0, count);
        for (int half = 0; half < Ballot.TURNS_A_SWEEP; half++) {
          moved = ballot.poll(seed, turn++, true)[count];
          ballot.apply();
        }
      }
      double sum = conductances(ClusterTotals.measure(votes, label, count), first);
      double border = votes.partition().total() * sum / count;
      boolean hopeful = moved > RESTLESS_SHARE * border && sum < MOST_RISE * lowest;
      boolean gained = sum < (1 - TUNING.leastSmoothingGain()) * lowest;
      idle = gained ? 0 : idle + (hopeful ? 1 : PATIENCE);
      if (sum < lowest) {
        lowest = sum;
        System.arraycopy(label, 0, best, 0, best.length);
      }
    }
    return best;
  }

  /** Infinite once a community has lost half of its accounts. */
  private static double conductances(ClusterTotals now, ClusterTotals first) {
    return IntStream.range(0, now.k())
        .filter(c -> first.volume(c) > 0)
        .mapToDouble(c ->
            2 * now.accounts(c) > first.accounts(c)
                ? now.cut(c) / now.volume(c)
                : Double.POSITIVE_INFINITY)
        .sum();
  }
}

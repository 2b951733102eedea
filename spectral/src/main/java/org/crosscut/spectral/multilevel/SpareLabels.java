package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.tuning.Effort;
import org.crosscut.spectral.tuning.Tuning;

/**
 * Makes exactly k clusters of fewer communities. All methods are collective.
 *
 * <p>Any further cut is arbitrary, and a round must make the same kind as the centralized run. So
 * the choice rests on what sampling leaves alone: sizes, degrees and heavy edges. It never rests on
 * how good some pieces came out, which varies from search to search. The {@link PiecePlan} cuts
 * communities that are so large that they say little about an account. All other labels go to
 * {@link TightPairs}, or to pieces too if no pair is tight.
 */
record SpareLabels(Graph graph, Survey survey, Drafts drafts, int k, Tuning tuning) {
  /** A shop and its customers count as four effective accounts, and a piece needs a margin. */
  private static final double EFFECTIVE_IN_PIECE = 4.4;

  /** The labels are by slot. Those below {@code inUse} are in use, and all k will be. */
  void fillInPlace(int[] label, int inUse, long seed) {
    int spare = k - inUse;
    if (spare == 0) {
      return;
    }
    ClusterTotals totals = ClusterTotals.estimate(graph, label, k);
    TightPairs pairs = pairs(label, totals);
    int[] largestFirst =
        IntStream.range(0, inUse)
            .boxed()
            .sorted(Comparator.comparingDouble(c -> -totals.accounts(c)))
            .mapToInt(c -> c)
            .toArray();
    long[] size = Arrays.stream(largestFirst).mapToLong(c -> (long) totals.accounts(c)).toArray();
    double topShares =
        Arrays.stream(drafts.sizes(label, v -> survey.top(v) / survey.degree(v))).sum();
    PiecePlan plan = PiecePlan.of(size, topShares / totals.allAccounts(), spare, tuning);
    int[] cut = Arrays.copyOf(largestFirst, plan.communities());
    int labels = plan.labels();
    if (pairs.worstConductance(spare) > loosest(totals)) {
      cut = inPlaceOfPairs(label, totals, largestFirst, plan.communities());
      labels = spare;
    }
    if (cut.length == 0) {
      pairs.labelInPlace(label, k, unused(totals));
      return;
    }
    cutInPlace(label, inUse, cut, labels, seed);
    ClusterTotals after = ClusterTotals.estimate(graph, label, k);
    pairs(label, after).labelInPlace(label, k, unused(after));
  }

  /** The conductance beyond which a pair is far worse than the halves that other methods cut. */
  private double loosest(ClusterTotals totals) {
    double cut = IntStream.range(0, k).mapToDouble(totals::cut).sum();
    double kept = 1 - cut / IntStream.range(0, k).mapToDouble(totals::volume).sum();
    double ofHalf = 1 - kept * (1 + drafts.votes().noiseRetention()) / 2;
    return Math.min(tuning.loosePair(), tuning.pairOverHalf() * ofHalf);
  }

  /**
   * The communities to cut where no pair is tight, as with equal amounts: the planned ones, and as
   * few more as can hold the pieces. If one will do, the smallest that does loses least.
   */
  private int[] inPlaceOfPairs(int[] label, ClusterTotals totals, int[] largestFirst, int planned) {
    int spare = k - largestFirst.length;
    // So few labels cost no grain, and halves are the tightest pieces. The largest may be two.
    if (spare <= Effort.DEFAULT.doubtfulShare() * k) {
      return Arrays.copyOf(largestFirst, spare);
    }
    // A community whose money goes through a few accounts has no more pieces than those.
    double[] squares = drafts.sizes(label, v -> (double) survey.degree(v) * survey.degree(v));
    double[] room = new double[largestFirst.length];
    Arrays.setAll(
        room,
        place -> {
          int c = largestFirst[place];
          double effective = totals.volume(c) * totals.volume(c) / squares[c];
          return Math.min(
              totals.accounts(c) / tuning.fewestAccounts(), effective / EFFECTIVE_IN_PIECE);
        });
    int count = 0;
    for (double more = 0; count < room.length && (count < planned || more < spare); count++) {
      more += Math.max(0, room[count] - 1);
    }
    for (int place = room.length - 1; planned == 0 && count == 1 && place > 0; place--) {
      if (room[place] >= 2 * (spare + 1)
          && totals.accounts(largestFirst[place]) * k >= totals.allAccounts()) {
        return new int[] {largestFirst[place]};
      }
    }
    return Arrays.copyOf(largestFirst, count);
  }

  private void cutInPlace(int[] label, int inUse, int[] cut, int labels, long seed) {
    boolean[] chosen = new boolean[inUse];
    Arrays.stream(cut).forEach(c -> chosen[c] = true);
    int[] free = Indices.where(chosen.length + labels, c -> c >= chosen.length || chosen[c]);
    int[] community = Arrays.copyOf(label, graph.owned());
    int[] piece = drafts.pieces(community, label, chosen, free.length, seed).community();
    Vertices.setAll(label, piece.length, v -> piece[v] < 0 ? community[v] : free[piece[v]]);
    graph.refresh(label);
  }

  private TightPairs pairs(int[] label, ClusterTotals totals) {
    return TightPairs.inCore(
        graph, survey, drafts.core(), label, totals, tuning.pairFloor(), unused(totals).length);
  }

  private int[] unused(ClusterTotals totals) {
    return Indices.where(k, c -> totals.accounts(c) == 0);
  }
}

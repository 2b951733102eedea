package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Makes exactly k clusters of fewer communities. All methods are collective.
 *
 * <p>Any further cut is arbitrary, and a round must make the same kind as the centralized run. So
 * the choice rests on what sampling leaves alone: sizes, trees, and edges that are heavy for both
 * ends. The {@link PiecePlan} cuts communities that are so large that they say little about an
 * account. All other labels go to {@link TightPairs}.
 */
@SuppressWarnings("ArrayRecordComponent")
record SpareLabels(Graph graph, float[] degree, Core core, Drafts drafts, int k) {
  /**
   * Labels by slot, trees included, with all k in use.
   *
   * @param avoidsPairs all spare labels then go to pieces of as few communities as can hold them
   */
  int[] filled(Draft draft, boolean avoidsPairs, long seed) {
    int[] label = core.trees().inherit(draft.community());
    int spare = k - draft.communities();
    if (spare == 0) {
      return label;
    }
    ClusterTotals totals = ClusterTotals.measure(graph, label, k);
    long[] size =
        IntStream.range(0, draft.communities()).mapToLong(c -> (long) totals.accounts(c)).toArray();
    TightPairs pairs = pairs(label, totals);
    long inTrees = Vertices.sum(graph, v -> label[v] >= 0 && draft.community()[v] < 0 ? 1 : 0);
    int[] largestFirst =
        IntStream.range(0, size.length)
            .boxed()
            .sorted(Comparator.comparingLong(c -> -size[c]))
            .mapToInt(c -> c)
            .toArray();
    PiecePlan plan =
        PiecePlan.of(Arrays.stream(largestFirst).mapToLong(c -> size[c]).toArray(), inTrees, spare);
    int[] cut = Arrays.copyOf(largestFirst, plan.communities());
    int labels = plan.labels();
    if (avoidsPairs) {
      cut = fewestThatHold(size, largestFirst, spare);
      labels = spare;
    } else if (pairs.worstConductance(spare) > TUNING.loosePair()) {
      cut = inPlaceOfPairs(draft, size, largestFirst, cut);
      labels = spare;
    }
    int[] filled = label;
    ClusterTotals inUse = totals;
    if (cut.length > 0) {
      filled = withPieces(draft, cut, labels, seed);
      inUse = ClusterTotals.measure(graph, filled, k);
      pairs = pairs(filled, inUse);
    }
    pairs.labelInPlace(filled, k, unused(inUse));
    return filled;
  }

  /**
   * The communities to cut where no pair is tight, as with equal amounts. Parts of a map then cut
   * far less. So do pieces of any one community, and the smallest that will do loses least.
   */
  private int[] inPlaceOfPairs(Draft draft, long[] size, int[] largestFirst, int[] planned) {
    long mean = Arrays.stream(size).sum() / k;
    if (2 * draft.verdict().adjacent() > size.length) {
      return Arrays.stream(largestFirst).filter(c -> size[c] > mean / 4).toArray();
    }
    long least = Math.max(mean, 2L * TUNING.fewestAccounts() * (k - size.length + 1));
    int large = (int) Arrays.stream(size).filter(members -> members >= least).count();
    return planned.length > 0 || large == 0 ? planned : new int[] {largestFirst[large - 1]};
  }

  /** The largest communities, until their pieces would be no scraps. */
  private static int[] fewestThatHold(long[] size, int[] largestFirst, int spare) {
    int count = 0;
    long held = 0;
    while (count < size.length && held < (long) TUNING.fewestAccounts() * (count + spare)) {
      held += size[largestFirst[count++]];
    }
    return Arrays.copyOf(largestFirst, count);
  }

  private int[] withPieces(Draft draft, int[] cut, int labels, long seed) {
    boolean[] chosen = new boolean[draft.communities()];
    Arrays.stream(cut).forEach(c -> chosen[c] = true);
    int[] free = Indices.where(chosen.length + labels, c -> c >= chosen.length || chosen[c]);
    int[] piece = drafts.pieces(draft, chosen, free.length, seed).community();
    return core.trees()
        .inherit(
            Vertices.map(piece.length, v -> piece[v] < 0 ? draft.community()[v] : free[piece[v]]));
  }

  private TightPairs pairs(int[] label, ClusterTotals totals) {
    return TightPairs.inCore(graph, degree, core, label, totals, unused(totals).length);
  }

  private int[] unused(ClusterTotals totals) {
    return Indices.where(k, c -> totals.accounts(c) == 0);
  }
}

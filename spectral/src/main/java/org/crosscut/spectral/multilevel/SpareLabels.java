package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Vertices;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * Makes exactly k clusters of fewer communities. All methods are collective.
 *
 * <p>Any further cut is arbitrary, and a round must make the same kind as the centralized run. So
 * the choice rests on what sampling leaves alone: sizes, degrees and heavy edges. It never rests on
 * how good some pieces came out, which varies from search to search. The {@link PiecePlan} cuts
 * communities that are so large that they say little about an account. All other labels go to
 * {@link TightPairs}, or to pieces too if no pair is tight.
 *
 * @param degree by slot
 */
@SuppressWarnings("ArrayRecordComponent")
record SpareLabels(Graph graph, float[] degree, Core core, Drafts drafts, int k) {
  /** A shop and its customers count as four effective accounts, and a piece needs a margin. */
  private static final double EFFECTIVE_IN_PIECE = 4.4;

  /** Labels by slot, trees included, with all k in use. */
  int[] filled(Draft draft, long seed) {
    int[] label = core.trees().inherit(draft.community());
    int spare = k - draft.communities();
    if (spare == 0) {
      return label;
    }
    ClusterTotals totals = ClusterTotals.measure(graph, label, k);
    TightPairs pairs = pairs(label, totals);
    int[] largestFirst =
        IntStream.range(0, draft.communities())
            .boxed()
            .sorted(Comparator.comparingDouble(c -> -totals.accounts(c)))
            .mapToInt(c -> c)
            .toArray();
    long[] size = Arrays.stream(largestFirst).mapToLong(c -> (long) totals.accounts(c)).toArray();
    double topShares = Arrays.stream(drafts.sizes(label, this::topShare)).sum();
    PiecePlan plan = PiecePlan.of(size, topShares / totals.allAccounts(), spare);
    int[] cut = Arrays.copyOf(largestFirst, plan.communities());
    int labels = plan.labels();
    if (pairs.worstConductance(spare) > loosest(totals)) {
      cut = inPlaceOfPairs(label, totals, largestFirst, plan.communities());
      labels = spare;
    }
    if (cut.length == 0) {
      pairs.labelInPlace(label, k, unused(totals));
      return label;
    }
    int[] filled = withPieces(draft, cut, labels, seed);
    ClusterTotals inUse = ClusterTotals.measure(graph, filled, k);
    pairs(filled, inUse).labelInPlace(filled, k, unused(inUse));
    return filled;
  }

  /** The share of an owned vertex's money that is on its heaviest edge. */
  private double topShare(int v) {
    float top = 0;
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      top = Math.max(top, graph.weight()[e]);
    }
    return top / degree[v];
  }

  /** The conductance beyond which a pair is far worse than the halves that other methods cut. */
  private double loosest(ClusterTotals totals) {
    double cut = IntStream.range(0, k).mapToDouble(totals::cut).sum();
    double kept = 1 - cut / IntStream.range(0, k).mapToDouble(totals::volume).sum();
    double ofHalf = 1 - kept * (1 + drafts.votes().noiseRetention()) / 2;
    return Math.min(TUNING.loosePair(), TUNING.pairOverHalf() * ofHalf);
  }

  /**
   * The communities to cut where no pair is tight, as with equal amounts: the planned ones, and as
   * few more as can hold the pieces. If one will do, the smallest that does loses least.
   */
  private int[] inPlaceOfPairs(int[] label, ClusterTotals totals, int[] largestFirst, int planned) {
    // A community whose money goes through a few accounts has no more pieces than those.
    double[] squares = drafts.sizes(label, v -> (double) degree[v] * degree[v]);
    double[] room = new double[largestFirst.length];
    Arrays.setAll(
        room,
        place -> {
          int c = largestFirst[place];
          double effective = totals.volume(c) * totals.volume(c) / squares[c];
          return Math.min(
              totals.accounts(c) / TUNING.fewestAccounts(), effective / EFFECTIVE_IN_PIECE);
        });
    int spare = k - room.length;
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

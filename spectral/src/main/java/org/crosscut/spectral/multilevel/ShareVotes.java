package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.ClusterTotals;

/**
 * The clusters' {@link Votes} on a bank's raw edges. Those of all banks add, and then tell which
 * clusters of accounts are weak, although no site has seen the whole graph.
 *
 * @param squares of one cluster that has every vertex; its volume sums the votes' squares
 */
public record ShareVotes(ClusterTotals totals, ClusterTotals squares) {
  /**
   * Collective.
   *
   * @param isOwn by slot, whether it is the bank's own account and not a ghost
   * @param label by slot
   */
  public static ShareVotes measure(Graph share, IntPredicate isOwn, int[] label, int k) {
    int[] ones = Vertices.map(share.owned(), _ -> 1);
    Votes votes = Votes.of(share, Votes.sharedDegrees(share, share.degrees()), ones, k);
    int[] accounts = Vertices.map(share.owned(), v -> isOwn.test(v) && !votes.inChain()[v] ? 1 : 0);
    float[] square = new float[share.entries()];
    for (int e = 0; e < square.length; e++) {
      square[e] = votes.graph().weight()[e] * votes.graph().weight()[e];
    }
    int[] clustered = Vertices.map(label.length, v -> label[v] < k ? 0 : -1);
    return new ShareVotes(
        ClusterTotals.measure(votes.graph(), accounts, label, k),
        ClusterTotals.measure(share.withWeights(square), accounts, clustered, 1));
  }

  /** The clusters, scraps and chains apart, that keep no more than a cut through noise would. */
  public long weakClusters() {
    double all = IntStream.range(0, totals.k()).mapToDouble(totals::volume).sum();
    double noise = Votes.noiseRetention(squares.accounts(0) * squares.volume(0) / all, all);
    return IntStream.range(0, totals.k())
        .filter(c -> totals.accounts(c) >= TUNING.fewestAccounts())
        .filter(c -> totals.cut(c) > (1 - noise) * totals.volume(c) * (1 - totals.volume(c) / all))
        .count();
  }
}

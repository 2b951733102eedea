package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Standing;
import org.crosscut.spectral.search.Merit;

/**
 * The clusters' {@link Votes} on a bank's raw edges. Those of all banks add, and then tell which
 * clusters of accounts are weak, although no site has seen the whole graph.
 *
 * @param squares of one cluster that has every vertex; its volume sums the votes' squares
 * @param weights the clusters' own, and all their accounts; {@code totals} leaves out those in
 *     chains
 */
public record ShareVotes(ClusterTotals totals, ClusterTotals squares, ClusterTotals weights) {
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
        ClusterTotals.measure(share.withWeights(square), accounts, clustered, 1),
        ClusterTotals.measure(
            share, Vertices.map(share.owned(), v -> isOwn.test(v) ? 1 : 0), label, k));
  }

  /**
   * The clusters that keep no more than a cut through noise would. Spare labels' pairs mostly do.
   */
  public long weakClusters() {
    double all = allVotes();
    double noise = noiseRetention();
    return IntStream.range(0, totals.k())
        .filter(c -> totals.cut(c) > (1 - noise) * totals.volume(c) * (1 - totals.volume(c) / all))
        .count();
  }

  /** The {@link Merit}'s. */
  public double worth() {
    double[] size =
        IntStream.range(0, totals.k())
            .mapToDouble(c ->
                totals.accounts(c)
                    + TUNING.chainShare() * (weights.accounts(c) - totals.accounts(c)))
            .toArray();
    return Merit.of(totals, weights, size, noiseRetention()).worth();
  }

  public Standing standing() {
    return Standing.of(weights);
  }

  private double allVotes() {
    return IntStream.range(0, totals.k()).mapToDouble(totals::volume).sum();
  }

  private double noiseRetention() {
    double all = allVotes();
    return Votes.noiseRetention(squares.accounts(0) * squares.volume(0) / all, all);
  }
}

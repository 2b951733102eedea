package org.crosscut.hub.analysis;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.outcome.Candidate;
import org.crosscut.protocol.outcome.Candidate.FoundAs;
import org.crosscut.protocol.outcome.ClusterTable;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.rings.Group;
import org.crosscut.spectral.rings.RingSearch;

/**
 * The groups that the banks are asked to score. A group's number is its place here.
 *
 * @param banks the ranges of global ids that the banks hold
 */
public record Shortlist(List<Group> groups, Partition banks) {
  /** Each candidate costs a few hundred bytes, so their number follows the graph's size. */
  private static final int VERTICES_A_CANDIDATE = 2000;

  private static final int FEWEST_PLACES = 400;

  /** A candidate counts as its cluster if they share this much of their union. */
  private static final double SAME_SET = 0.8;

  /**
   * The best groups by the score that the sparsifier gives them; none except at rank 0. Collective.
   */
  public static Shortlist of(Graph graph, int[] accounts, Partition banks, int[] label, int limit) {
    long all = Collectives.sum(graph.team(), Indices.sum(accounts));
    int places = Math.clamp(all / VERTICES_A_CANDIDATE, FEWEST_PLACES, Watchlist.MOST_GROUPS);
    RingSearch search =
        new RingSearch(
            banks, places, g -> Math.max(0, Candidate.score(g.acrossBanks(), g.links(), g.kept())));
    return new Shortlist(search.find(graph, accounts, label, limit), banks);
  }

  /**
   * The groups that keep at least half of their money on raw edges too, best first.
   *
   * @param sums all banks' {@link TallySums} added up, by group
   * @param accountsOf each member's number of accounts
   * @param clusterOf each member's final label
   */
  public List<Candidate> rank(
      double[] sums,
      IntUnaryOperator accountsOf,
      IntUnaryOperator clusterOf,
      int k,
      ClusterTable clusters) {
    return IntStream.range(0, groups.size())
        .mapToObj(number -> candidate(number, sums, accountsOf, clusterOf, k, clusters))
        .filter(candidate -> 2 * candidate.cut() <= candidate.volume())
        .sorted(Comparator.<Candidate>comparingDouble(Candidate::score).reversed())
        .toList();
  }

  private Candidate candidate(
      int number,
      double[] sums,
      IntUnaryOperator accountsOf,
      IntUnaryOperator clusterOf,
      int k,
      ClusterTable clusters) {
    Group group = groups.get(number);
    long[] byBank = new long[banks.ranks()];
    Int2IntOpenHashMap byCluster = new Int2IntOpenHashMap();
    int main = -1;
    for (int member : group.members()) {
      int accounts = accountsOf.applyAsInt(member);
      byBank[banks.owner(member)] += accounts;
      int cluster = clusterOf.applyAsInt(member);
      byCluster.addTo(cluster, accounts);
      main = byCluster.get(cluster) > byCluster.get(main) ? cluster : main;
    }
    int shared = byCluster.get(main);
    long union = Arrays.stream(byBank).sum() + clusters.get(main).accounts() - shared;
    FoundAs whole = main < k ? FoundAs.CLUSTER : FoundAs.ISLAND;

    double across = sums[TallySums.FIELDS * number + TallySums.ACROSS_BANKS];
    double inside = across + sums[TallySums.FIELDS * number + TallySums.WITHIN_BANK];
    double cut = sums[TallySums.FIELDS * number + TallySums.CUT];
    return new Candidate(
        number,
        Arrays.stream(byBank).boxed().toList(),
        2 * inside + cut,
        cut,
        clusters.conductance(2 * inside + cut, cut),
        across / inside,
        group.links(),
        main,
        shared >= SAME_SET * union ? whole : FoundAs.HIDDEN);
  }
}

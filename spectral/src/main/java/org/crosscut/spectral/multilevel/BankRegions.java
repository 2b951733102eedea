package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Regions.FREE;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;

/**
 * The hub's aggregation, run on one bank's share. Ghosts take part, since accounts that pay the
 * same ghosts belong together even if they never pay each other. A region never spans two
 * components, so groups cut from it leave the islands as they are.
 */
public final class BankRegions {
  private static final double MOST_SEED_SHARE = 0.5;
  private static final int MOST_ADOPTING_TURNS = 8;

  /** Of a region's weight, what its groups may be expected to hold inside. */
  private static final double MOST_HIDDEN_SHARE = 0.25;

  private BankRegions() {}

  /**
   * Each slot's region, or -1 if groups would hide too much of it. One has fewer than {@code least}
   * of the bank's own accounts only if no larger region is near. Collective.
   *
   * @param isOwn by slot, whether it is the bank's own account and not a ghost
   * @param k the round's, as a share may touch every cluster
   */
  public static int[] of(Graph share, IntPredicate isOwn, int least, int k, long seed) {
    int vertices = share.partition().total();
    int[] label = Vertices.map(share.slots(), _ -> FREE);
    if (vertices == 0) {
      return label;
    }
    int[] ones = Vertices.map(share.owned(), _ -> 1);
    Graph votes = Votes.of(share, Votes.sharedDegrees(share, share.degrees()), ones, k).graph();
    Regions regions = new Regions(votes, label, 0, vertices, k, seed);
    regions.grow(Math.min(MOST_SEED_SHARE, (double) TUNING.seedsACluster() * k / vertices));
    // Each component keeps a region, which must not be made up for by fusing communities. Any more
    // would be smaller than a group at a small bank, and would join at random.
    int[] root = Components.of(share);
    long components = Vertices.sum(share, v -> root[v] == share.globalId(v) ? 1 : 0);
    regions.merge(UnaryOperator.identity(), ones, Math.toIntExact(components));
    regions.purify();
    int[] region = withoutSmall(votes, label, regions.count(), isOwn, least, seed);
    return withoutTight(share, region, regions.count(), isOwn, least);
  }

  /**
   * The hub sees no weight inside a group. A small, tight region would hide so much there that it
   * looked loose, and would be lost as a cluster and as a candidate. A chain is no such region: the
   * hub knows it by its shape.
   */
  private static int[] withoutTight(
      Graph share, int[] region, int count, IntPredicate isOwn, int least) {
    double[][] own = new double[4][count];
    for (int v = 0; v < share.owned(); v++) {
      if (isOwn.test(v)) {
        own[0][region[v]]++;
        for (int e = share.start()[v]; e < share.start()[v + 1]; e++) {
          int other = share.target()[e];
          own[1][region[v]] += share.weight()[e];
          if (region[other] == region[v] && isOwn.test(other)) {
            own[2][region[v]] += share.weight()[e];
            own[3][region[v]]++;
          }
        }
      }
    }
    double[] accounts = Collectives.sum(share.team(), own[0]);
    double[] volume = Collectives.sum(share.team(), own[1]);
    double[] inside = Collectives.sum(share.team(), own[2]);
    double[] entriesInside = Collectives.sum(share.team(), own[3]);
    int[] kept =
        Vertices.map(
            count,
            r -> {
              double hidden = inside[r] / Math.max(1, Math.floor(accounts[r] / least));
              boolean isWeb = entriesInside[r] > 2 * accounts[r];
              return isWeb && hidden > MOST_HIDDEN_SHARE * volume[r] ? -1 : r;
            });
    return Vertices.relabel(region, kept);
  }

  /**
   * At rank 0, the ends of the share's tightest pairs of own accounts, which the hub may need for
   * spare labels. Collective.
   */
  public static int[] tightPairs(Graph share, IntPredicate isOwn, int count) {
    float[] degree = Votes.sharedDegrees(share, share.degrees());
    return Collectives.gather(share.team(), TightPairs.ends(share, degree, isOwn, count));
  }

  /** The members of small regions vote for a large one. */
  private static int[] withoutSmall(
      Graph graph, int[] region, int count, IntPredicate isOwn, int least, long seed) {
    long[] counted = new long[count];
    for (int v = 0; v < graph.owned(); v++) {
      counted[region[v]] += isOwn.test(v) ? 1 : 0;
    }
    long[] size = Collectives.sum(graph.team(), counted);
    int[] label = Vertices.map(region.length, v -> size[region[v]] < least ? FREE : region[v]);
    Ballot ballot = new Ballot(graph, label, 0, count);
    for (int turn = 0;
        turn < MOST_ADOPTING_TURNS && ballot.poll(seed, turn, false)[count] > 0;
        turn++) {
      ballot.apply();
    }
    return Vertices.map(label.length, v -> label[v] == FREE ? region[v] : label[v]);
  }
}

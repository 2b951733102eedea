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

  private BankRegions() {}

  /**
   * Each slot's region. One has fewer than {@code least} of the bank's own accounts only if no
   * larger region is near. Collective.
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
    return withoutSmall(votes, label, regions.count(), isOwn, least, seed);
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

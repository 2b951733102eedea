package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.multilevel.Regions.FREE;
import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.sketch.Cells;
import org.crosscut.spectral.sketch.Sketch;

/**
 * The hub's aggregation, run on one bank's share. Ghosts take part, since accounts that pay the
 * same ghosts belong together even if they never pay each other. A region never spans two
 * components, so groups cut from it leave the islands as they are.
 */
public final class BankRegions {
  private static final double MOST_SEED_SHARE = 0.5;
  private static final int MOST_ADOPTING_TURNS = 8;

  /** A sketch is cut into no more cells than leave so many in each. */
  private static final int GROUPS_A_CELL = 2;

  /** Of a region's weight, what its groups may be expected to hold inside. */
  private static final double MOST_HIDDEN_SHARE = 0.25;

  /** The sketch's regions are taken with this share of the others', which noise flatters more. */
  private static final double LEAST_MODULARITY = 0.9;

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
    Votes votes = Votes.of(share, Votes.sharedDegrees(share, share.degrees()), ones, k);
    Regions regions = new Regions(votes.graph(), label, 0, vertices, k, seed);
    regions.grow(Math.min(MOST_SEED_SHARE, (double) TUNING.seedsACluster() * k / vertices));
    // Each component keeps a region, which must not be made up for by fusing communities. Any more
    // would be smaller than a group at a small bank, and would join at random.
    Components parts = Components.find(share);
    long components = Vertices.sum(share, v -> parts.root()[v] == share.globalId(v) ? 1 : 0);
    regions.merge(UnaryOperator.identity(), ones, Math.toIntExact(components));
    regions.purify();
    Covering seeded = new Covering(label, regions.count());
    int[] inGiant =
        Vertices.map(
            share.slots(),
            v ->
                v < share.owned() && parts.root()[v] == parts.giant() && !votes.inChain()[v]
                    ? FREE
                    : Regions.OUT);
    share.refresh(inGiant);
    Covering sketched = sketched(votes.graph(), seeded, inGiant, isOwn, least, k, seed);
    boolean isSound =
        sketched.modularity(votes.graph()) > LEAST_MODULARITY * seeded.modularity(votes.graph());
    Covering best = isSound ? sketched : seeded;
    int[] region = withoutSmall(votes.graph(), best.region, best.count, isOwn, least, seed);
    return withoutTight(share, region, best.count, isOwn, least);
  }

  /** Each slot's region, which is below the count. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Covering(int[] region, int count) {
    /** The share of the votes that stays inside the regions, beyond what would by chance. */
    double modularity(Graph votes) {
      ClusterTotals totals =
          ClusterTotals.measure(votes, Vertices.map(votes.owned(), _ -> 1), region, count);
      double all = IntStream.range(0, count).mapToDouble(totals::volume).sum();
      return IntStream.range(0, count)
          .mapToDouble(r -> (totals.volume(r) * (1 - totals.volume(r) / all) - totals.cut(r)) / all)
          .sum();
    }
  }

  /**
   * Makes the regions of the free slots again, from a sketch. A share has only some of each
   * account's edges, often too few for votes that start from random seeds.
   *
   * @param label by slot, {@link Regions#FREE} within one component or else out; overwritten
   */
  private static Covering sketched(
      Graph votes, Covering seeded, int[] label, IntPredicate isOwn, int least, int k, long seed) {
    long own = Vertices.sum(votes, v -> label[v] == FREE && isOwn.test(v) ? 1 : 0);
    int cells = (int) Math.min(own / (GROUPS_A_CELL * least), (long) TUNING.cellsACluster() * k);
    if (cells < 2) {
      return seeded;
    }
    long free = Vertices.sum(votes, v -> label[v] == FREE ? 1 : 0);
    Regions regions = new Regions(votes, label, 0, free, k, seed);
    regions.growFrom(
        takesPart -> Cells.of(votes, Sketch.of(votes, takesPart, k, seed), cells, seed));
    regions.merge(UnaryOperator.identity(), Vertices.map(votes.owned(), _ -> 1), 0);
    regions.purify();
    return new Covering(
        Vertices.map(label.length, v -> label[v] < 0 ? seeded.region[v] : seeded.count + label[v]),
        seeded.count + regions.count());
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

package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.spectral.refine.Refinement;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps.
 */
public final class Multilevel {
  /** A community of a fifth of the mean size then expects five seeds. */
  private static final int SEEDS_A_CLUSTER = 24;

  /** Any graph can afford this many, and smaller regions lose fewer small communities. */
  private static final int FEWEST_SEEDS = 10_000;

  /** A region grows by one hop a turn, so a large graph needs a seed for so many vertices. */
  private static final int MOST_VERTICES_A_SEED = 1024;

  private static final double MOST_SEED_SHARE = 0.5;
  private static final double MOST_SHRINKING = 8;
  private static final int NODES_A_CLUSTER = 3;
  private static final int SPARE_NODES = 16;

  /** However many rings there are, the other accounts need enough clusters to avoid a giant. */
  private static final int CLUSTERS_NOT_FOR_RINGS = 10;

  private static final int REFINING_SWEEPS = 4;
  private static final int GRAIN = 1 << 16;

  private final Graph graph;
  private final int[] accounts;
  private final double[] degree;
  private final int k;
  private final long seed;
  private final Progress progress;

  /**
   * What is set aside before aggregation.
   *
   * @param label by slot: a heavy group, {@link Regions#OUT} or {@link Regions#FREE}
   * @param free the number of free vertices on all ranks
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Core(DanglingTrees trees, int[] label, int groups, long free) {}

  private Multilevel(Graph graph, int[] accounts, int k, long seed, Progress progress) {
    this.graph = graph;
    this.accounts = accounts;
    this.k = k;
    this.seed = seed;
    this.progress = progress;
    this.degree = graph.degrees();
    graph.refresh(degree);
  }

  /**
   * Labels by slot: exactly k non-empty clusters, and -1 on islands. Collective.
   *
   * @param accounts by owned vertex
   * @param island by slot, negative for the vertices to cluster: at least k, in at most k
   *     components
   */
  public static int[] cluster(
      Graph graph, int[] accounts, int[] island, int k, long seed, Progress progress) {
    progress.stage("trees and rings");
    Multilevel method = new Multilevel(graph, accounts, k, seed, progress);
    Core core = method.core(island);
    int nodes = method.aggregate(core);
    progress.stage("eigenvectors");
    int[] node = core.trees.inherit(core.label);
    int[] cluster = method.solveCoarse(node, nodes, core.groups);
    progress.stage("refine");
    return method.refine(node, cluster, core.groups);
  }

  private Core core(int[] island) {
    Parallel.RangeSum clustered =
        (from, to) -> {
          long sum = 0;
          for (int v = from; v < to; v++) {
            sum += island[v] < 0 ? accounts[v] : 0;
          }
          return sum;
        };
    double all = Collectives.sum(graph.team(), Parallel.sum(graph.owned(), GRAIN, clustered));
    Core core = core(island, (long) (all / k / 2), k - Math.min(k / 2, CLUSTERS_NOT_FOR_RINGS));
    // A star or a short chain is nearly all tree, and leaves too little to make k clusters of.
    return core.free + core.groups >= NODES_A_CLUSTER * k ? core : core(island, 0, 0);
  }

  private Core core(int[] island, long mostAccountsInTree, int mostGroups) {
    DanglingTrees trees = DanglingTrees.peel(graph, accounts, mostAccountsInTree);
    int owned = graph.owned();
    int[] label =
        Vertices.map(
            graph.slots(),
            v -> v < owned && island[v] < 0 && !trees.isPeeled(v) ? Regions.FREE : Regions.OUT);
    int groups = HeavyGroups.labelInPlace(graph, accounts, degree, label, mostGroups);
    Parallel.RangeSum free =
        (from, to) -> Arrays.stream(label, from, to).filter(id -> id == Regions.FREE).count();
    double allFree = Collectives.sum(graph.team(), Parallel.sum(owned, GRAIN, free));
    return new Core(trees, label, groups, (long) allFree);
  }

  /** Leaves each core vertex's aggregate in its label, and returns the number of aggregates. */
  private int aggregate(Core core) {
    progress.stage("regions");
    Graph damped = Damping.of(graph, degree);
    Regions regions = new Regions(damped, core.label, core.groups, core.free, k, seed);
    regions.grow(seedShare(core.free));
    progress.stage("aggregates");
    double[] volume = damped.degrees();
    int target = NODES_A_CLUSTER * k + SPARE_NODES;
    // Small regions hide each other's kin in noise, so merging pauses for votes on the way.
    while (regions.count() > MOST_SHRINKING * target) {
      int before = regions.count();
      double excess = (double) before / target;
      double cycles = Math.ceil(Math.log(excess) / Math.log(MOST_SHRINKING));
      merge(core, damped, volume, regions, (int) (before / Math.pow(excess, 1 / cycles)));
      regions.regrow();
      if (regions.count() >= before) {
        break;
      }
    }
    merge(core, damped, volume, regions, target);
    progress.stage("purify");
    regions.purify();
    return regions.count();
  }

  private void merge(Core core, Graph damped, double[] volume, Regions regions, int target) {
    int[] region = core.trees.inherit(core.label);
    Aggregates nodes = Aggregates.of(damped, region, regions.count(), volume, accounts);
    regions.renumber(Merging.toAbout(nodes, core.groups, target, k + k / 4));
  }

  /** A graph too small for its seeds starts from single vertices. */
  private double seedShare(long free) {
    double wanted = (double) SEEDS_A_CLUSTER * k / free;
    double least =
        Math.clamp((double) FEWEST_SEEDS / free, 1.0 / MOST_VERTICES_A_SEED, MOST_SEED_SHARE);
    return wanted > MOST_SEED_SHARE ? 1 : Math.max(wanted, least);
  }

  /** Aggregates are large enough to drown one payment, so this step uses the undamped weights. */
  private int[] solveCoarse(int[] node, int nodes, int groups) {
    Aggregates coarse = Aggregates.of(graph, node, nodes, degree, accounts).gathered();
    int[] cluster = graph.team().rank() == 0 ? CoarseClusters.of(coarse, groups, k) : new int[0];
    return Collectives.broadcast(graph.team(), cluster);
  }

  /** Heavy groups are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private int[] refine(int[] node, int[] cluster, int groups) {
    int[] open = Vertices.map(node.length, v -> node[v] < groups ? -1 : cluster[node[v]]);
    int[] refined = Refinement.refine(graph, accounts, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(
        node.length, v -> node[v] >= 0 && node[v] < groups ? cluster[node[v]] : refined[v]);
  }
}

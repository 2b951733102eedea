package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Tune;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps.
 */
public final class Multilevel {
  /** A community of a fifth of the mean size then expects five seeds. */
  private static final int SEEDS_A_CLUSTER = Tune.i("rpc", 24);

  /** A small graph can afford more seeds, up to this number and one in so many vertices. */
  private static final int AFFORDABLE_SEEDS = Tune.i("fewest", 10_000);

  private static final int FEWEST_VERTICES_A_SEED = 10;

  /** A region grows by one hop a turn, so a large graph needs a seed for so many vertices. */
  private static final int MOST_VERTICES_A_SEED = Tune.i("largest", 256);

  private static final double NODES_A_CLUSTER = Tune.d("m", 3);
  private static final int SPARE_NODES = Tune.i("m0", 16);

  /** However many rings there are, the other accounts need enough clusters to avoid a giant. */
  private static final int CLUSTERS_NOT_FOR_RINGS = 10;

  private static final int REFINING_SWEEPS = Tune.i("sweeps", 4);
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
    int groups = HeavyGroups.labelInPlace(graph, degree, label, mostGroups);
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
    Tune.hook.accept("regions", core.label);
    double[] volume = damped.degrees();
    int fewest = (int) (NODES_A_CLUSTER * k) + SPARE_NODES;
    int target;
    do {
      progress.stage("aggregates");
      target = Math.max(fewest, regions.count() / Tune.i("shrink", 12));
      Aggregates fine =
          Aggregates.of(damped, core.trees.inherit(core.label), regions.count(), volume, accounts);
      regions.renumber(Merging.toAbout(fine, core.groups, target, k + k / 4));
      Tune.hook.accept("merged", core.label);
      progress.stage("purify");
      regions.purify();
      Tune.hook.accept("purified", core.label);
    } while (target > fewest && regions.count() > 2 * fewest && regions.count() < 2 * target);
    return regions.count();
  }

  /** With regions of under three vertices, it is better to start from single vertices. */
  private double seedShare(long free) {
    long affordable = Math.min(AFFORDABLE_SEEDS, free / FEWEST_VERTICES_A_SEED);
    long seeds =
        Math.max((long) SEEDS_A_CLUSTER * k, Math.max(affordable, free / MOST_VERTICES_A_SEED));
    return 3 * seeds > free ? 1 : (double) seeds / free;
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
    Tune.hook.accept("spectral", open);
    int[] refined = Refinement.refine(graph, accounts, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(
        node.length, v -> node[v] >= 0 && node[v] < groups ? cluster[node[v]] : refined[v]);
  }
}

package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Indices;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.graph.Team;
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

  /** A second draft costs as much as the first, so a large graph lets a few spare labels pass. */
  private static final int LABELS_A_TOLERATED_SPARE = 50;

  private static final int VERTICES_A_TOLERATED_SPARE = 250_000;

  private static final int REFINING_SWEEPS = 4;
  private static final int GRAIN = 1 << 16;

  private final Graph graph;
  private final int[] accounts;
  private final double[] ownDegree;
  private final float[] degree;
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

  /**
   * One run from seeds to clusters.
   *
   * @param node by slot, its aggregate, or -1 on an island
   * @param cluster by aggregate; all k are used
   * @param community by aggregate
   * @param spare the labels below k that no community has
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Draft(int[] node, int[] cluster, int[] community, int[] spare) {
    int[] bySlot(int[] byNode) {
      return Vertices.relabel(node, byNode);
    }
  }

  private Multilevel(Graph graph, int[] accounts, int k, long seed, Progress progress) {
    this.graph = graph;
    this.accounts = accounts;
    this.k = k;
    this.seed = seed;
    this.progress = progress;
    this.ownDegree = graph.degrees();
    this.degree = Votes.sharedDegrees(graph, ownDegree);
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
    Draft draft = method.draft(core);
    progress.stage("refine");
    return method.refine(core, draft);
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
    int groups = HeavyGroups.labelInPlace(graph, accounts, ownDegree, label, mostGroups);
    Parallel.RangeSum free =
        (from, to) -> Arrays.stream(label, from, to).filter(id -> id == Regions.FREE).count();
    double allFree = Collectives.sum(graph.team(), Parallel.sum(owned, GRAIN, free));
    return new Core(trees, label, groups, (long) allFree);
  }

  /**
   * A spare label often means that one region has flooded two communities. Shielded from the rest
   * of the graph, they come apart easily, so a second draft mutes the edges between the first one's
   * communities.
   */
  private Draft draft(Core core) {
    progress.stage("regions");
    Graph votes = Votes.of(graph, degree);
    Draft first = solve(core, votes, aggregate(core, votes));
    if (first.spare.length
        <= Math.min(k / LABELS_A_TOLERATED_SPARE, core.free / VERTICES_A_TOLERATED_SPARE)) {
      return first;
    }
    progress.stage("regions");
    Arrays.setAll(core.label, v -> core.label[v] < core.groups ? core.label[v] : Regions.FREE);
    return solve(core, votes, aggregate(core, Votes.muted(votes, first.bySlot(first.community))));
  }

  /** Leaves each core vertex's aggregate in its label. */
  private Regions aggregate(Core core, Graph votes) {
    Regions regions = new Regions(votes, core.label, core.groups, core.free, k, seed);
    regions.grow(seedShare(core.free));
    progress.stage("aggregates");
    int target = NODES_A_CLUSTER * k + SPARE_NODES;
    // Small regions hide each other's kin in noise, so merging pauses for votes on the way.
    while (regions.count() > MOST_SHRINKING * target) {
      int before = regions.count();
      double excess = (double) before / target;
      double cycles = Math.ceil(Math.log(excess) / Math.log(MOST_SHRINKING));
      merge(core, regions, (int) (before / Math.pow(excess, 1 / cycles)));
      regions.regrow();
      if (regions.count() >= before) {
        break;
      }
    }
    merge(core, regions, target);
    progress.stage("purify");
    regions.purify();
    return regions;
  }

  private void merge(Core core, Regions regions, int target) {
    regions.merge(core.trees.inherit(core.label), accounts, target, k + k / 4);
  }

  /** A graph too small for its seeds starts from single vertices. */
  private double seedShare(long free) {
    double wanted = (double) SEEDS_A_CLUSTER * k / free;
    double least =
        Math.clamp((double) FEWEST_SEEDS / free, 1.0 / MOST_VERTICES_A_SEED, MOST_SEED_SHARE);
    return wanted > MOST_SEED_SHARE ? 1 : Math.max(wanted, least);
  }

  /**
   * Aggregates are large enough to drown one payment, so they are clustered by the true weights.
   */
  private Draft solve(Core core, Graph votes, Regions regions) {
    progress.stage("eigenvectors");
    Team team = graph.team();
    int[] node = core.trees.inherit(core.label);
    Aggregates nodes = Aggregates.of(graph, node, regions.count(), accounts);
    int[] cluster =
        Collectives.broadcast(
            team,
            team.rank() == 0 ? CoarseClusters.of(nodes, core.groups, k).number() : new int[0]);

    // Processors would make their clusters look weak, and trees would make pieces look whole.
    int[] heard = cluster.clone();
    Arrays.fill(heard, heard.length - regions.processorCount(), heard.length, -1);
    Aggregates clusters = Aggregates.of(votes, Vertices.relabel(core.label, heard), k, accounts);
    int[] community =
        Collectives.broadcast(
            team,
            team.rank() == 0
                ? Communities.of(nodes, core.groups, new Numbering(cluster, k), clusters)
                : new int[0]);
    boolean[] used = new boolean[k];
    Arrays.stream(community).forEach(label -> used[label] = true);
    return new Draft(node, cluster, community, Indices.where(k, label -> !used[label]));
  }

  /** Labels by slot. A graph with too few pairs for its spare labels keeps its clusters. */
  private int[] allClusters(Core core, Draft draft) {
    int[] label = draft.bySlot(draft.community);
    if (draft.spare.length == 0) {
      return label;
    }
    int[] loose = Vertices.map(label.length, v -> core.label[v] < core.groups ? -1 : label[v]);
    return TightPairs.labelInPlace(graph, degree, loose, k, draft.spare)
        ? core.trees.inherit(Vertices.map(label.length, v -> loose[v] < 0 ? label[v] : loose[v]))
        : draft.bySlot(draft.cluster);
  }

  /** Heavy groups are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private int[] refine(Core core, Draft draft) {
    int[] node = draft.node;
    int[] label = allClusters(core, draft);
    int[] open = Vertices.map(node.length, v -> node[v] < core.groups ? -1 : label[v]);
    int[] refined = Refinement.refine(graph, accounts, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(node.length, v -> node[v] < core.groups ? label[v] : refined[v]);
  }
}

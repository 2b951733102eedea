package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.multilevel.Drafts.Draft;
import org.crosscut.spectral.refine.Refinement;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps.
 */
public final class Multilevel {
  /** However many rings there are, the other accounts need enough clusters to avoid a giant. */
  private static final int CLUSTERS_NOT_FOR_RINGS = 10;

  private static final int REFINING_SWEEPS = 4;
  private static final int GRAIN = 1 << 16;

  private final Graph graph;
  private final int[] accounts;
  private final double[] ownDegree;
  private final float[] degree;
  private final int k;
  private final long seed;

  private Multilevel(Graph graph, int[] accounts, int k, long seed) {
    this.graph = graph;
    this.accounts = accounts;
    this.k = k;
    this.seed = seed;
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
    Multilevel method = new Multilevel(graph, accounts, k, seed);
    Core core = method.core(island);
    Graph votes = Votes.of(graph, method.degree);
    Draft draft = new Drafts(graph, votes, accounts, core, k, progress).best(seed);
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
    long all = (long) Collectives.sum(graph.team(), Parallel.sum(graph.owned(), GRAIN, clustered));
    DanglingTrees trees = DanglingTrees.peel(graph, accounts, all / k / 2);
    int[] label = freeOutside(trees, island);
    int mostGroups = k - Math.min(k / 2, CLUSTERS_NOT_FOR_RINGS);
    int groups = HeavyGroups.labelInPlace(graph, accounts, ownDegree, label, mostGroups);
    Chains chains = Chains.removeInPlace(graph, trees, accounts, all, label);
    long free = countFree(label);
    if (free + groups >= Drafts.NODES_A_CLUSTER * k) {
      return new Core(trees, chains, label, groups, free);
    }
    // A star or a short chain is nearly all tree, and leaves too little to make k clusters of.
    DanglingTrees none = DanglingTrees.peel(graph, accounts, 0);
    int[] whole = freeOutside(none, island);
    graph.refresh(whole);
    return new Core(none, Chains.NONE, whole, 0, countFree(whole));
  }

  /** By slot, but with the halo still to be filled. */
  private int[] freeOutside(DanglingTrees trees, int[] island) {
    int owned = graph.owned();
    return Vertices.map(
        graph.slots(),
        v -> v < owned && island[v] < 0 && !trees.isPeeled(v) ? Regions.FREE : Regions.OUT);
  }

  private long countFree(int[] label) {
    Parallel.RangeSum free =
        (from, to) -> Arrays.stream(label, from, to).filter(id -> id == Regions.FREE).count();
    return (long) Collectives.sum(graph.team(), Parallel.sum(graph.owned(), GRAIN, free));
  }

  /** Labels by slot. A graph with too few pairs for its spare labels keeps its clusters. */
  private int[] allClusters(Core core, Draft draft) {
    int[] label = draft.bySlot(draft.community());
    core.chains().followInPlace(graph, label);
    if (draft.spare().length > 0 && !giveSpareLabelsInPlace(core, draft, label)) {
      label = draft.bySlot(draft.cluster());
      core.chains().followInPlace(graph, label);
    }
    return draft.spare().length > 0 || core.chains().anywhere()
        ? core.trees().inherit(label)
        : label;
  }

  /** Pairs may come from regions and chains, but not from trees or heavy groups. */
  private boolean giveSpareLabelsInPlace(Core core, Draft draft, int[] label) {
    int[] loose =
        Vertices.map(
            label.length,
            v -> draft.node()[v] >= 0 && core.label()[v] < core.groups() ? -1 : label[v]);
    boolean given = TightPairs.labelInPlace(graph, accounts, degree, loose, k, draft.spare());
    Arrays.setAll(label, v -> loose[v] < 0 ? label[v] : loose[v]);
    return given;
  }

  /** Heavy groups are hidden meanwhile: a sampled graph would pad them with chance neighbours. */
  private int[] refine(Core core, Draft draft) {
    int[] node = draft.node();
    int[] label = allClusters(core, draft);
    int[] open = Vertices.map(node.length, v -> core.isGroup(node[v]) ? -1 : label[v]);
    int[] refined = Refinement.refine(graph, accounts, open, k, REFINING_SWEEPS, seed);
    return Vertices.map(node.length, v -> core.isGroup(node[v]) ? label[v] : refined[v]);
  }
}

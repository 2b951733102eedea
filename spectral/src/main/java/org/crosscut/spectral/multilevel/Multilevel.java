package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Progress;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.refine.Refinement;
import org.crosscut.spectral.refine.Tune;

/**
 * Spectral clustering by Rayleigh-Ritz in the space of vectors that are constant on aggregates of
 * accounts. The package's description lists the steps.
 */
public final class Multilevel {
  private static final int REGIONS_A_CLUSTER = Tune.i("rpc", 24);
  private static final int FEWEST_REGIONS = Tune.i("fewest", 32768);
  private static final int SMALLEST_REGION = Tune.i("smallest", 6);
  private static final int LARGEST_REGION = Tune.i("largest", 256);
  private static final double NODES_A_CLUSTER = Tune.d("m", 2.5);
  private static final int REFINING_SWEEPS = Tune.i("sweeps", 4);

  private Multilevel() {}

  /**
   * Labels by slot: exactly k non-empty clusters, and -1 on islands. Collective.
   *
   * @param accounts by owned vertex
   * @param island by slot, negative for the vertices to cluster: at least k, in at most k
   *     components
   */
  public static int[] cluster(
      Graph graph, int[] accounts, int[] island, int k, long seed, Progress progress) {
    progress.stage("trees");
    double[] degree = graph.degrees();
    graph.refresh(degree);
    long all =
        Collectives.sum(
            graph.team(),
            IntStream.range(0, graph.owned())
                .parallel()
                .mapToLong(v -> island[v] < 0 ? accounts[v] : 0)
                .sum());
    DanglingTrees trees = DanglingTrees.peel(graph, accounts, all / (2L * k));
    int[] label = core(graph, island, trees);
    if (free(graph, label) < 4L * k) {
      trees = DanglingTrees.peel(graph, accounts, 0);
      label = core(graph, island, trees);
    }
    progress.stage("groups");
    int[] before = label.clone();
    int groups = HeavyGroups.labelInPlace(graph, degree, label, k);
    long free = free(graph, label);
    if (free + groups < k) {
      label = before;
      groups = 0;
      free = free(graph, label);
    }
    progress.stage("regions");
    double regions =
        Math.max(
            Math.max(
                (double) REGIONS_A_CLUSTER * k, Math.min(free / SMALLEST_REGION, FEWEST_REGIONS)),
            free / LARGEST_REGION);
    Graph votes = Regions.votes(graph, degree);
    int count =
        Regions.growInPlace(votes, label, groups, 3 * regions > free ? 1 : regions / free, seed);
    trees.inheritInPlace(label);
    if (Tune.i("v", 0) > 0)
      System.out.println("   core " + free + " groups " + groups + " regions " + count);
    progress.stage("contract");
    double[] sizes = Arrays.stream(accounts).asDoubleStream().toArray();
    Merging merging =
        new Merging(
            Aggregates.of(graph, label, count, degree, sizes), groups, Merging.SCRAP_ACCOUNTS);
    progress.stage("merge");
    int m = (int) (NODES_A_CLUSTER * k) + Tune.i("m0", 16);
    merging.shrink(m, m / 8, k + k / 4, Tune.d("cap", 2) * all / m);
    relabel(label, merging.nodeOf());
    Aggregates nodes = merging.nodes();
    if (Tune.i("purify", 0) > 0) {
      Regions.purify(votes, label, groups, Tune.i("purify", 0), seed + 1);
      int[] id = new int[nodes.count()];
      for (int l : label) if (l >= 0) id[l] = 1;
      int c = 0;
      for (int i = 0; i < id.length; i++) id[i] = id[i] > 0 ? c++ : -1;
      relabel(label, id);
      merging =
          new Merging(
              Aggregates.of(graph, label, c, degree, sizes), groups, Merging.SCRAP_ACCOUNTS);
      nodes = merging.nodes();
    }
    progress.stage("eigenvectors");
    Aggregates coarse = nodes.gathered();
    int[] cluster = graph.team().rank() == 0 ? coarse(coarse, groups, k) : new int[0];
    relabel(label, Collectives.broadcast(graph.team(), cluster));
    progress.stage("refine");
    return Refinement.refine(graph, accounts, label, k, REFINING_SWEEPS, seed);
  }

  private static int[] coarse(Aggregates nodes, int groups, int k) {
    if (Tune.i("greedy", 0) > 0) {
      Merging merging = new Merging(nodes, groups, Merging.SCRAP_ACCOUNTS);
      double all = Arrays.stream(nodes.accounts()).sum();
      while (merging.nodes().count() > k) {
        int c = merging.nodes().count(), t = c - 1 - (c - k) / 3;
        merging.shrink(t, 0, t - 1, all * Math.max(0.2, 2.0 / k));
        if (merging.nodes().count() == c) break;
      }
      return merging.nodeOf();
    }
    return SpectralClustering.coarse(nodes.graph(), nodes.volume(), k);
  }

  private static int[] core(Graph graph, int[] island, DanglingTrees trees) {
    int[] label = new int[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        1 << 16,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            label[v] = island[v] >= 0 || trees.isPeeled(v) ? Regions.OUT : Regions.FREE;
          }
        });
    graph.refresh(label);
    return label;
  }

  private static long free(Graph graph, int[] label) {
    return Collectives.sum(
        graph.team(),
        Arrays.stream(label, 0, graph.owned()).parallel().filter(id -> id == Regions.FREE).count());
  }

  private static void relabel(int[] label, int[] newLabel) {
    Arrays.parallelSetAll(label, slot -> label[slot] < 0 ? -1 : newLabel[label[slot]]);
  }
}

package org.crosscut.spectral;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.multilevel.Multilevel;

/** Clusters a whole graph: the hub's merged sparsifier, or the centralized run's raw graph. */
public final class Solver {
  private static final int GRAIN = 1 << 16;

  private Solver() {}

  /** Throws {@link Refusal} if the method cannot cluster n vertices in this much memory. */
  public static void checkFeasible(long n, int k, Method method, long memoryBytes) {
    if (method == Method.TEXTBOOK) {
      SpectralClustering.checkFits(n, k, memoryBytes);
    }
  }

  /**
   * Sets the islands aside, and puts all other vertices in exactly k non-empty clusters. Where that
   * is impossible, throws {@link Refusal} on every rank. Collective.
   *
   * @param accounts for each owned vertex, the accounts that it stands for
   */
  public static Solution solve(
      Graph graph, int[] accounts, int k, Method method, long seed, Progress progress) {
    if (k < 1) {
      throw new IllegalArgumentException("k must be at least 1, got " + k);
    }
    if (graph.partition().total() == 0) {
      throw new Refusal("there is nothing to cluster: no pair of accounts has a positive weight");
    }
    progress.stage("components");
    return solve(graph, Islands.split(graph, accounts, k), accounts, k, method, seed, progress);
  }

  /** The same, for a graph whose islands are known. */
  public static Solution solve(
      Graph graph,
      Islands islands,
      int[] accounts,
      int k,
      Method method,
      long seed,
      Progress progress) {
    if (islands.clusteredVertices() < k) {
      throw new Refusal(whyTooFew(graph.partition().total(), islands, k));
    }
    int[] island = islands.number();
    Solution solution;
    if (k == 1) {
      solution = new Solution(new int[graph.slots()], islands.count());
    } else if (method == Method.TEXTBOOK) {
      progress.stage("eigenvectors");
      solution = new Solution(textbook(graph, island, k, seed), islands.count());
    } else {
      Multilevel found = Multilevel.cluster(graph, accounts, island, k, seed, progress);
      solution = new Solution(found.label(), islands.count(), found.weak(), found.sketched());
    }
    int[] label = solution.label();
    Parallel.forRange(
        label.length,
        GRAIN,
        (from, to) -> {
          for (int slot = from; slot < to; slot++) {
            label[slot] = island[slot] < 0 ? label[slot] : k + island[slot];
          }
        });
    return solution;
  }

  private static String whyTooFew(int vertices, Islands islands, int k) {
    if (islands.count() == 0) {
      return "k = " + k + " is more than the graph's " + vertices + " vertices";
    }
    return ("k = %s is more than the %s vertices left to cluster; the other %s lie in %s islands"
            + " (components with fewer than n / (10 k) accounts, or not among the k largest)")
        .formatted(
            k,
            islands.clusteredVertices(),
            vertices - islands.clusteredVertices(),
            islands.count());
  }

  /** Each island would add an eigenvalue of zero, so the eigensolver gets a graph without them. */
  private static int[] textbook(Graph graph, int[] island, int k, long seed) {
    int[] kept = IntStream.range(0, graph.owned()).filter(v -> island[v] < 0).toArray();
    Partition partition = Partition.ofCounts(graph.team(), kept.length);
    int[] newId = new int[graph.slots()];
    Arrays.fill(newId, -1);
    for (int i = 0; i < kept.length; i++) {
      newId[kept[i]] = partition.first(graph.team().rank()) + i;
    }
    graph.refresh(newId);
    int[] found = SpectralClustering.textbook(graph.contract(newId, partition), k, seed);
    int[] label = new int[graph.slots()];
    for (int i = 0; i < kept.length; i++) {
      label[kept[i]] = found[i];
    }
    graph.refresh(label);
    return label;
  }
}

package org.crosscut.spectral;

import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Islands;
import org.crosscut.spectral.eigen.SpectralClustering;
import org.crosscut.spectral.multilevel.HeadStart;
import org.crosscut.spectral.multilevel.Multilevel;
import org.crosscut.spectral.multilevel.Runs;
import org.crosscut.spectral.pass.Survey;

/** Clusters a whole graph: the hub's merged sparsifier, or the centralized run's raw graph. */
public final class Solver {

  /** The default method, for a whole graph or a sample. */
  private interface Clustering {
    Solution of(
        Graph graph,
        Survey survey,
        Islands islands,
        int k,
        HeadStart tiles,
        long seed,
        Progress progress);
  }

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
   */
  public static Solution solve(Graph graph, int k, Method method, long seed, Progress progress) {
    progress.stage("components");
    return solve(
        Groundwork.of(graph, k),
        HeadStart.of(graph, k, seed),
        method,
        Multilevel::cluster,
        seed,
        progress);
  }

  /** The same for a sparsifier, whose clusters must come near those of its graph. */
  public static Solution solveSample(
      Groundwork groundwork, Method method, long seed, Progress progress) {
    HeadStart tiles = HeadStart.of(groundwork.graph(), groundwork.k(), seed);
    return solveSample(groundwork, tiles, method, seed, progress);
  }

  /** The same, where tiles may have been searched while the graph was built. */
  public static Solution solveSample(
      Groundwork groundwork, HeadStart tiles, Method method, long seed, Progress progress) {
    return solve(groundwork, tiles, method, Runs::cluster, seed, progress);
  }

  private static Solution solve(
      Groundwork groundwork,
      HeadStart tiles,
      Method method,
      Clustering multilevel,
      long seed,
      Progress progress) {
    Graph graph = groundwork.graph();
    Islands islands = groundwork.islands();
    int k = groundwork.k();
    if (islands.clusteredVertices() < k) {
      throw new Refusal(whyTooFew(graph, islands, k));
    }

    Solution solution;
    if (k == 1) {
      solution = new Solution(new int[graph.slots()], islands.count());
    } else if (method == Method.TEXTBOOK) {
      progress.stage("eigenvectors");
      solution =
          new Solution(
              islands.apart(graph, rest -> SpectralClustering.textbook(rest, k, seed)),
              islands.count());
    } else {
      solution = multilevel.of(graph, groundwork.survey(), islands, k, tiles, seed, progress);
    }
    islands.labelInPlace(graph, solution.label(), k);

    return solution;
  }

  private static String whyTooFew(Graph graph, Islands islands, int k) {
    long left = islands.clusteredVertices();
    long vertices = graph.partition().total();
    if (islands.count() == 0) {
      return "k = " + k + " is more than the graph's " + vertices + " vertices";
    }
    return ("k = %s is more than the %s vertices left to cluster; the other %s lie in %s islands"
            + " (components with fewer than n / (10 k) accounts, or not among the k largest)")
        .formatted(k, left, vertices - left, islands.count());
  }
}

package org.crosscut.spectral;

import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.refine.RawRefinement;

/** The centralized run on a team of threads. */
public final class Solved {
  private Solved() {}

  /** Each vertex's label, after refinement. */
  public static int[] labels(
      int ranks, int vertices, EdgeList edges, int k, Method method, long seed) {
    return SmallGraphs.byVertex(
        ranks,
        vertices,
        edges,
        inArrays -> {
          Graph graph = inArrays.packed();
          Solution solution = Solver.solve(graph, k, method, seed, Progress.NONE);
          return RawRefinement.refineWhole(graph, solution.label(), k, seed);
        });
  }
}

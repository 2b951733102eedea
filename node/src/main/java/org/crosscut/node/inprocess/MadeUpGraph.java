package org.crosscut.node.inprocess;

import java.util.List;
import java.util.SplittableRandom;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.Solver;

/**
 * A merged sparsifier for the hub's {@link Rehearsal}. The solver takes other paths in a large
 * graph, and a whole round of that size would mostly rehearse the banks.
 */
final class MadeUpGraph {
  private static final int COMMUNITIES = 300;
  private static final int MEMBERS = 400;
  private static final int VERTICES = COMMUNITIES * MEMBERS;
  private static final int EDGES_A_VERTEX = 6;

  private final Graph graph;

  /** Each community's vertices are consecutive, as the banks' blocks make them. */
  MadeUpGraph() {
    SplittableRandom random = new SplittableRandom(0);
    EdgeList edges = new EdgeList(EDGES_A_VERTEX * VERTICES);
    for (int edge = 0; edge < EDGES_A_VERTEX * VERTICES; edge++) {
      int from = edge / EDGES_A_VERTEX;
      int community = random.nextInt(5) == 0 ? random.nextInt(COMMUNITIES) : from / MEMBERS;
      int to = community * MEMBERS + (int) (Math.pow(random.nextDouble(), 2) * MEMBERS);
      if (from != to) edges.add(from, to, (float) Math.exp(random.nextGaussian()));
    }
    graph = Graph.build(Team.SOLO, Partition.even(VERTICES, 1), List.of(edges));
  }

  void solve(long seed) {
    Solver.solve(graph, COMMUNITIES, Method.MULTILEVEL, seed, Progress.NONE);
  }
}

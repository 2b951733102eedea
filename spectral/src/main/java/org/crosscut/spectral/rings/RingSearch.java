package org.crosscut.spectral.rings;

import java.util.List;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;

/** The search for ring candidates in a whole graph. */
public final class RingSearch {
  private static final int VERTICES_AN_EDGE = Integer.getInteger("vpe", 8);

  /** A small graph is searched whole. */
  private static final int FEWEST_EDGES = Integer.getInteger("fewest", 1 << 17);

  /** A vertex's top tier is its edges within this factor of its heaviest. */
  private static final float TIER = Integer.getInteger("tier", 8);

  private RingSearch() {}

  /**
   * At rank 0, disjoint groups of 3 to 256 vertices that span banks and keep at least half of their
   * volume among themselves; elsewhere, none. Collective.
   *
   * @param banks the ranges of global ids that the banks hold
   */
  public static List<Group> find(Graph graph, Partition banks) {
    double[] degree = graph.degrees();
    long budget = Math.max(FEWEST_EDGES, graph.partition().total() / VERTICES_AN_EDGE);
    HeavyEdges heavy =
        HeavyEdges.gather(graph, degree, budget, v -> isConcentrated(graph, v, degree[v]));
    return Dendrogram.groups(heavy, banks);
  }

  /** False for a busy account, whose one large payment to a ring would bury that ring. */
  private static boolean isConcentrated(Graph graph, int v, double degree) {
    float heaviest = 0;
    for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
      heaviest = Math.max(heaviest, graph.weight()[e]);
    }
    return 2 * HeavyEdges.weightFrom(graph, v, heaviest / TIER) >= degree;
  }
}

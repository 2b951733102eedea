package org.crosscut.spectral.rings;

import java.util.List;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Partition;

/** The search for ring candidates in a whole graph. */
public final class RingSearch {
  /** Candidates are ranked by their money, so light edges could not make one of the best. */
  private static final int VERTICES_AN_EDGE = 8;

  /** A small graph is searched whole. */
  private static final int FEWEST_EDGES = 1 << 17;

  private RingSearch() {}

  /**
   * At rank 0, disjoint groups of 3 to 256 vertices that span banks and keep at least half of their
   * volume among themselves; elsewhere, none. Collective.
   *
   * @param banks the ranges of global ids that the banks hold
   */
  public static List<Group> find(Graph graph, Partition banks) {
    long budget = Math.max(FEWEST_EDGES, graph.partition().total() / VERTICES_AN_EDGE);
    return Dendrogram.groups(HeavyEdges.gather(graph, graph.degrees(), budget, _ -> true), banks);
  }
}

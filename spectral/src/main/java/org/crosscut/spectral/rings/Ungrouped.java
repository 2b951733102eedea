package org.crosscut.spectral.rings;

import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/**
 * Hides groups from a search for rings. An edge between two groups sums many payments, and would
 * pass for a heavy one.
 */
public final class Ungrouped {
  private Ungrouped() {}

  /**
   * The graph with a weight of zero on each edge at a group of several accounts. Collective.
   *
   * @param accounts by owned vertex
   */
  public static Graph of(Graph graph, int[] accounts) {
    if (Collectives.sum(graph.team(), Indices.sum(accounts)) == graph.partition().total()) {
      return graph;
    }
    int[] size = Arrays.copyOf(accounts, graph.slots());
    graph.refresh(size);
    float[] weight = new float[graph.entries()];
    for (int v = 0; v < graph.owned(); v++) {
      for (int e = graph.start()[v]; size[v] == 1 && e < graph.start()[v + 1]; e++) {
        weight[e] = size[graph.target()[e]] == 1 ? graph.weight()[e] : 0;
      }
    }
    return graph.withWeights(weight);
  }
}

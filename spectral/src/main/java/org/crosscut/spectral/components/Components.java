package org.crosscut.spectral.components;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/**
 * Connected components. Each rank first joins its own vertices with union-find. Across ranks, every
 * component then hooks onto its lowest neighbour and the trees are flattened by pointer jumping
 * (Shiloach and Vishkin), so a long chain takes a logarithmic number of exchanges.
 */
public final class Components {
  private static final int VERTICES_PER_TASK = 8192;

  /** The edges of each vertex that are tried first; enough to reveal a giant component. */
  private static final int SAMPLED_EDGES = 2;

  private Components() {}

  /**
   * For each slot, the lowest global id in its component. A weight of zero joins nothing.
   * Collective.
   */
  public static int[] of(Graph graph) {
    int[] root = withinRank(graph);
    if (graph.team().size() > 1) {
      graph.refresh(root);
      while (hook(graph, root)) {
        flatten(graph, root);
        graph.refresh(root);
      }
    }
    return root;
  }

  /** Sutton, Ben-Nun and Barak's Afforest, which never reads most of a giant component's edges. */
  private static int[] withinRank(Graph graph) {
    int owned = graph.owned();
    DisjointSets sets = new DisjointSets(owned);
    int[] root = new int[graph.slots()];
    forVertices(owned, vertex -> link(graph, sets, vertex, SAMPLED_EDGES));
    forVertices(owned, vertex -> root[vertex] = sets.find(vertex));
    int giant = commonValue(root, owned);
    // An edge that leaves the giant is still seen, from its other end.
    forVertices(
        owned,
        vertex -> {
          if (root[vertex] != giant) {
            link(graph, sets, vertex, Integer.MAX_VALUE);
          }
        });
    forVertices(owned, vertex -> root[vertex] = graph.globalId(sets.find(vertex)));
    return root;
  }

  private static void link(Graph graph, DisjointSets sets, int vertex, int edgeLimit) {
    int end = graph.start()[vertex + 1];
    for (int edge = graph.start()[vertex], linked = 0; edge < end && linked < edgeLimit; edge++) {
      if (graph.weight()[edge] > 0 && graph.target()[edge] < graph.owned()) {
        sets.union(vertex, graph.target()[edge]);
        linked++;
      }
    }
  }

  /** Boyer and Moore's vote on a sample: the majority value if there is one, else any. */
  private static int commonValue(int[] values, int count) {
    int candidate = -1;
    int lead = 0;
    for (int at = 0; at < count; at += 1 + count / 1024) {
      candidate = lead == 0 ? values[at] : candidate;
      lead += values[at] == candidate ? 1 : -1;
    }
    return candidate;
  }

  /** Points each root at the lowest root beside its component; false if no root had a lower one. */
  private static boolean hook(Graph graph, int[] root) {
    int[] lowest = Arrays.copyOf(root, graph.owned());
    forVertices(
        graph.owned(),
        vertex -> {
          for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
            if (root[graph.target()[edge]] < lowest[vertex] && graph.weight()[edge] > 0) {
              lowest[vertex] = root[graph.target()[edge]];
            }
          }
        });
    Roots roots = Roots.of(graph, root);
    int[] onto = new int[roots.count()];
    Arrays.fill(onto, Integer.MAX_VALUE);
    long hooks = 0;
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      int index = roots.indexOfVertex()[vertex];
      onto[index] = Math.min(onto[index], lowest[vertex]);
      hooks += lowest[vertex] < root[vertex] ? 1 : 0;
    }
    roots.remote().combineInto(root, onto, Math::min);
    return Collectives.sum(graph.team(), hooks) > 0;
  }

  private static void flatten(Graph graph, int[] root) {
    long changedRanks = 1;
    while (changedRanks > 0) {
      boolean changed = Roots.of(graph, root).copyFromRootsInPlace(root);
      changedRanks = Collectives.sum(graph.team(), changed ? 1L : 0L);
    }
  }

  private static void forVertices(int count, IntConsumer action) {
    Parallel.forRange(
        count,
        VERTICES_PER_TASK,
        (from, to) -> {
          for (int vertex = from; vertex < to; vertex++) {
            action.accept(vertex);
          }
        });
  }
}

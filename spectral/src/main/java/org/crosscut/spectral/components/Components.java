package org.crosscut.spectral.components;

import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;

/**
 * Connected components, in which an edge of weight zero joins nothing. Each rank first joins its
 * own vertices with union-find, and {@link AcrossRanks} does the rest.
 *
 * @param root for each slot, the lowest global id in its component
 * @param giant the root of one component, the same on all ranks; usually the one with most vertices
 */
@SuppressWarnings("ArrayRecordComponent")
public record Components(int[] root, int giant) {
  private static final int GRAIN = 8192;

  /** The edges of each vertex that are tried first; enough to reveal a giant component. */
  private static final int SAMPLED_EDGES = 2;

  /**
   * The middle of a row is near its vertex, and in the cache. Only one vertex in this many samples
   * the start of its row, which leads far away.
   */
  private static final int VERTICES_A_FAR_EDGE = 16;

  /** For each slot, the lowest global id in its component. Collective. */
  public static int[] of(Graph graph) {
    return find(graph).root;
  }

  /** Collective. */
  public static Components find(Graph graph) {
    Components own = withinRank(graph);
    return graph.team().size() == 1
        ? own
        : new Components(own.root, AcrossRanks.joinInPlace(graph, own.root, own.giant));
  }

  /** Sutton, Ben-Nun and Barak's Afforest, which never reads most of a giant component's edges. */
  private static Components withinRank(Graph graph) {
    int owned = graph.owned();
    int[] start = graph.start();
    DisjointSets sets = new DisjointSets(owned);
    Parallel.forRange(
        owned,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            int middle = (start[v] + start[v + 1] - 1) >> 1;
            link(
                graph,
                sets,
                v,
                Math.max(start[v], v % VERTICES_A_FAR_EDGE == 0 ? 0 : middle),
                SAMPLED_EDGES);
          }
        });
    int common = commonRoot(sets, owned);
    // An edge that leaves the giant is still seen, from its other end.
    int[] outside = Indices.where(owned, v -> sets.find(v) != common);
    Parallel.forRange(
        outside.length,
        GRAIN,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            link(graph, sets, outside[i], start[outside[i]], Integer.MAX_VALUE);
          }
        });
    int[] root = new int[graph.slots()];
    Parallel.forRange(
        owned,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            root[v] = graph.first() + sets.find(v);
          }
        });
    return new Components(root, graph.first() + commonRoot(sets, owned));
  }

  /** Joins the vertex to this many of its neighbours on this rank, from an entry of its row on. */
  private static void link(Graph graph, DisjointSets sets, int vertex, int first, int most) {
    int[] target = graph.target();
    int end = graph.start()[vertex + 1];
    for (int e = first, linked = 0; e < end && linked < most; e++) {
      if (target[e] < graph.owned() && graph.weight()[e] > 0) {
        sets.union(vertex, target[e]);
        linked++;
      }
    }
  }

  /** Boyer and Moore's vote on a sample: the root of the majority if there is one, else any. */
  private static int commonRoot(DisjointSets sets, int count) {
    int candidate = 0;
    int lead = 0;
    for (long at = 0; at < count; at += 1 + count / 1024) {
      int root = sets.find((int) at);
      candidate = lead == 0 ? root : candidate;
      lead += root == candidate ? 1 : -1;
    }
    return candidate;
  }
}

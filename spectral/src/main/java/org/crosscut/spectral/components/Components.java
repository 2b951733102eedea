package org.crosscut.spectral.components;

import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;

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
    DisjointSets sets = new DisjointSets(owned);
    graph.forRows((rows, from, to) -> {
      int[] start = rows.start();
      Linker linker = new Linker(sets, owned, rows.target(), rows.weight());
      for (int v = from, i = 0; v < to; v++, i++) {
        int middle = (start[i] + start[i + 1] - 1) >> 1;
        linker.link(
            v,
            Math.max(start[i], v % VERTICES_A_FAR_EDGE == 0 ? 0 : middle),
            start[i + 1],
            SAMPLED_EDGES);
      }
    });
    int common = commonRoot(sets, owned);
    // An edge that leaves the giant is still seen, from its other end.
    Neighbours.forEach(
        graph,
        Marks.where(owned, v -> sets.find(v) != common),
        rows -> {
          Linker linker = new Linker(sets, owned, rows.target(), rows.weight());
          for (int i = 0; i < rows.count(); i++) {
            linker.link(
                rows.vertices()[i], rows.start()[i], rows.start()[i + 1], Integer.MAX_VALUE);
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

  @SuppressWarnings("ArrayRecordComponent")
  private record Linker(DisjointSets sets, int owned, int[] target, float[] weight) {
    /** Joins the vertex to so many of the neighbours on this rank that these entries name. */
    void link(int vertex, int from, int to, int most) {
      for (int e = from, linked = 0; e < to && linked < most; e++) {
        if (target[e] < owned && weight[e] > 0) {
          sets.union(vertex, target[e]);
          linked++;
        }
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

package org.crosscut.spectral.components;

import java.util.Arrays;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;
import org.crosscut.spectral.pass.Vertices;
import org.jspecify.annotations.Nullable;

/**
 * Connected components, in which an edge of weight zero joins nothing. {@link Giant} finds most of
 * one. Each rank joins its other vertices by union-find, and {@link AcrossRanks} does the rest.
 *
 * @param root by owned vertex: one more than the lowest global id in its component, or {@link
 *     #GIANT}
 * @param outside the owned vertices that are not in the giant, ascending
 * @param giant the lowest id of one component, the same on all ranks; usually the one with most
 *     vertices
 */
@SuppressWarnings("ArrayRecordComponent")
public record Components(int[] root, int[] outside, int giant) {
  /** Nearly all vertices have this root, and so need never be written or sent. */
  static final int GIANT = 0;

  /** For each slot, the lowest global id in its component. Collective. */
  public static int[] of(Graph graph) {
    Components found = find(graph, Survey.ofOwned(graph), null, () -> {});
    return Vertices.spread(graph, v -> found.root[v] == GIANT ? found.giant : found.root[v] - 1);
  }

  /** The last two are as in {@link Giant#others}. Collective. */
  static Components find(Graph graph, Survey survey, @Nullable Flood ahead, Runnable meanwhile) {
    if (!survey.mayHaveZeros()) {
      return find(graph, ahead, meanwhile);
    }
    Graph positive = graph.excerpt(Marks.all(graph.owned()), (_, _, _, _) -> {});
    try {
      return find(positive, null, meanwhile);
    } finally {
      positive.discard();
    }
  }

  private static Components find(Graph graph, @Nullable Flood ahead, Runnable meanwhile) {
    // Zeroing it takes one thread as long as the flood takes all.
    int[][] made = new int[1][];
    long[] dry =
        Giant.others(
            graph,
            ahead,
            () -> {
              meanwhile.run();
              made[0] = new int[graph.slots()];
            });
    int[] root = made[0];
    int[] outside = withinRank(graph, dry, root);
    if (graph.team().size() > 1) {
      AcrossRanks.join(graph, root, outside);
    }
    return new Components(
        root,
        Arrays.stream(outside).filter(v -> root[v] != GIANT).toArray(),
        lowestOfGiant(graph, root));
  }

  /** Lists the owned vertices that this rank cannot join to the giant, and gives them roots. */
  private static int[] withinRank(Graph graph, long[] dry, int[] root) {
    int[] open = Marks.list(Marks.below(dry, graph.owned()));
    // Meanwhile a root is a member of the sets, of which the giant is the first.
    for (int i = 0; i < open.length; i++) {
      root[open[i]] = 1 + i;
    }
    DisjointSets sets = new DisjointSets(1 + open.length);
    Neighbours.forEach(
        graph,
        Marks.below(dry, graph.owned()),
        rows -> {
          int[] target = rows.target();
          for (int i = 0; i < rows.count(); i++) {
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              if (target[e] < graph.owned() || !Marks.has(dry, target[e])) {
                sets.union(root[rows.vertices()[i]], root[target[e]]);
              }
            }
          }
        });
    for (int v : open) {
      int lowest = sets.find(root[v]);
      root[v] = lowest == GIANT ? GIANT : 1 + graph.first() + open[lowest - 1];
    }
    return Arrays.stream(open).filter(v -> root[v] != GIANT).toArray();
  }

  private static int lowestOfGiant(Graph graph, int[] root) {
    long lowest = Integer.MAX_VALUE;
    for (int v = 0; v < graph.owned() && lowest == Integer.MAX_VALUE; v++) {
      lowest = root[v] == GIANT ? graph.globalId(v) : lowest;
    }
    return (int) -Collectives.max(graph.team(), -lowest);
  }
}

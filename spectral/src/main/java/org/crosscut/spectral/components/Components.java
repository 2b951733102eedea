package org.crosscut.spectral.components;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Vertices;

/**
 * Connected components, in which an edge of weight zero joins nothing. Each rank first joins its
 * own vertices, by a {@link Flood} and union-find for what that leaves. {@link AcrossRanks} does
 * the rest.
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
    Components found = find(graph);
    return Vertices.spread(graph, v -> found.root[v] == GIANT ? found.giant : found.root[v] - 1);
  }

  /** Collective. */
  static Components find(Graph graph) {
    Components own = withinRank(graph);
    return graph.team().size() == 1 ? own : AcrossRanks.join(graph, own);
  }

  private static Components withinRank(Graph graph) {
    int owned = graph.owned();
    int[] root = new int[graph.slots()];
    if (owned == 0) {
      return new Components(root, new int[0], graph.first());
    }
    long[] flooded = Flood.of(graph);
    int first = BitSet.valueOf(flooded).nextSetBit(0);
    IntUnaryOperator standIn = v -> Marks.has(flooded, v) ? first : v;
    long[] dry = Marks.others(flooded, owned);
    DisjointSets sets = new DisjointSets(owned);
    // An edge that leaves the flood is still seen, from its other end.
    Neighbours.forEach(
        graph,
        dry,
        rows -> {
          int[] target = rows.target();
          float[] weight = rows.weight();
          for (int i = 0; i < rows.count(); i++) {
            for (int e = rows.start()[i]; e < rows.start()[i + 1]; e++) {
              if (target[e] < owned && weight[e] > 0) {
                sets.union(rows.vertices()[i], standIn.applyAsInt(target[e]));
              }
            }
          }
        });
    IntUnaryOperator lowest = v -> sets.find(standIn.applyAsInt(v));
    int giant = commonRoot(lowest, owned);
    long[] outside =
        Marks.filter(
            giant == sets.find(first) ? dry : Marks.all(owned), v -> lowest.applyAsInt(v) != giant);
    Marks.forEach(outside, v -> root[v] = 1 + graph.first() + lowest.applyAsInt(v));
    return new Components(root, Marks.list(outside), graph.first() + giant);
  }

  /** Boyer and Moore's vote on a sample: the root of the majority if there is one, else any. */
  private static int commonRoot(IntUnaryOperator rootOf, int count) {
    int candidate = 0;
    int lead = 0;
    for (long at = 0; at < count; at += 1 + count / 1024) {
      int root = rootOf.applyAsInt((int) at);
      candidate = lead == 0 ? root : candidate;
      lead += root == candidate ? 1 : -1;
    }
    return candidate;
  }
}

package org.crosscut.spectral.sparsify;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;

/** Writes what one end has decided about an edge to both of its entries, on whatever ranks. */
final class Twins {
  /** An edge travels as its far end, its near end and its value. */
  private static final int FIELDS = 3;

  private Twins() {}

  /**
   * Collective.
   *
   * @param decided owned rows, each with one of its entries in place of a second end, and a value
   * @return by owned vertex, whether its row was written
   */
  static boolean[] copyInPlace(Graph graph, float[] byEntry, List<EdgeList> decided) {
    boolean[] touched = new boolean[graph.owned()];
    Parallel.forEach(decided.size(), i -> writeHere(graph, byEntry, decided.get(i), touched));
    if (graph.team().size() == 1) {
      return touched;
    }
    int[][] arrived = Collectives.exchange(graph.team(), messages(graph, decided));
    Parallel.forEach(
        arrived.length,
        rank -> {
          int[] message = arrived[rank];
          for (int at = 0; at < message.length; at += FIELDS) {
            int v = message[at] - graph.first();
            byEntry[find(graph, v, message[at + 1])] = Float.intBitsToFloat(message[at + 2]);
            touched[v] = true;
          }
        });
    return touched;
  }

  private static void writeHere(Graph graph, float[] byEntry, EdgeList edges, boolean[] touched) {
    for (int i = 0; i < edges.size(); i++) {
      if (i % Prefetch.ROWS == 0) {
        Prefetch.farRows(graph, edges.to(), i, Math.min(edges.size(), i + Prefetch.ROWS));
      }
      int v = edges.from()[i];
      int u = graph.target()[edges.to()[i]];
      byEntry[edges.to()[i]] = edges.weight()[i];
      touched[v] = true;
      if (u < graph.owned()) {
        byEntry[find(graph, u, graph.globalId(v))] = edges.weight()[i];
        touched[u] = true;
      }
    }
  }

  private static int[][] messages(Graph graph, List<EdgeList> decided) {
    IntArrayList[] messages = new IntArrayList[graph.team().size()];
    Arrays.setAll(messages, _ -> new IntArrayList());
    for (EdgeList edges : decided) {
      for (int i = 0; i < edges.size(); i++) {
        int u = graph.target()[edges.to()[i]];
        if (u >= graph.owned()) {
          IntArrayList message = messages[graph.partition().owner(graph.globalId(u))];
          message.add(graph.globalId(u));
          message.add(graph.globalId(edges.from()[i]));
          message.add(Float.floatToRawIntBits(edges.weight()[i]));
        }
      }
    }
    return Arrays.stream(messages).map(IntArrayList::toIntArray).toArray(int[][]::new);
  }

  /** The entry of v's row that leads to a global id, by a binary search without branches. */
  private static int find(Graph graph, int v, int id) {
    int low = graph.start()[v];
    for (int span = graph.start()[v + 1] - low; span > 1; span -= span / 2) {
      low += span / 2 & ~((id - graph.globalId(graph.target()[low + span / 2])) >> 31);
    }
    return low;
  }
}

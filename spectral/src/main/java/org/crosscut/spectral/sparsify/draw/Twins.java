package org.crosscut.spectral.sparsify.draw;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.sparsify.rows.Prefetch;

/**
 * Writes what one end has decided about an edge to both of its entries, on whatever ranks.
 *
 * <p>The far entries are found by binary searches, in batches so that their cache misses overlap.
 * One thread uses an instance.
 */
final class Twins {
  /** An edge travels as its far end, its near end and its value. */
  private static final int FIELDS = 3;

  private final Graph graph;
  private final float[] byEntry;
  private final boolean[] touched;

  // By search: the row's first entry and length, the global id sought, and the value to write.
  private final int[] low = new int[Prefetch.ROWS];
  private final int[] span = new int[Prefetch.ROWS];
  private final int[] sought = new int[Prefetch.ROWS];
  private final float[] value = new float[Prefetch.ROWS];
  private int searches;

  private Twins(Graph graph, float[] byEntry, boolean[] touched) {
    this.graph = graph;
    this.byEntry = byEntry;
    this.touched = touched;
  }

  /**
   * Collective.
   *
   * @param decided owned rows, each with one of its entries in place of a second end, and a value
   * @return by owned vertex, whether its row was written
   */
  static boolean[] copyInPlace(Graph graph, float[] byEntry, List<EdgeList> decided) {
    boolean[] touched = new boolean[graph.owned()];
    Parallel.forEach(decided.size(), i -> new Twins(graph, byEntry, touched).write(decided.get(i)));
    if (graph.team().size() > 1) {
      int[][] arrived = Collectives.exchange(graph.team(), messages(graph, decided));
      Parallel.forEach(arrived.length, i -> new Twins(graph, byEntry, touched).write(arrived[i]));
    }
    return touched;
  }

  private void write(EdgeList edges) {
    for (int i = 0; i < edges.size(); i++) {
      int v = edges.from()[i];
      int u = graph.target()[edges.to()[i]];
      byEntry[edges.to()[i]] = edges.weight()[i];
      touched[v] = true;
      if (u < graph.owned()) {
        seek(u, graph.first() + v, edges.weight()[i]);
      }
    }
    finishBatch();
  }

  private void write(int[] message) {
    for (int at = 0; at < message.length; at += FIELDS) {
      seek(message[at] - graph.first(), message[at + 1], Float.intBitsToFloat(message[at + 2]));
    }
    finishBatch();
  }

  private void seek(int row, int id, float newValue) {
    touched[row] = true;
    low[searches] = graph.start()[row];
    span[searches] = graph.start()[row + 1] - graph.start()[row];
    sought[searches] = id;
    value[searches++] = newValue;
    if (searches == Prefetch.ROWS) {
      finishBatch();
    }
  }

  private void finishBatch() {
    Prefetch.spans(graph.target(), low, span, searches);
    for (int i = 0; i < searches; i++) {
      low[i] = find(low[i], span[i], sought[i]);
    }
    for (int i = 0; i < searches; i++) {
      byEntry[low[i]] = value[i];
    }
    searches = 0;
  }

  /** The entry that leads to a global id, by a binary search without branches. */
  private int find(int first, int length, int id) {
    int[] target = graph.target();
    int entry = first;
    for (int left = length; left > 1; left -= left >> 1) {
      entry += left >> 1 & ~((id - graph.globalId(target[entry + (left >> 1)])) >> 31);
    }
    return entry;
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
}

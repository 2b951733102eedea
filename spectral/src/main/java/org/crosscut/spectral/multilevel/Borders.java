package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;

/**
 * One thread's list of the entries in some rows of one node, parted into those that stay in the
 * node and those that leave it. The labels are read once, in a flat loop so that their cache misses
 * overlap, for any number of weightings.
 */
final class Borders {
  private final Graph graph;
  private final int[] label;
  private int[] staying = new int[0];
  private int[] leaving = new int[0];

  /** By place in {@link #leaving}, the label at the far end. */
  private int[] reached = new int[0];

  private int stays;
  private int leaves;

  /** The labels are by slot. */
  Borders(Graph graph, int[] label) {
    this.graph = graph;
    this.label = label;
  }

  /** Starts again with the rows of {@code vertices[from..to)}, which are the node's. */
  void read(int node, int[] vertices, int from, int to) {
    int entries = list(vertices, from, to);
    int[] target = graph.target();
    int[] labels = label;
    int[] inside = staying;
    int[] entry = leaving;
    int[] far = reached;
    Hoist.arrays(target, labels, inside, entry, far);
    for (int i = 0; i < entries; i++) {
      far[i] = labels[target[entry[i]]];
    }
    int out = 0;
    for (int i = 0; i < entries; i++) {
      int differs = far[i] ^ node;
      inside[i - out] = entry[i];
      entry[out] = entry[i];
      far[out] = far[i];
      out += (differs | -differs) >>> 31;
    }
    leaves = out;
    stays = entries - out;
  }

  /** Puts all the rows' entries in {@link #leaving}, a run of neighbouring rows at a time. */
  private int list(int[] vertices, int from, int to) {
    int[] start = graph.start();
    int size = 0;
    for (int i = from; i < to; i++) {
      int first = start[vertices[i]];
      while (i + 1 < to && vertices[i + 1] == vertices[i] + 1) {
        i++;
      }
      int length = start[vertices[i] + 1] - first;
      if (size + length > leaving.length) {
        leaving = Arrays.copyOf(leaving, 2 * (size + length));
        staying = new int[leaving.length];
        reached = new int[leaving.length];
      }
      int[] entry = leaving;
      for (int e = 0; e < length; e++) {
        entry[size + e] = first + e;
      }
      size += length;
    }
    return size;
  }

  /** Adds the entries to a node's sums. Those to a negative label count for nothing. */
  void addTo(NodeRow sums, float[] weight) {
    int[] inside = staying;
    Hoist.arrays(inside, weight);
    double volume = 0;
    for (int i = 0, end = stays; i < end; i++) {
      volume += weight[inside[i]];
    }
    for (int i = 0; i < leaves; i++) {
      if (reached[i] >= 0) {
        sums.addLink(reached[i], weight[leaving[i]]);
        volume += weight[leaving[i]];
      }
    }
    sums.addTotal(NodeRow.VOLUME, volume);
  }
}

package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import org.crosscut.graph.Graph;

/**
 * One thread's copy of a few rows, with each neighbour's label in place of the neighbour.
 *
 * <p>Most of a sweep's time is spent waiting for the labels of distant neighbours. Read in one flat
 * loop, many of those waits overlap; read row by row, hardly any do.
 */
final class Neighbours {
  private final Graph graph;
  private int[] labels = new int[0];
  private float[] weights = new float[0];
  private int size;

  Neighbours(Graph graph) {
    this.graph = graph;
  }

  void clear() {
    size = 0;
  }

  void addRow(int v) {
    int first = graph.start()[v];
    int length = graph.start()[v + 1] - first;
    if (size + length > labels.length) {
      labels = Arrays.copyOf(labels, 2 * (size + length));
      weights = Arrays.copyOf(weights, labels.length);
    }
    System.arraycopy(graph.target(), first, labels, size, length);
    System.arraycopy(graph.weight(), first, weights, size, length);
    size += length;
  }

  /**
   * Returns the labels of the rows' neighbours, row after row. Call it once, after the last row.
   */
  int[] lookUp(int[] label) {
    int[] entries = labels;
    for (int at = 0; at < size; at++) {
      entries[at] = label[entries[at]];
    }
    return entries;
  }

  float[] weights() {
    return weights;
  }

  int size() {
    return size;
  }
}

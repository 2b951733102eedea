package org.crosscut.spectral.refine;

import java.util.Arrays;
import org.crosscut.graph.Graph;

/**
 * One thread's copy of a few rows, with each neighbour's label in place of the neighbour.
 *
 * <p>Most of a sweep's time is spent waiting for the labels of distant neighbours. Read in one flat
 * loop, many of those waits overlap; read row by row, hardly any do.
 */
public final class Neighbours {
  private final Graph graph;
  private int[] labels = new int[0];
  private float[] weights = new float[0];
  private int size;

  /** Written only so that the JIT cannot drop the loads. */
  @SuppressWarnings("unused")
  private float loaded;

  public Neighbours(Graph graph) {
    this.graph = graph;
  }

  public void clear() {
    size = 0;
  }

  /**
   * Adds scattered rows. A flat loop first loads the start of each, so that those waits overlap
   * too.
   */
  public void addRows(int[] vertices, int from, int to) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int i = from; i < to && graph.entries() > 0; i++) {
      int last = Math.max(0, start[vertices[i] + 1] - 1);
      int first = Math.min(start[vertices[i]], last);
      loaded += target[first] + weight[first] + target[last] + weight[last];
    }
    for (int i = from; i < to; i++) {
      addRow(vertices[i]);
    }
  }

  public void addRow(int v) {
    addRows(v, v + 1);
  }

  /** Adds the rows from {@code from} up to {@code to}. */
  public void addRows(int from, int to) {
    int first = graph.start()[from];
    int length = graph.start()[to] - first;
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
  public int[] lookUp(int[] label) {
    int[] entries = labels;
    for (int at = 0; at < size; at++) {
      entries[at] = label[entries[at]];
    }
    return entries;
  }

  public float[] weights() {
    return weights;
  }

  public int size() {
    return size;
  }
}

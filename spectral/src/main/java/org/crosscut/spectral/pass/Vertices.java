package org.crosscut.spectral.pass;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;

/** Parallel loops over vertices that read no rows. */
public final class Vertices {
  private static final int GRAIN = 1 << 15;

  /** Each range of a sum holds an array of its own. */
  private static final int MOST_SHARES = 128;

  private Vertices() {}

  public static int[] map(int n, IntUnaryOperator function) {
    int[] values = new int[n];
    setAll(values, n, function);
    return values;
  }

  /** Sets the first n values. */
  public static void setAll(int[] values, int n, IntUnaryOperator function) {
    Parallel.forRange(
        n,
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            values[v] = function.applyAsInt(v);
          }
        });
  }

  /**
   * By slot, what each vertex's owner gives it. In a small team most slots are in the halo, so what
   * lasts is kept by owned vertex, and spread only for the step that reads rows. Collective.
   */
  public static int[] spread(Graph graph, IntUnaryOperator ofOwned) {
    int[] values = new int[graph.slots()];
    setAll(values, graph.owned(), ofOwned);
    graph.refresh(values);
    return values;
  }

  /** Gives some owned vertices these values, also in other ranks' halos. Collective. */
  public static void assign(Graph graph, int[] bySlot, int[] vertices, int[] values) {
    for (int i = 0; i < vertices.length; i++) {
      bySlot[vertices[i]] = values[i];
    }
    graph.refreshChanged(bySlot, Arrays.stream(vertices)::forEach);
  }

  /** The same with one value for all. */
  public static void assign(Graph graph, int[] bySlot, int[] vertices, int value) {
    assign(graph, bySlot, vertices, map(vertices.length, _ -> value));
  }

  /** The length of the ranges for a sum of this width over n vertices; a multiple of 64. */
  static int grain(int n, int width) {
    return Graph.PAGE_ROWS * (1 + Math.max(n / MOST_SHARES, width) / Graph.PAGE_ROWS);
  }

  /** So many sums over all ranks' vertices. Collective. */
  public static double[] sums(Graph graph, int width, Parallel.RangeSums body) {
    int n = graph.owned();
    return Collectives.sum(graph.team(), Parallel.sums(n, grain(n, width), width, body));
  }

  /** By label from 0 to {@code count - 1}, the vertices on all ranks. Collective. */
  public static double[] sizes(Graph graph, int[] label, int count) {
    return Collectives.sum(graph.team(), ownSizes(graph, label, count));
  }

  /** The same for this rank alone. */
  public static double[] ownSizes(Graph graph, int[] label, int count) {
    return Parallel.sums(
        graph.owned(),
        grain(graph.owned(), count),
        count,
        (from, to, sums) -> {
          // Labels come in runs, and a sum in memory would wait for the one before it.
          for (int v = from, end; v < to; v = end) {
            end = v + 1;
            while (end < to && label[end] == label[v]) {
              end++;
            }
            if (label[v] >= 0 && label[v] < count) {
              sums[label[v]] += end - v;
            }
          }
        });
  }

  /** The same, with a weight for each. */
  public static double[] sizes(Graph graph, int[] label, int count, IntToDoubleFunction weight) {
    return sums(
        graph,
        count,
        (from, to, sums) -> {
          for (int v = from; v < to; v++) {
            if (label[v] >= 0 && label[v] < count) {
              sums[label[v]] += weight.applyAsDouble(v);
            }
          }
        });
  }

  /** Fills {@code into}, which may be the labels, with their new numbers. Negative ones stay. */
  public static void relabel(int[] label, int[] newOfOld, int[] into) {
    Parallel.forRange(
        into.length,
        GRAIN,
        (from, to) -> {
          Hoist.arrays(label, newOfOld, into);
          for (int v = from; v < to; v++) {
            into[v] = label[v] < 0 ? label[v] : newOfOld[label[v]];
          }
        });
  }
}

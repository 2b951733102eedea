package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * A graph's heaviest edges whose ends both carry most of their weight on such edges, gathered at
 * rank 0. The other ranks' copies are empty.
 *
 * @param ids the global ids of the ends, ascending
 * @param degree each end's whole degree, light edges included
 * @param edges between places in {@code ids}, in an order that does not depend on the team
 */
@SuppressWarnings("ArrayRecordComponent")
public record HeavyEdges(int[] ids, double[] degree, EdgeList edges) {
  /** Bounds rank 0's work at any size of graph. */
  private static final int MOST_EDGES = 1 << 22;

  /** A weight's bin is its exponent and the first two bits of its mantissa. */
  private static final int BIN_SHIFT = 21;

  private static final int BINS = 1 << Float.SIZE - 1 - BIN_SHIFT;
  private static final int GRAIN = 1 << 14;

  /**
   * Looks at no more than the {@code budget} heaviest edges, and leaves out those that are the only
   * heavy one at both ends. Most are, and they are no part of a ring. Collective.
   *
   * @param degree by owned vertex
   * @param allowed whether an owned vertex may be an end; called from several threads
   */
  public static HeavyEdges gatherLinked(
      Graph graph, double[] degree, long budget, IntPredicate allowed) {
    float threshold = threshold(graph, Math.min(budget, MOST_EDGES));
    // By slot: 0 for a vertex that is no end, 1 for one that needs a linked partner, else 2.
    int[] heavy = new int[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            int edges = heavyEdgesOfEnd(graph, v, degree[v], threshold);
            heavy[v] = edges > 0 && allowed.test(v) ? Math.min(edges, 2) : 0;
          }
        });
    graph.refresh(heavy);
    int[] ends =
        Indices.where(graph.owned(), v -> heavy[v] > 0 && keepsAny(graph, v, heavy, threshold));
    IntArrayList triples = new IntArrayList();
    Parallel.mapRanges(
            ends.length, GRAIN, (from, to) -> triples(graph, ends, from, to, heavy, threshold))
        .forEach(triples::addAll);

    Team team = graph.team();
    int[] ids = Collectives.gather(team, Arrays.stream(ends).map(graph::globalId).toArray());
    return new HeavyEdges(
        ids,
        Collectives.gather(team, Arrays.stream(ends).mapToDouble(v -> degree[v]).toArray()),
        betweenPlaces(ids, Collectives.gather(team, triples.toIntArray())));
  }

  /** The number of the vertex's heavy edges, or 0 unless they carry most of its weight. */
  private static int heavyEdgesOfEnd(Graph graph, int v, double degree, float threshold) {
    float[] weight = graph.weight();
    double sum = 0;
    int edges = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      if (weight[e] >= threshold) {
        sum += weight[e];
        edges++;
      }
    }
    return sum > 0 && 2 * sum >= degree ? edges : 0;
  }

  private static boolean keepsAny(Graph graph, int v, int[] heavy, float threshold) {
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      if (keeps(graph, v, e, heavy, threshold)) {
        return true;
      }
    }
    return false;
  }

  private static boolean keeps(Graph graph, int v, int entry, int[] heavy, float threshold) {
    return graph.weight()[entry] >= threshold && heavy[v] * heavy[graph.target()[entry]] > 1;
  }

  /** The lowest bin boundary with at most {@code edges} edges at or above it. */
  private static float threshold(Graph graph, long edges) {
    float[] weight = graph.weight();
    Parallel.RangeSums count =
        (from, to, into) -> {
          for (int e = from; e < to; e++) {
            into[Float.floatToRawIntBits(weight[e]) >>> BIN_SHIFT]++;
          }
        };
    double[] entries =
        Collectives.sum(graph.team(), Parallel.sums(graph.entries(), GRAIN << 4, BINS, count));
    int bin = BINS;
    for (double above = 0; bin > 0 && above + entries[bin - 1] <= 2 * edges; ) {
      above += entries[--bin];
    }
    return Float.intBitsToFloat(bin << BIN_SHIFT);
  }

  /** For one chunk of the ends, each edge's two global ids and the bits of its weight. */
  private static IntArrayList triples(
      Graph graph, int[] ends, int from, int to, int[] heavy, float threshold) {
    IntArrayList triples = new IntArrayList();
    for (int i = from; i < to; i++) {
      int v = ends[i];
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        if (keeps(graph, v, e, heavy, threshold) && graph.globalId(u) > graph.globalId(v)) {
          triples.add(graph.globalId(v));
          triples.add(graph.globalId(u));
          triples.add(Float.floatToRawIntBits(graph.weight()[e]));
        }
      }
    }
    return triples;
  }

  private static EdgeList betweenPlaces(int[] ids, int[] triples) {
    int count = triples.length / 3;
    EdgeList edges = new EdgeList(new int[count], new int[count], new float[count], count);
    Parallel.forRange(
        count,
        GRAIN >> 2,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            edges.from()[i] = Arrays.binarySearch(ids, triples[3 * i]);
            edges.to()[i] = Arrays.binarySearch(ids, triples[3 * i + 1]);
            edges.weight()[i] = Float.intBitsToFloat(triples[3 * i + 2]);
          }
        });
    return edges;
  }

  /** The edges' places in the list, from the heaviest edge to the lightest. */
  public int[] heaviestFirst() {
    long[] order = new long[edges.size()];
    Arrays.setAll(order, i -> (long) Float.floatToRawIntBits(edges.weight()[i]) << 32 | i);
    Arrays.parallelSort(order);
    return IntStream.range(0, order.length).map(i -> (int) order[order.length - 1 - i]).toArray();
  }
}

package org.crosscut.spectral.rings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;
import org.crosscut.spectral.pass.Neighbours;
import org.crosscut.spectral.pass.Survey;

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

  private static final int GRAIN = 1 << 14;

  /** Which edges count. It must say the same from both ends, and several threads call it. */
  @FunctionalInterface
  public interface Test {
    boolean passes(int owned, int slot, float weight);
  }

  /**
   * Looks at no more than the {@code budget} heaviest edges. Collective.
   *
   * @param allowed whether an owned vertex may be an end; called from several threads
   */
  public static HeavyEdges heaviest(Graph graph, Survey survey, long budget, IntPredicate allowed) {
    float threshold = threshold(survey.entriesInBin(), budget);
    long[] ends = Marks.filter(survey.reaching(threshold), allowed);
    return gatherLinked(graph, ends, (_, _, weight) -> weight >= threshold);
  }

  /**
   * The lowest bin boundary with at most so many edges at or above it, or as many as are gathered.
   */
  public static float threshold(double[] entriesInBin, long edges) {
    int bin = entriesInBin.length;
    for (double above = 0;
        bin > 0 && above + entriesInBin[bin - 1] <= 2 * Math.min(edges, MOST_EDGES); ) {
      above += entriesInBin[--bin];
    }
    return Float.intBitsToFloat(bin << Survey.BIN_SHIFT);
  }

  /**
   * Leaves out the edges that are the only heavy one at both ends. Most are, and they are no part
   * of a ring. Collective.
   *
   * @param allowed marks the owned vertices that may be ends
   */
  public static HeavyEdges gatherLinked(Graph graph, long[] allowed, Test test) {
    long[] ownLinked = Marks.none(graph.owned());
    int[] found =
        Neighbours.collect(graph, allowed, (rows, list) -> listEnds(rows, test, ownLinked, list));
    long[] ownEnds = Marks.none(graph.owned());
    IntStream.range(0, found.length / 3).forEach(i -> Marks.set(ownEnds, found[3 * i]));
    long[] isEnd = graph.withHalo(ownEnds);
    long[] linked = graph.withHalo(ownLinked);
    IntArrayList ends = new IntArrayList();

    IntArrayList triples = new IntArrayList();

    for (int i = 0; i < found.length; i += 3) {
      int v = found[i];
      int u = found[i + 1];
      if (Marks.has(isEnd, u) && (Marks.has(linked, v) || Marks.has(linked, u))) {
        if (ends.isEmpty() || ends.topInt() != graph.globalId(v)) {
          ends.add(graph.globalId(v));
        }
        if (graph.precedes(v, u)) {
          triples.add(graph.globalId(v));
          triples.add(graph.globalId(u));
          triples.add(found[i + 2]);
        }
      }
    }
    Team team = graph.team();
    int[] ids = Collectives.gather(team, ends.toIntArray());
    return new HeavyEdges(
        ids,
        Collectives.gather(team, degrees(graph, ends)),
        betweenPlaces(ids, Collectives.gather(team, triples.toIntArray())));
  }

  /**
   * Lists vertex, neighbour and weight of the heavy edges that carry most of a row's weight.
   *
   * @param linked gets a mark for each row that has several
   */
  private static void listEnds(Neighbours rows, Test test, long[] linked, IntList list) {
    int[] start = rows.start();
    int[] target = rows.target();
    float[] weight = rows.weight();
    for (int i = 0; i < rows.count(); i++) {
      int v = rows.vertices()[i];
      int before = list.size();
      double lead = 0;
      for (int e = start[i]; e < start[i + 1]; e++) {
        lead -= weight[e];
        if (test.passes(v, target[e], weight[e])) {
          lead += 2.0 * weight[e];
          list.add(v);
          list.add(target[e]);
          list.add(Float.floatToRawIntBits(weight[e]));
        }
      }
      list.size(lead < 0 ? before : list.size());
      linked[v >>> 6] |= (list.size() - before > 3 ? 1L : 0L) << v;
    }
  }

  /** Of owned global ids. Exact, unlike a survey's. */
  private static double[] degrees(Graph graph, IntList ids) {
    double[] degree = new double[ids.size()];
    Parallel.forRange(
        degree.length,
        GRAIN >> 2,
        (from, to) -> {
          Rows row = graph.rows();
          for (int i = from; i < to; i++) {
            int v = ids.getInt(i) - graph.first();
            row.read(v, v + 1);
            for (int e = 0; e < row.size(); e++) {
              degree[i] += row.weight()[e];
            }
          }
        });
    return degree;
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

package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Team;

/**
 * Finds small groups that several heavy edges hold together: cycles, chains, stars or any other
 * shape. They are far too small for {@link Regions} to meet by chance.
 *
 * <p>The ranks pick the heaviest edges whose ends both carry most of their weight on such edges.
 * Those are few, and rank 0 joins them into groups with {@link HeavyLinkage}.
 */
final class HeavyGroups {
  /** Bounds rank 0's work at any size of graph. */
  private static final int MOST_HEAVY_EDGES = 1 << 22;

  private static final double MOST_HEAVY_SHARE = 0.125;
  private static final int VERTICES_A_HEAVY_EDGE = 8;
  private static final int HEAVY_EDGES_A_GROUP = 32;

  /** A weight's bin is its exponent and the first two bits of its mantissa. */
  private static final int BIN_SHIFT = 21;

  private static final int BINS = 1 << Float.SIZE - 1 - BIN_SHIFT;
  private static final int GRAIN = 1 << 14;

  private HeavyGroups() {}

  /**
   * Labels the members of at most {@code most} groups with 0, 1, ..., and returns their number.
   * Collective.
   *
   * @param label by slot, with the halo filled on return; only {@link Regions#FREE} vertices join a
   *     group
   */
  static int labelInPlace(Graph graph, double[] degree, int[] label, int most) {
    long budget =
        graph.partition().total() / VERTICES_A_HEAVY_EDGE + (long) HEAVY_EDGES_A_GROUP * most;
    float threshold = threshold(graph, Math.min(budget, MOST_HEAVY_EDGES));
    double[] eligible = new double[graph.slots()];
    Parallel.forRange(
        graph.owned(),
        GRAIN,
        (from, to) -> {
          for (int v = from; v < to; v++) {
            boolean dominated = 2 * heavyWeight(graph, v, threshold) >= degree[v];
            eligible[v] = dominated && label[v] == Regions.FREE ? degree[v] : 0;
          }
        });
    graph.refresh(eligible);
    int[] members = Collectives.broadcast(graph.team(), link(graph, eligible, threshold, most));
    int groups = 0;
    for (int i = 0; i < members.length; i += 2) {
      int v = members[i] - graph.first();
      if (v >= 0 && v < graph.owned()) {
        label[v] = members[i + 1];
      }
      groups = Math.max(groups, members[i + 1] + 1);
    }
    graph.refresh(label);
    return groups;
  }

  /** The lowest bin boundary with at most {@code mostEdges}, and a small share of all, above it. */
  private static float threshold(Graph graph, long mostEdges) {
    float[] weight = graph.weight();
    Parallel.RangeSums count =
        (from, to, into) -> {
          for (int e = from; e < to; e++) {
            into[Float.floatToRawIntBits(weight[e]) >>> BIN_SHIFT]++;
          }
        };
    double[] entries =
        Collectives.sum(graph.team(), Parallel.sums(graph.entries(), GRAIN << 4, BINS, count));
    double most = Math.min(2 * mostEdges, MOST_HEAVY_SHARE * Arrays.stream(entries).sum());
    int bin = BINS;
    for (double above = 0; bin > 0 && above + entries[bin - 1] <= most; ) {
      above += entries[--bin];
    }
    return Float.intBitsToFloat(bin << BIN_SHIFT);
  }

  private static double heavyWeight(Graph graph, int v, float threshold) {
    float[] weight = graph.weight();
    double sum = 0;
    for (int e = graph.start()[v], end = graph.start()[v + 1]; e < end; e++) {
      sum += weight[e] >= threshold ? weight[e] : 0;
    }
    return sum;
  }

  /** At rank 0, pairs of a member's global id and its group. */
  private static int[] link(Graph graph, double[] eligible, float threshold, int most) {
    int[] mine = Vertices.select(graph.owned(), v -> eligible[v] > 0);
    IntStream.Builder edges = IntStream.builder();
    for (int v : mine) {
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        int u = graph.target()[e];
        if (graph.weight()[e] >= threshold
            && eligible[u] > 0
            && graph.globalId(u) > graph.first() + v) {
          edges.add(graph.first() + v).add(graph.globalId(u));
          edges.add(Float.floatToRawIntBits(graph.weight()[e]));
        }
      }
    }
    Team team = graph.team();
    int[] ids = Collectives.gather(team, Arrays.stream(mine).map(graph::globalId).toArray());
    double[] degree =
        Collectives.gather(team, Arrays.stream(mine).mapToDouble(v -> eligible[v]).toArray());
    int[] triples = Collectives.gather(team, edges.build().toArray());
    int count = triples.length / 3;
    EdgeList heavy = new EdgeList(new int[count], new int[count], new float[count], count);
    Parallel.forRange(
        count,
        GRAIN >> 2,
        (from, to) -> {
          for (int i = from; i < to; i++) {
            heavy.from()[i] = Arrays.binarySearch(ids, triples[3 * i]);
            heavy.to()[i] = Arrays.binarySearch(ids, triples[3 * i + 1]);
            heavy.weight()[i] = Float.intBitsToFloat(triples[3 * i + 2]);
          }
        });
    int[] group = HeavyLinkage.groups(heavy, degree, most);
    return IntStream.range(0, ids.length)
        .filter(i -> group[i] >= 0)
        .flatMap(i -> IntStream.of(ids[i], group[i]))
        .toArray();
  }
}

package org.crosscut.spectral.eigen;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import org.crosscut.base.Halt;
import org.crosscut.base.Hashing;
import org.crosscut.graph.Graph;

/**
 * A sparse factor of L + shift D, after Kyng and Sachdeva, "Approximate Gaussian elimination for
 * Laplacians". Vertices are eliminated lowest degree first, and the clique that each would leave is
 * replaced by a random tree with the same expectation. Trees and chains are eliminated exactly.
 * Nothing is ever subtracted, so weights of any size keep their precision.
 */
final class ApproximateCholesky {
  private final int[] order;
  private final double[] pivot;

  /** Step i's neighbours and their shares of its pivot lie at [start[i], start[i + 1]). */
  private final int[] start;

  private final IntArrayList neighbour = new IntArrayList();
  private final DoubleArrayList share = new DoubleArrayList();

  /** Factors a graph that one rank holds whole. */
  ApproximateCholesky(Graph graph, double shift, long seed) {
    int vertices = graph.owned();
    order = new int[vertices];
    pivot = new double[vertices];
    start = new int[vertices + 1];
    double[] grounding = Arrays.stream(graph.degrees()).map(degree -> shift * degree).toArray();
    Remainder remainder = new Remainder(graph);
    for (int step = 0; step < vertices; step++) {
      Halt.check();
      int vertex = remainder.lowestDegree();
      int[] others = remainder.remove(vertex);
      double[] weight = Arrays.stream(others).mapToDouble(remainder::takeWeight).toArray();
      double[] later = new double[others.length + 1];
      for (int index = others.length - 1; index >= 0; index--) {
        later[index] = later[index + 1] + weight[index];
      }
      order[step] = vertex;
      pivot[step] = later[0] + grounding[vertex];
      for (int index = 0; index < others.length; index++) {
        double fraction = weight[index] / pivot[step];
        neighbour.add(others[index]);
        share.add(fraction);
        grounding[others[index]] += fraction * grounding[vertex];
        if (index + 1 < others.length) {
          int partner = draw(later, index + 1, Hashing.unit(Hashing.mix(seed, vertex, index)));
          remainder.join(others[index], others[partner], fraction * later[index + 1]);
        }
      }
      Arrays.stream(others).forEach(remainder::enqueue);
      start[step + 1] = neighbour.size();
    }
  }

  /** Roughly solves (L + shift D) x = {@code right}. */
  double[] solve(double[] right) {
    double[] x = right.clone();
    int[] others = neighbour.elements();
    double[] shares = share.elements();
    for (int step = 0; step < order.length; step++) {
      double value = x[order[step]];
      for (int at = start[step]; at < start[step + 1]; at++) {
        x[others[at]] += shares[at] * value;
      }
    }
    for (int step = order.length - 1; step >= 0; step--) {
      double value = x[order[step]] / pivot[step];
      for (int at = start[step]; at < start[step + 1]; at++) {
        value += shares[at] * x[others[at]];
      }
      x[order[step]] = value;
    }
    return x;
  }

  /** An index from {@code first} on, in proportion to the weights whose suffix sums are given. */
  private static int draw(double[] later, int first, double coin) {
    double point = coin * later[first];
    int low = first;
    int high = later.length - 2;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (later[middle] > point) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The multigraph that is left to eliminate, as linked lists of directed edges. */
  private static final class Remainder {
    private static final int NONE = -1;

    private final int[] head;

    /** Edges to vertices that are still there; {@link #NONE} once the vertex itself is gone. */
    private final int[] degree;

    private final double[] gathered;
    private final IntArrayList next = new IntArrayList();
    private final IntArrayList target = new IntArrayList();
    private final DoubleArrayList weight = new DoubleArrayList();

    /** Holds degree << 32 | vertex. Entries whose degree has since changed are skipped. */
    private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

    Remainder(Graph graph) {
      head = new int[graph.owned()];
      degree = new int[graph.owned()];
      gathered = new double[graph.owned()];
      Arrays.fill(head, NONE);
      for (int vertex = 0; vertex < graph.owned(); vertex++) {
        for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
          link(vertex, graph.target()[edge], graph.weight()[edge]);
        }
        enqueue(vertex);
      }
    }

    void join(int first, int second, double amount) {
      link(first, second, amount);
      link(second, first, amount);
    }

    void enqueue(int vertex) {
      queue.enqueue((long) degree[vertex] << 32 | vertex);
    }

    int lowestDegree() {
      long entry = queue.dequeueLong();
      while (degree[(int) entry] != (int) (entry >>> 32)) {
        entry = queue.dequeueLong();
      }
      return (int) entry;
    }

    /** Returns the distinct neighbours, lightest first. Each then needs {@link #takeWeight}. */
    int[] remove(int vertex) {
      IntArrayList others = new IntArrayList(degree[vertex]);
      degree[vertex] = NONE;
      for (int edge = head[vertex]; edge != NONE; edge = next.getInt(edge)) {
        int other = target.getInt(edge);
        if (degree[other] != NONE) {
          degree[other]--;
          if (gathered[other] == 0) {
            others.add(other);
          }
          gathered[other] += weight.getDouble(edge);
        }
      }
      others.sort((left, right) -> Double.compare(gathered[left], gathered[right]));
      return others.toIntArray();
    }

    double takeWeight(int other) {
      double amount = gathered[other];
      gathered[other] = 0;
      return amount;
    }

    private void link(int from, int to, double amount) {
      if (amount > 0) {
        next.add(head[from]);
        head[from] = target.size();
        target.add(to);
        weight.add(amount);
        degree[from]++;
      }
    }
  }
}

package org.crosscut.lab.verify;

import java.util.Arrays;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Partition;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Components;
import org.crosscut.spectral.eigen.Eigensolver;

/**
 * Proves that no partition has both low conductances and much grain. That is so where the textbook
 * run cuts only chains, and the rest of the graph has no cheap cut.
 *
 * <p>Let the <em>body</em> be the largest component among the vertices with over two neighbours, λ
 * the second eigenvalue of its own normalized Laplacian, and R all other volume as a multiple of
 * the body's own. Let no cluster have a conductance over b.
 *
 * <ol>
 *   <li>A cluster with a share a of the body's volume cuts at least a (1 - a) λ of it.
 *   <li>Let A be the sum of all shares up to a half, and m bound each. Summing the cuts gives A ((1
 *       - m) λ - b) ≤ b R. This holds for m = 1/2, and then again for m = A.
 *   <li>So one cluster has all of the body, but for vertices whose degrees add up to A at most.
 *   <li>The grain is at most the entropy of the sizes, which that giant bounds.
 * </ol>
 */
final class GrainCeiling {
  /** The residual allowed, as a share of λ. It is then taken off. */
  private static final double TOLERANCE = 1e-4;

  private static final int TIGHTENINGS = 20;

  private GrainCeiling() {}

  /**
   * No partition into k clusters that keeps each conductance within the bound has more grain. Where
   * nothing can be proved, that is log2(k).
   *
   * @param graph whole, and without its islands
   */
  static double of(Graph graph, int k, double mostConductance) {
    Graph body = body(graph);
    double giant = body.owned() < 2 ? 0 : leastGiant(graph, body, mostConductance);
    double share = giant / graph.owned();
    if (share * k <= 1) {
      return Math.log(k) / Math.log(2);
    }
    double rest = share < 1 ? (1 - share) * Math.log((k - 1) / (1 - share)) : 0;
    return (rest - share * Math.log(share)) / Math.log(2);
  }

  /** The accounts that the largest cluster must have, or 0. */
  private static int leastGiant(Graph graph, Graph body, double bound) {
    Eigensolver.Eigenpairs pairs = Eigensolver.bottom(body, 2, TOLERANCE, 0);
    double gap = pairs.values()[1] - pairs.residual();
    double[] degrees = body.degrees();
    double volume = Arrays.stream(degrees).sum();
    double outside = Math.max(0, Arrays.stream(graph.degrees()).sum() / volume - 1);
    double minor = 0.5;
    for (int step = 0; step < TIGHTENINGS; step++) {
      double margin = (1 - minor) * gap - bound;
      if (margin <= 0 || bound * outside / margin >= 0.5) {
        return 0;
      }
      minor = bound * outside / margin;
    }
    Arrays.sort(degrees);
    int apart = 0;
    for (double sum = degrees[0]; sum <= minor * volume; sum += degrees[apart]) {
      apart++;
    }
    return degrees.length - apart;
  }

  private static Graph body(Graph graph) {
    int[] start = graph.start();
    Graph busy = among(graph, Indices.where(graph.owned(), v -> start[v + 1] - start[v] > 2));
    int[] root = Components.of(busy);
    int[] size = new int[root.length];
    int largest = 0;
    for (int of : root) {
      largest = ++size[of] > size[largest] ? of : largest;
    }
    int chosen = largest;
    return among(busy, Indices.where(root.length, v -> root[v] == chosen));
  }

  /** The subgraph on these vertices, which ascend. */
  static Graph among(Graph graph, int[] vertices) {
    int[] place = new int[graph.owned()];
    Arrays.setAll(place, v -> Math.max(-1, Arrays.binarySearch(vertices, v)));
    return graph.contract(place, Partition.even(vertices.length, 1));
  }
}

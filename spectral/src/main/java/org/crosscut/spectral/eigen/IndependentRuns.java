package org.crosscut.spectral.eigen;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.crosscut.base.Refusal;
import org.crosscut.base.Room;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.components.Islands;

/**
 * The two runs by true eigenvectors that the Quality promise names, on a graph where they are
 * cheap. The labels are by slot, with -1 on islands.
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndependentRuns(int[] regularized, int[] textbook) {
  /** Like any scratch space, the vectors must fit in the least heap that a node may have. */
  private static final long MOST_VECTOR_BYTES = 16 << 20;

  /** The multiplications in one product with the Laplacian. A run makes some hundred products. */
  private static final long MOST_STEPS = 1 << 23;

  /** Empty if they would cost more than that, or if eigenvectors do not converge. Collective. */
  public static Optional<IndependentRuns> ifCheap(Graph graph, Islands islands, int k, long seed) {
    long vertices = islands.clusteredVertices();
    long entries = Collectives.sum(graph.team(), graph.entryCount());
    long bytes = SpectralClustering.vectorBytes(vertices, vertices, k);
    if (bytes > MOST_VECTOR_BYTES || entries * Eigensolver.blockWidth(vertices, k) > MOST_STEPS) {
      return Optional.empty();
    }
    Function<Function<Graph, int[]>, int[]> run =
        method -> islands.apart(graph, rest -> atFirstRank(rest, bytes, method));
    try {
      return Optional.of(
          new IndependentRuns(
              run.apply(whole -> SpectralClustering.regularized(whole, k, seed)),
              run.apply(whole -> SpectralClustering.textbook(whole, k, seed))));
    } catch (NoResult _) {
      return Optional.empty();
    }
  }

  /** Thrown on every rank. */
  private static final class NoResult extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A team would spend far longer on its thousands of messages than one rank on the sums. */
  private static int[] atFirstRank(Graph graph, long bytes, Function<Graph, int[]> method) {
    Graph whole = InverseFilter.copyToEveryRank(graph);
    int[] found;
    try {
      found = graph.team().rank() == 0 ? Room.make(bytes, () -> method.apply(whole)) : new int[0];
    } catch (Refusal _) {
      found = new int[0];
    }
    int[] label = Collectives.broadcast(graph.team(), found);
    if (label.length == 0) {
      throw new NoResult();
    }
    return Arrays.copyOfRange(label, graph.first(), graph.first() + graph.owned());
  }
}

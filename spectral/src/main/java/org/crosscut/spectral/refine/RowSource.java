package org.crosscut.spectral.refine;

import org.crosscut.base.Pool;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Neighbours;

/** The rows that {@link Refinement} reads: the hub's graph, or a bank's file of pairs. */
public interface RowSource {
  /** Takes a batch of rows, and writes to none of the arrays. */
  @FunctionalInterface
  interface Sink {
    /** The i-th vertex has the entries from {@code start[i]} to {@code start[i + 1]}. */
    void rows(int[] vertex, int count, int[] start, int[] target, float[] weight);
  }

  Team team();

  /** The number of this rank's parts. Several are read at once, each by one thread. */
  int parts();

  /** Gives the whole rows of the part's vertices whose bit is set, in any number of batches. */
  void read(int part, long[] wanted, Sink sink);

  /** Tells the other ranks the labels of these vertices, which this one moved. Collective. */
  void share(int[] label, int[] moved);

  /**
   * Comes before each sweep. A source may leave out the rows that are {@linkplain
   * Refinement#isSettled settled} under these labels, and may then have other parts. Collective.
   */
  default void beginSweep(int[] label) {}

  /** Added to a vertex's number, this makes one that does not depend on the team. */
  default int first() {
    return 0;
  }

  /** The graph's owned rows, for labels by slot. */
  static RowSource of(Graph graph) {
    return new GraphRows(graph, new Pool<>(() -> new Neighbours(graph)));
  }
}

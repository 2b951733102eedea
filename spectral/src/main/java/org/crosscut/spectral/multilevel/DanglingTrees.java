package org.crosscut.spectral.multilevel;

import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Vertices;

/**
 * The trees that follow the vertices that they hang on.
 *
 * <p>Such a tree has almost no cut, and would take a cluster's place for no reason that an analyst
 * cares about. A tree that grows as large as a cluster is peeled no further. All methods are
 * collective.
 *
 * @param peeled the owned vertices in trees, ascending
 * @param anchors reaches the vertex that each of those hangs on
 */
@SuppressWarnings("ArrayRecordComponent")
record DanglingTrees(Graph graph, int[] peeled, Remote anchors) {
  /** Peels the trees of at most {@code mostAccounts} accounts. */
  static DanglingTrees peel(Graph graph, long mostAccounts) {
    return new Peeling(graph, mostAccounts).run();
  }

  /** Gives each tree the label of the vertex that it hangs on. The labels are by slot. */
  void attach(int[] label) {
    Vertices.assign(graph, label, peeled, anchors.fetch(label));
  }

  /** Makes the trees take no part again. */
  void detach(int[] label) {
    Vertices.assign(graph, label, peeled, Regions.OUT);
  }
}

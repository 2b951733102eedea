package org.crosscut.spectral.multilevel;

import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Marks;

/**
 * What is set aside before aggregation.
 *
 * @param label by slot: a ring, {@link Regions#OUT} for trees and islands, or {@link Regions#FREE}
 * @param free the number of free vertices on all ranks
 */
@SuppressWarnings("ArrayRecordComponent")
record Core(DanglingTrees trees, int[] label, int rings, long free) {
  /** Collective. */
  static Core of(Graph graph, DanglingTrees trees, int[] label, int rings) {
    long free =
        Collectives.sum(
            graph.team(), Marks.count(Marks.where(graph.owned(), v -> label[v] == Regions.FREE)));
    return new Core(trees, label, rings, free);
  }
}

package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Upload;

/**
 * One rank's part of the merged sparsifier: the sum of the banks' Laplacians.
 *
 * @param entries the {@link Upload#entry} of each part that this rank has read
 * @param runs for each of this rank's pages, its {@link LabelRuns#starts}
 */
record Merged(
    Layout layout,
    Tiling tiling,
    Map<Parts.Part, byte[]> entries,
    Mends mends,
    Graph graph,
    Ghosts ghosts,
    List<int[]> runs) {

  /** Reads the uploads as they arrive. Collective. */
  static Merged of(Team team, Delivery delivery, Progress progress) {
    Layout layout = delivery.layout();
    Tiling tiling = new Tiling(layout.rows(), team.size());
    Ghosts ghosts = new Ghosts(team, layout, tiling, delivery);
    try (Uploaded uploaded =
        new Uploaded(team.rank(), layout, tiling, ghosts.tables(tiling), delivery)) {
      Graph graph =
          MergedRows.of(team, tiling, uploaded, () -> progress.stage("merge"), delivery::mends);
      return new Merged(
          layout, tiling, delivery.entries(), delivery.mends(), graph, ghosts, uploaded.runs());
    }
  }

  /** Whether all ranks have read just the parts and mends that these indexes name. Collective. */
  boolean isOf(List<Upload> indexes) {
    long others =
        entries.entrySet().stream()
            .filter(read ->
                !indexes.get(read.getKey().bank()).names(read.getKey().number(), read.getValue()))
            .count();
    return Collectives.sum(graph.team(), others) == 0 && mends.equals(Mends.of(indexes));
  }

  /** This rank's pages. */
  List<Page> pages() {
    return tiling.pages(graph.team().rank());
  }

  /** The slot of the first row of one of this rank's pages. */
  int firstSlot(Page page) {
    return page.firstVertex() - graph.first();
  }

  /** Frees its files. */
  void discard() {
    graph.discard();
    ghosts.discard();
  }
}

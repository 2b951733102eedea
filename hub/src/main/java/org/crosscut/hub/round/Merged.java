package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.Tiling.Page;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadTerms;
import org.crosscut.spectral.components.Flood;
import org.crosscut.spectral.multilevel.HeadStart;
import org.crosscut.spectral.pass.Survey;

/**
 * One rank's part of the merged sparsifier: the sum of the banks' Laplacians.
 *
 * @param entries the {@link Upload#entry} of each part that this rank has read
 * @param terms by bank, those that it was patched by; none before that
 * @param runs for each of this rank's pages, its {@link LabelRuns#starts}
 */
record Merged(
    Layout layout,
    Tiling tiling,
    Map<Parts.Part, byte[]> entries,
    List<UploadTerms> terms,
    Graph graph,
    Survey survey,
    Flood flood,
    HeadStart tiles,
    Ghosts ghosts,
    List<int[]> runs) {

  /** Reads the uploads' pages as they arrive. Collective. */
  static Merged of(RoundSpec spec, Team team, Delivery delivery, Progress progress) {
    Layout layout = delivery.layout();
    Tiling tiling = layout.tiling(team.size());
    Ghosts ghosts = new Ghosts(team, layout, tiling, delivery);
    try (Uploaded uploaded =
        new Uploaded(team.rank(), layout, tiling, ghosts.tables(tiling), delivery, progress)) {
      Strips strips = new Strips(spec, team, layout, tiling, uploaded, delivery, progress);
      progress.stage("merge");
      Strips.Written rows = strips.write();
      return new Merged(
          layout,
          tiling,
          delivery.entries(),
          List.of(),
          rows.graph(),
          rows.survey(),
          rows.flood(),
          rows.tiles(),
          ghosts,
          uploaded.runs());
    }
  }

  /** With the graph that the {@link Patches} of these indexes have made of its own. */
  Merged patched(Graph patched, List<Upload> indexes, Delivery delivery) {
    return new Merged(
        layout,
        tiling,
        delivery.entries(),
        termsOf(indexes),
        patched,
        survey,
        flood,
        tiles,
        ghosts,
        runs);
  }

  private static List<UploadTerms> termsOf(List<Upload> indexes) {
    return indexes.stream().map(Upload::terms).toList();
  }

  /** Whether all ranks have read just the parts and mends that these indexes name. Collective. */
  boolean isOf(List<Upload> indexes) {
    long others =
        entries.entrySet().stream()
            .filter(read ->
                !indexes.get(read.getKey().bank()).names(read.getKey().number(), read.getValue()))
            .count();
    return Collectives.sum(graph.team(), others) == 0 && terms.equals(termsOf(indexes));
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

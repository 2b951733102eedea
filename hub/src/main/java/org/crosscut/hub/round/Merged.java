package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Upload;

/**
 * One rank's part of the merged sparsifier: the sum of the banks' Laplacians.
 *
 * @param entries the {@link Upload#entry} of each part that this rank has read
 * @param blockStarts for each of this rank's strips, the rows on its page at which a block begins
 * @param paid for each strip, the edges by which other banks pay it, between slots and by payee
 */
record Merged(
    Layout layout,
    Tiling tiling,
    Map<Delivery.Part, byte[]> entries,
    Graph graph,
    GhostVertices tickets,
    List<int[]> blockStarts,
    List<EdgeList> paid) {

  /** Decodes the uploads as they arrive, and builds the graph once the last has. Collective. */
  static Merged of(Team team, Delivery delivery, long roomBytes, Progress progress) {
    Layout layout = delivery.layout();
    Tiling tiling = delivery.tiling();
    Decoded decoded = new Decoded(team, layout, tiling, roomBytes);
    delivery.rosters(decoded::read);
    GhostVertices tickets = decoded.tickets();
    delivery.pages(decoded::read);
    // Rank 0 names the stage, and may have no page of its own to wait for.
    var _ = Collectives.sum(team, 0L);
    progress.stage("merge");
    List<StripRows> rows = rows(team, tiling, decoded.edges(tickets));
    int[] firstEntry = new int[rows.size() + 1];
    for (int i = 0; i < rows.size(); i++) {
      firstEntry[i + 1] = Math.addExact(firstEntry[i], rows.get(i).entries());
    }
    int entries = firstEntry[rows.size()];
    int[] target;
    float[] weight;
    // Clearing arrays this large takes as long as filling them on all cores.
    try (Aside<float[]> clearing = new Aside<>("weights", () -> new float[entries])) {
      target = new int[entries];
      weight = clearing.await();
    }
    int[] start = new int[tiling.vertices().count(team.rank()) + 1];
    List<Strip> strips = tiling.strips(team.rank());
    int first = tiling.vertices().first(team.rank());
    List<EdgeList> paid =
        Parallel.map(
            rows.size(),
            i ->
                rows.get(i)
                    .write(
                        strips.get(i).firstVertex() - first, firstEntry[i], start, target, weight));
    Graph graph = Graph.ofRows(team, tiling.vertices(), start, target, weight);
    Parallel.forEach(paid.size(), i -> entriesToSlots(graph, paid.get(i)));
    return new Merged(
        layout, tiling, delivery.entries(), graph, tickets, decoded.blockStarts(), paid);
  }

  private static List<StripRows> rows(Team team, Tiling tiling, List<StripEdges> edges) {
    FarEntries far = FarEntries.deal(team, tiling, edges);
    int firstStrip = tiling.stripsByRank().first(team.rank());
    return Parallel.map(
        edges.size(),
        i -> new StripRows(edges.get(i), far.sorted(firstStrip + i, edges.get(i).strip().rows())));
  }

  private static void entriesToSlots(Graph graph, EdgeList paid) {
    for (int i = 0; i < paid.size(); i++) {
      paid.from()[i] = graph.target()[paid.from()[i]];
    }
  }

  /** Whether all ranks have read just the parts that these indexes name. Collective. */
  boolean isOf(List<Upload> indexes) {
    long others =
        entries.entrySet().stream()
            .filter(read ->
                !indexes.get(read.getKey().bank()).names(read.getKey().number(), read.getValue()))
            .count();
    return Collectives.sum(graph.team(), others) == 0;
  }

  /** This rank's strips. */
  List<Strip> strips() {
    return tiling.strips(graph.team().rank());
  }

  /** The slot of the first row of one of this rank's strips. */
  int firstSlot(Strip strip) {
    return strip.firstVertex() - graph.first();
  }

  /** The {@link LabelRuns#starts} of the whole page that this rank's i-th strip is on. */
  int[] runsOfPage(int i) {
    Strip strip = strips().get(i);
    int first = strip.page() * EdgePage.ROWS;
    return LabelRuns.starts(blockStarts.get(i), first, first + tiling.pageRows(strip));
  }
}

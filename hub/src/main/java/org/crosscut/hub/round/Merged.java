package org.crosscut.hub.round;

import java.util.List;
import java.util.Map;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.spectral.components.Islands;
import org.jspecify.annotations.Nullable;

/**
 * One rank's part of the merged sparsifier: the sum of the banks' Laplacians.
 *
 * @param entries the {@link Upload#entry} of each part that this rank has read
 * @param islands if they were found while the weights travelled
 * @param blockStarts for each of this rank's strips, the rows on its page at which a block begins
 * @param paid for each strip, the edges by which other banks pay it, between slots and by payee
 */
record Merged(
    Layout layout,
    Tiling tiling,
    Map<Delivery.Part, byte[]> entries,
    Graph graph,
    @Nullable Islands islands,
    GhostVertices tickets,
    List<int[]> blockStarts,
    List<EdgeList> paid) {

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

package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.wire.EdgePage;

/** The parts of the uploads that one rank has read: its strips' pages, and some of rosters. */
final class Decoded {
  private final Team team;
  private final Tiling tiling;
  private final EdgePage[] pages;
  private final int[][] blockStarts;

  private final Queue<GhostVertices.Page> rosters = new ConcurrentLinkedQueue<>();

  private final HubMemory.Watch memory;

  /** {@code roomBytes} is the heap that the rank may use for the whole round. */
  Decoded(Team team, Tiling tiling, long roomBytes) {
    this.memory = new HubMemory.Watch(tiling.vertices(), team.rank(), roomBytes);
    this.team = team;
    this.tiling = tiling;
    this.pages = new EdgePage[tiling.strips(team.rank()).size()];
    this.blockStarts = new int[pages.length][];
  }

  /** May be called from several threads. */
  void read(Delivery.Part part) {
    if (part.number() < part.upload().rosterPages()) {
      readRoster(part);
    } else {
      readPage(part);
    }
  }

  private void readRoster(Delivery.Part part) {
    int[][] paid = part.upload().roster(part.number(), part.bytes()).paidRows();
    int first = tiling.banks().first(part.bank());
    for (int[] list : paid) {
      Arrays.setAll(list, i -> first + list[i]);
    }
    rosters.add(new GhostVertices.Page(part.bank(), part.number(), paid));
  }

  private void readPage(Delivery.Part part) {
    IntArrayList blocks = new IntArrayList();
    EdgePage page = part.upload().page(part.number(), part.bytes(), blocks::add);
    memory.count(page.rows(), page.target().length);
    int pageVertex = tiling.banks().first(part.bank()) + page.firstRow();
    int first = tiling.stripsByRank().first(team.rank());
    int strip = Math.max(tiling.stripOf(pageVertex), first) - first;
    pages[strip] = page;
    blockStarts[strip] = blocks.toIntArray();
  }

  /** For each of this rank's strips, the rows on its page at which a block begins. */
  List<int[]> blockStarts() {
    return List.of(blockStarts);
  }

  /** Once all is read. Collective. */
  GhostVertices tickets(Layout layout) {
    return GhostVertices.spread(team, layout, List.copyOf(rosters));
  }

  /** Once all is read, the edges of this rank's strips. Collective. */
  List<StripEdges> edges(Layout layout, GhostVertices tickets) {
    List<Strip> strips = tiling.strips(team.rank());
    List<StripEdges> edges =
        Parallel.map(strips.size(), i -> StripEdges.of(layout, strips.get(i), pages[i]));
    tickets.toVerticesInPlace(edges.stream().map(StripEdges::payees).toList());
    return edges;
  }
}

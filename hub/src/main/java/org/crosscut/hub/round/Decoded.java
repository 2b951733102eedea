package org.crosscut.hub.round;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;

/** The parts of the uploads that one rank has read: its strips' pages, and some of rosters. */
final class Decoded {
  private final Team team;
  private final Layout layout;
  private final Tiling tiling;
  private final EdgePage[] pages;
  private final int[][] blockStarts;

  private final Queue<GhostVertices.Page> rosters = new ConcurrentLinkedQueue<>();

  Decoded(Team team, Layout layout, Tiling tiling) {
    this.team = team;
    this.layout = layout;
    this.tiling = tiling;
    this.pages = new EdgePage[tiling.strips(team.rank()).size()];
    this.blockStarts = new int[pages.length][];
  }

  /** May be called from several threads, for different parts. */
  void read(Delivery.Layer layer) {
    int bank = layer.part().bank();
    int number = layer.part().number();
    if (number < layout.rosterPages(bank)) {
      readRoster(bank, number, layer.body());
    } else {
      readPage(bank, number - layout.rosterPages(bank), layer.body());
    }
  }

  private void readRoster(int bank, int number, byte[] body) {
    int[][] paid = layout.header(bank).roster(body).paidRows();
    int first = tiling.banks().first(bank);
    for (int[] list : paid) {
      Arrays.setAll(list, i -> first + list[i]);
    }
    rosters.add(new GhostVertices.Page(bank, number, paid));
  }

  private void readPage(int bank, int index, byte[] layer) {
    int first = tiling.stripsByRank().first(team.rank());
    int strip =
        Math.max(tiling.stripOf(tiling.banks().first(bank) + index * EdgePage.ROWS), first) - first;
    EdgeLayers coder = layout.header(bank).page(index);
    EdgePage before = pages[strip];
    if (before == null) {
      IntArrayList blocks = new IntArrayList();
      pages[strip] = coder.decode(List.of(layer), blocks::add);
      blockStarts[strip] = blocks.toIntArray();
    } else {
      pages[strip] = coder.add(before, layer);
    }
  }

  /** For each of this rank's strips, the rows on its page at which a block begins. */
  List<int[]> blockStarts() {
    return List.of(blockStarts);
  }

  /** Once the rosters are read, which it uses up. Collective. */
  GhostVertices tickets() {
    List<GhostVertices.Page> read = List.copyOf(rosters);
    rosters.clear();
    return GhostVertices.spread(team, layout, read);
  }

  /** The pairs of all pages, as far as they are read. */
  long pairs() {
    return Stream.of(pages).mapToLong(page -> page.target().length).sum();
  }

  /** By strip, the steps of its edges. */
  List<int[]> steps() {
    List<Strip> strips = tiling.strips(team.rank());
    return Parallel.map(
        pages.length,
        i -> {
          int first = strips.get(i).firstRow() - pages[i].firstRow();
          int[] start = pages[i].start();
          return Arrays.copyOfRange(
              pages[i].step(), start[first], start[first + strips.get(i).rows()]);
        });
  }

  /** Once the pairs are read, the edges of this rank's strips. Collective. */
  List<StripEdges> edges(GhostVertices tickets) {
    List<Strip> strips = tiling.strips(team.rank());
    List<StripEdges> edges =
        Parallel.map(strips.size(), i -> StripEdges.of(layout, strips.get(i), pages[i]));
    tickets.toVerticesInPlace(edges.stream().map(StripEdges::payees).toList());
    return edges;
  }
}

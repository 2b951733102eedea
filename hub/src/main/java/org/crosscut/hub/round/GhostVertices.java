package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.base.Counts;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.GhostLabels;

/**
 * The vertex that each ghost stands for. The ranks that read that from the rosters hand it out, so
 * that all share the answering of look-ups and the search for rings' members.
 *
 * @param stretches all of them, in the order of their tickets
 * @param partition tickets by rank; it cuts no stretch
 * @param vertices of this rank's tickets
 */
@SuppressWarnings("ArrayRecordComponent")
record GhostVertices(Team team, List<Stretch> stretches, Partition partition, int[] vertices) {
  /** As much of one list of ghosts as is coded together. */
  record Stretch(int payee, int payer, int firstTicket, int ghosts) {}

  /** One page of a bank's roster: by payer, the vertices of some consecutive tickets. */
  record Page(int payee, int number, int[][] vertices) {}

  /** Collective. {@code pages} are those that this rank has read. */
  static GhostVertices spread(Team team, Layout layout, List<Page> pages) {
    List<Stretch> stretches = stretches(layout);
    Partition even = Tiling.deal(layout.firstTicket(layout.banks(), 0), team.size());
    int[] starts = new int[team.size() + 1];
    stretches.forEach(stretch -> starts[even.owner(stretch.firstTicket)] += stretch.ghosts);
    Counts.toStartsInPlace(starts);
    Partition partition = new Partition(starts);
    int[] vertices = Tables.assemble(team, partition, pieces(team, layout, pages));
    return new GhostVertices(team, stretches, partition, vertices);
  }

  private static List<Stretch> stretches(Layout layout) {
    List<Stretch> stretches = new ArrayList<>();
    for (int payee = 0; payee < layout.banks(); payee++) {
      for (int payer = 0; payer < layout.banks(); payer++) {
        int end = layout.firstTicket(payee, payer + 1);
        for (int at = layout.firstTicket(payee, payer);
            at < end;
            at += stretches.getLast().ghosts) {
          stretches.add(new Stretch(payee, payer, at, Math.min(end - at, GhostLabels.SEGMENT)));
        }
      }
    }
    return stretches;
  }

  /** Finds each page's first ticket on each list, from the lengths of the pages before it. */
  private static List<Tables.Piece> pieces(Team team, Layout layout, List<Page> pages) {
    int banks = layout.banks();
    int most = IntStream.range(0, banks).map(layout::rosterPages).max().orElse(0);
    long[] own = new long[banks * banks * most];
    for (Page page : pages) {
      for (int payer = 0; payer < banks; payer++) {
        own[(page.payee * banks + payer) * most + page.number] = page.vertices[payer].length;
      }
    }
    Partition tickets =
        Layout.ranges(
            "ghosts", Arrays.stream(Collectives.sum(team, own)).mapToInt(Math::toIntExact));
    for (int list = 0; list < banks * banks; list++) {
      if (tickets.first((list + 1) * most) != layout.firstTicket(list / banks, list % banks + 1)) {
        throw new FormatException(
            "the roster of bank %d disagrees with its header".formatted(list / banks));
      }
    }
    List<Tables.Piece> pieces = new ArrayList<>();
    for (Page page : pages) {
      for (int payer = 0; payer < banks; payer++) {
        int first = tickets.first((page.payee * banks + payer) * most + page.number);
        pieces.add(new Tables.Piece(first, page.vertices[payer]));
      }
    }
    return pieces;
  }

  /** This rank's stretches. */
  List<Stretch> own() {
    return stretches.stream()
        .filter(stretch -> partition.owner(stretch.firstTicket) == team.rank())
        .toList();
  }

  /** Where one of this rank's stretches begins in {@link #vertices}. */
  int offset(Stretch stretch) {
    return stretch.firstTicket - partition.first(team.rank());
  }

  /** Collective. */
  void toVerticesInPlace(List<int[]> tickets) {
    Tables.lookUpInPlace(team, partition, vertices, tickets);
  }
}

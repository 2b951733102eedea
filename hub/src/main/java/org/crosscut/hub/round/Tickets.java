package org.crosscut.hub.round;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.GhostLabels;

/**
 * The vertex that each ghost stands for. Keepers read that from the rosters and hand it out at
 * once, so that all ranks share the answering of look-ups and the coding of ghosts' labels.
 *
 * @param stretches all of them, in the order of their tickets
 * @param partition tickets by rank; it cuts no stretch
 * @param vertices of this rank's tickets
 */
@SuppressWarnings("ArrayRecordComponent")
record Tickets(Team team, List<Stretch> stretches, Partition partition, int[] vertices) {
  /** As much of one list of ghosts as is coded together. */
  record Stretch(int payee, int payer, int firstTicket, int ghosts) {}

  /** Collective. {@code kept} has the vertices of the tickets of the banks that this rank keeps. */
  static Tickets spread(Team team, Tiling tiling, Layout layout, int[] kept) {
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
    int total = layout.firstTicket(layout.banks(), 0);
    Partition even = Tiling.deal(total, team.size());
    int[] starts = new int[team.size() + 1];
    stretches.forEach(stretch -> starts[even.owner(stretch.firstTicket) + 1] += stretch.ghosts);
    Arrays.parallelPrefix(starts, Integer::sum);
    Partition partition = new Partition(starts);
    Partition byKeeper =
        new Partition(
            Arrays.stream(tiling.keepers().starts())
                .map(bank -> layout.firstTicket(bank, 0))
                .toArray());
    return new Tickets(team, stretches, partition, Tables.move(team, byKeeper, partition, kept));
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

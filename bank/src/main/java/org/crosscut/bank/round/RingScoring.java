package org.crosscut.bank.round;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.rings.Tallies;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.LabelTable;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Answers the hub's watchlist. What it says of other banks' accounts is used for the sums and then
 * dropped: the bank keeps only its own members.
 */
final class RingScoring {
  private static final int[] NOTHING = new int[0];

  /** Each row's group, and the pairs of rows within a group, as a {@link LabelTable} takes them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Members(int[] groupOfRow, EdgeList pairs) {}

  private RingScoring() {}

  /** As rank 0. Collective with {@link #assist}. */
  static Members lead(Share share, Post post, Watchlist list, IntFunction<EdgeList> shards) {
    Seating seating = post.seating();
    int[] tallyOfSeat = new int[seating.seats()];
    Arrays.fill(tallyOfSeat, -1);
    int[] groupOfRow = new int[seating.rows()];
    Arrays.fill(groupOfRow, LabelTable.NO_CANDIDATE);
    for (int i = 0; i < list.seats().length; i++) {
      int seat = list.seats()[i];
      tallyOfSeat[seat] = list.tally()[i];
      if (seat < seating.rows()) {
        groupOfRow[seat] = list.groups()[list.tally()[i]];
      }
    }
    int[] seatOf = seating.seatOfVertex();
    int[] vertices =
        IntStream.range(0, seatOf.length).filter(v -> tallyOfSeat[seatOf[v]] >= 0).toArray();
    int[] seats = Tables.select(seatOf, vertices);
    Tallies tallies =
        new Tallies(
            share.graph(),
            share.own(),
            vertices,
            Tables.select(tallyOfSeat, seats),
            Tables.select(share.numbering().account(), vertices));
    post.sendTallySums(tallies.sum(list.tallies()));

    EdgeList pairs = tallies.ownPairs(shards);
    for (int e = 0; e < pairs.size(); e++) {
      pairs.from()[e] = seats[pairs.from()[e]];
      pairs.to()[e] = seats[pairs.to()[e]];
    }
    return new Members(groupOfRow, pairs);
  }

  static void assist(Share share, IntFunction<EdgeList> shards) {
    Tallies tallies = new Tallies(share.graph(), share.own(), NOTHING, NOTHING, NOTHING);
    tallies.sum(0);
    tallies.ownPairs(shards);
  }
}

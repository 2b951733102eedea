package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.crosscut.bank.rings.Payments;
import org.crosscut.bank.rings.Tallies;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Column;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.LabelTable;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Answers the hub's watchlist. What it says of other banks' accounts is used for the sums and then
 * dropped: the bank keeps only its own members.
 */
final class RingScoring {
  private static final int[] NOTHING = new int[0];

  /**
   * The group of each row that has one, and the pairs of rows within a group, as a {@link
   * LabelTable} takes them.
   */
  record Members(Int2IntMap groupOfRow, EdgeList pairs) {}

  private RingScoring() {}

  /** As rank 0. Collective with {@link #assist}. */
  static Members lead(Share share, Post post, Watchlist list, Payments payments) {
    RowMap rowMap = post.rowMap();
    Int2IntOpenHashMap tallyOfSeat = new Int2IntOpenHashMap();
    Int2IntMap groupOfRow = new Int2IntOpenHashMap();
    for (int i = 0; i < list.seats().length; i++) {
      int seat = list.seats()[i];
      tallyOfSeat.put(seat, list.tally()[i]);
      if (seat < rowMap.rows()) {
        groupOfRow.put(seat, list.groups()[list.tally()[i]]);
      }
    }
    Column.Found watched = rowMap.verticesOf(list.seats());
    int[] seats = watched.values();
    Tallies tallies =
        new Tallies(
            share.graph(),
            share.runs()::isOwn,
            watched.places(),
            Arrays.stream(seats).map(tallyOfSeat).toArray());
    post.sendTallySums(tallies.sum(list.tallies()));

    EdgeList pairs = tallies.ownPairs(payments);
    for (int e = 0; e < pairs.size(); e++) {
      pairs.from()[e] = seats[pairs.from()[e]];
      pairs.to()[e] = seats[pairs.to()[e]];
    }
    return new Members(groupOfRow, pairs);
  }

  static void assist(Share share, Payments payments) {
    Tallies tallies = new Tallies(share.graph(), share.runs()::isOwn, NOTHING, NOTHING);
    tallies.sum(0);
    tallies.ownPairs(payments);
  }
}

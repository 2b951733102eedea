package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.crosscut.bank.rings.Tallies;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;

/**
 * Answers the hub's watchlist. What it says of other banks' accounts is used for the sums and then
 * dropped: the bank keeps only its own members.
 */
final class RingScoring {
  private RingScoring() {}

  /** The ring candidate of each row that has one. */
  static Int2IntMap candidateOfRow(Watchlist list, int rows) {
    Int2IntMap candidates = new Int2IntOpenHashMap();
    for (int i = 0; i < list.seats().length && list.seats()[i] < rows; i++) {
      candidates.put(list.seats()[i], list.groups()[list.tally()[i]]);
    }
    return candidates;
  }

  /** Sends the sums. Collective. */
  static void answer(
      BuiltShare built, Post post, Watchlist list, NonMembers nonMembers, TableDraft table) {
    Graph graph = built.share().graph();
    Int2IntMap tallyOfSeat = new Int2IntOpenHashMap(list.seats(), list.tally());
    int[] seatOfVertex = post.map().seatOfVertex();
    int[] own = Indices.where(graph.owned(), v -> tallyOfSeat.containsKey(seatOfVertex[v]));
    int[] seats = Collectives.allGather(graph.team(), Tables.select(seatOfVertex, own));
    Tallies tallies =
        new Tallies(
            graph,
            built.share().runs()::isOwn,
            Collectives.allGather(graph.team(), Arrays.stream(own).map(graph::globalId).toArray()),
            Arrays.stream(seats).map(tallyOfSeat).toArray());
    double[] sums = new double[TallySums.FIELDS * list.tallies()];
    double[] parts = new double[sums.length];
    nonMembers.addTo(list, table, sums, parts);
    byte[] answer = tallies.sum(sums, parts);
    post.tellHub(TallySums.TOPIC, () -> answer);
  }
}

package org.crosscut.bank.round.close;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.BuiltShare;
import org.crosscut.bank.round.close.RingEvidence.Payer;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.ledger.Ring.Flow;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.ledger.Shards;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Credits;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What the members of ring candidates received from other banks. A bank has the exact amounts only
 * from mirrors, of which any may be missing or early. So the paying bank sends {@link Credits}, and
 * an amount counts as known only if it fits them.
 */
record RingIncome(BuiltShare built, Post post) {
  /** Tells each peer what its watched accounts were paid from here. Collective. */
  void tell(Watchlist list, List<Shards.Index> shards) {
    Pieces seats = post.map().seats();
    Int2IntMap seatOfPayee = seatsOfPayees(list);
    List<Flow> own =
        Parallel.map(
                seatOfPayee.isEmpty() ? 0 : shards.size(),
                i -> shards.get(i).paidTo(seatOfPayee::containsKey))
            .stream()
            .flatMap(paid -> paid.entrySet().stream())
            .map(paid ->
                new Flow(
                    seatOfPayee.get((int) paid.getKey()), post.bank(), paid.getValue(), Sum.ZERO))
            .toList();
    TreeMap<Integer, Sum> bySeat = new TreeMap<>();
    for (Flow flow : Gathering.atFirstRank(post.map().team(), own, Flow::write, Flow::read)) {
      bySeat.merge(flow.member(), flow.paid(), Sum::plus);
    }
    if (post.map().team().rank() > 0) return;
    for (int peer : peersIn(seats)) {
      int first = seats.start(peer);
      Credits credits = new Credits(seats.length(peer));
      bySeat
          .subMap(first, first + seats.length(peer))
          .forEach((seat, sum) -> add(credits, seat - first, sum));
      post.courier().send(peer, Credits.TOPIC, credits.encode());
    }
  }

  /** From the ledger's number to the seat, for all watched ghosts. Collective. */
  private Int2IntMap seatsOfPayees(Watchlist list) {
    Graph graph = built.share().graph();
    int[] seat = post.map().seatOfVertex();
    int rows = post.map().seats().rows();
    Int2IntMap watched = new Int2IntOpenHashMap(list.seats(), list.tally());
    int[] own = Indices.where(graph.owned(), v -> seat[v] >= rows && watched.containsKey(seat[v]));
    Int2IntMap seatOfVertex =
        allGather(Arrays.stream(own).map(graph::globalId), Arrays.stream(own).map(v -> seat[v]));
    int[] vertex = built.vertexOfPlace();
    int[] places = Indices.where(vertex.length, place -> seatOfVertex.containsKey(vertex[place]));
    return allGather(
        Arrays.stream(places).map(built.places()::idAt),
        Arrays.stream(places).map(place -> seatOfVertex.get(vertex[place])));
  }

  private Int2IntMap allGather(IntStream keys, IntStream values) {
    return new Int2IntOpenHashMap(
        Collectives.allGather(post.map().team(), keys.toArray()),
        Collectives.allGather(post.map().team(), values.toArray()));
  }

  /** Says whether an amount, by the mirrors, is what its payer's bank has saved. */
  interface Judge {
    Set<Payer> confirmed(Map<Payer, Sum> mirrored);
  }

  /** Waits, at rank 0, for the credits of each peer that pays any account here. */
  Judge hear() {
    Pieces paid = post.map().paid();
    List<Integer> peers = post.map().team().rank() == 0 ? peersIn(paid) : List.of();
    List<byte[]> heard =
        post.courier()
            .receiveAll(peers.stream().map(peer -> new Courier.From(peer, Credits.TOPIC)).toList());
    return mirrored -> {
      Map<Integer, List<Payer>> byBank =
          mirrored.keySet().stream().collect(groupingBy(Payer::bank));
      Set<Payer> confirmed = new HashSet<>();
      byBank.forEach((peer, payers) -> {
        Credits own = new Credits(paid.length(peer));
        payers.forEach(payer -> add(own, payer.place(), requireNonNull(mirrored.get(payer))));
        Set<Integer> places = own.confirmedBy(heard.get(peers.indexOf(peer)));
        payers.stream().filter(payer -> places.contains(payer.place())).forEach(confirmed::add);
      });
      return confirmed;
    };
  }

  private List<Integer> peersIn(Pieces lists) {
    return IntStream.range(0, post.spec().hub())
        .filter(peer -> lists.length(peer) > 0)
        .boxed()
        .toList();
  }

  private static void add(Credits credits, int place, Sum sum) {
    credits.add(place, sum.transfers(), sum.amount().doubleValue());
  }
}

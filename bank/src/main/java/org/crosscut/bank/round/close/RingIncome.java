package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.wire.Credits;
import org.jspecify.annotations.Nullable;

/**
 * What the members of ring candidates received from other banks. A bank has the exact amounts only
 * from mirrors, of which any may be missing or early. So the paying bank sends {@link Credits}, and
 * an amount counts as known only if it fits them. A sum here counts payments less reversals, also
 * in pairs that cancel. Rank 0 does it all.
 *
 * @param exact null in a round with banks that know only the rounded sums
 */
record RingIncome(Post post, @Nullable ExactIncome exact) {
  /** A peer that pays the member in a row, and whether the mirrors have what it has saved. */
  record Payer(int row, int peer, boolean isConfirmed) {}

  /** Tells each peer what its watched accounts, which go by their seats, were paid from here. */
  void tell(int[] watched, TreeMap<Integer, Sum> bySeat) {
    RowMap map = post.map();
    for (int peer = 0; peer < post.spec().hub(); peer++) {
      int first = map.ghostStart(peer);
      int end = map.ghostStart(peer + 1);
      if (Indices.between(watched, first, end).length == 0) continue;
      Credits credits = new Credits(end - first);
      bySeat.subMap(first, end).forEach((seat, sum) -> add(credits, seat - first, sum));
      post.courier().send(peer, Credits.TOPIC, credits.encode());
      if (exact != null) exact.expect(peer, List.copyOf(bySeat.subMap(first, end).values()));
    }
  }

  /** By peer, the places of the members in its list. */
  static List<int[]> placesOf(IntSet memberRows, Post post) {
    BitSet isMember = new BitSet();
    memberRows.forEach(isMember::set);
    return Parallel.map(
        post.spec().hub(),
        peer -> {
          int[] rows = post.map().paid(peer);
          return Indices.where(rows.length, place -> isMember.get(rows[place]));
        });
  }

  /**
   * Waits for the credits of each peer that pays a member here.
   *
   * @param mirrored is given a member's row and a peer
   */
  List<Payer> hear(List<int[]> placesByPeer, BiFunction<Integer, Integer, Sum> mirrored) {
    List<Courier.From> awaited =
        IntStream.range(0, post.spec().hub())
            .filter(peer -> placesByPeer.get(peer).length > 0)
            .mapToObj(peer -> new Courier.From(peer, Credits.TOPIC))
            .toList();
    List<byte[]> heard = post.courier().receiveAll(awaited);
    List<BitSet> fitting = new ArrayList<>();
    for (int i = 0; i < heard.size(); i++) {
      int peer = awaited.get(i).site();
      int[] rows = post.map().paid(peer);
      int[] places = placesByPeer.get(peer);
      Credits own = new Credits(rows.length);
      List<Sum> sums =
          IntStream.of(places).mapToObj(place -> mirrored.apply(rows[place], peer)).toList();
      for (int at = 0; at < places.length; at++) add(own, places[at], sums.get(at));
      Set<Integer> confirmed = own.confirmedBy(heard.get(i));
      BitSet fits = new BitSet();
      for (int at = 0; at < places.length; at++) fits.set(at, confirmed.contains(places[at]));
      fitting.add(fits);
      if (exact != null) exact.ask(peer, sums, fits);
    }
    if (exact != null) exact.settle();
    List<Payer> payers = new ArrayList<>();
    for (int i = 0; i < heard.size(); i++) {
      int peer = awaited.get(i).site();
      int[] rows = post.map().paid(peer);
      int[] places = placesByPeer.get(peer);
      for (int at = 0; at < places.length; at++) {
        payers.add(new Payer(rows[places[at]], peer, fitting.get(i).get(at)));
      }
    }
    return payers;
  }

  private static void add(Credits credits, int place, Sum sum) {
    credits.add(place, sum.transfers(), sum.amount().doubleValue());
  }
}

package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.build.Residue;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.ledger.Shards;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What the bank's accounts paid to and received from banks that are no members. That is no part of
 * the graph, but it leaves a group, and without it every household would look like a closed ring.
 * All non-members together weigh as one account. A bank that has left is one of them, though what
 * was saved until then is still among the pairs and the mirrors.
 */
final class NonMembers {
  private final Post post;
  private final Voters voters;
  private final AtomicIntegerArray checksums = new AtomicIntegerArray(Residue.BUCKETS);
  private final boolean hasAny;

  // Whether any pair, or a mirror in this rank's shards, is with a bank that has left.
  private final boolean paysStrangers;
  private volatile boolean isPaidByStrangers;

  /** Reads this rank's shards through. Collective. */
  NonMembers(Post post, Voters voters, Residue residue) {
    this.post = post;
    this.voters = voters;
    this.paysStrangers = Collectives.sum(post.team(), residue.paysStrangers() ? 1L : 0L) > 0;
    int[] shards = Search.shardsOf(post.team());
    boolean here =
        Parallel.map(shards.length, i -> read(shards[i])).contains(true) || paysStrangers;
    this.hasAny = Collectives.sum(post.team(), here ? 1L : 0L) > 0;
  }

  /** Returns whether the shard has any. */
  private boolean read(int shard) {
    boolean[] found = {false};
    Shards.OutsideVisitor note =
        (id, received, weight) -> {
          int checksum = (int) Hashing.mix(received ? ~id : id, Float.floatToRawIntBits(-weight));
          checksums.addAndGet(Residue.keyOf(id) & Residue.BUCKETS - 1, checksum);
          found[0] = true;
        };
    Shards.forEachOutside(voters.outside(shard), post.spec().weights(), note);
    Shards.forEachMirroredFrom(
        voters.mirrors(shard),
        this::hasLeft,
        post.spec().weights(),
        (id, received, weight) -> {
          isPaidByStrangers = true;
          note.visit(id, received, weight);
        });
    return found[0];
  }

  private boolean hasLeft(int bank) {
    return post.spec().placeOf(bank) < 0;
  }

  /** An account may have several. Every payee at a member has a seat. */
  private List<Shards.Outside> totals(int shard, Shards.Wanted wanted) {
    List<Shards.Outside> totals = new ArrayList<>(Shards.outside(voters.outside(shard), wanted));
    if (paysStrangers) {
      Shards.paidBy(voters.shard(shard), wanted, (_, payee) -> post.map().seatOfId(payee) < 0)
          .forEach(pair -> totals.add(new Shards.Outside(pair.account(), pair.sum(), Sum.ZERO)));
    }
    if (isPaidByStrangers) {
      int lastBank = post.spec().numbers().getLast();
      Shards.mirroredTo(voters.mirrors(shard), wanted, lastBank).stream()
          .filter(income -> hasLeft(income.bank()))
          .forEach(
              income -> totals.add(new Shards.Outside(income.account(), Sum.ZERO, income.sum())));
    }
    return totals;
  }

  /** Whether any of the bank's accounts has such payments. The same at every rank. */
  boolean hasAny() {
    return hasAny;
  }

  /** As {@link Residue#checksum}, of this rank's totals. */
  short checksum(int bucket) {
    return (short) checksums.get(bucket);
  }

  /**
   * Adds each tally's {@link TallySums#NON_MEMBERS}. Collective.
   *
   * @param parts counts the totals that are summed, as edges are for the other fields
   */
  void addTo(Watchlist list, double[] sums, double[] parts) {
    if (!hasAny) return;
    double[] weights = weights(post.map().idsOf(list.seats()));
    for (int i = 0; i < weights.length; i++) {
      int field = TallySums.FIELDS * list.tally()[i / 2] + TallySums.NON_MEMBERS;
      sums[field] += weights[i];
      parts[field] += weights[i] > 0 ? 1 : 0;
    }
  }

  /** For each id, the weight paid and then that received. Collective. */
  private double[] weights(int[] ids) {
    Int2IntMap place = new Int2IntOpenHashMap(ids, IntStream.range(0, ids.length).toArray());
    double[] weights = new double[2 * ids.length];
    Map<Integer, Sum> sums = new HashMap<>();
    for (Shards.Outside total : Search.byShard(post.team(), Arrays.stream(ids), this::totals)) {
      sums.merge(2 * place.get(total.account()), total.paid(), Sum::plus);
      sums.merge(2 * place.get(total.account()) + 1, total.received(), Sum::plus);
    }
    sums.forEach((at, sum) -> weights[at] = weightOf(sum));
    return Collectives.sum(post.team(), weights);
  }

  private float weightOf(Sum sum) {
    return sum.amount().signum() > 0
        ? post.spec().weights().of(sum.amount().doubleValue(), sum.transfers())
        : 0;
  }

  /** Answers the hub's {@linkplain Watchlist#SCREEN_TOPIC screen}. Collective. */
  void screen() {
    if (!hasAny) return;
    Watchlist list = Watchlist.decode(post.hearHub(Watchlist.SCREEN_TOPIC), post.map().rows());
    double[] sums = new double[TallySums.FIELDS * list.tallies()];
    double[] parts = new double[sums.length];
    addTo(list, sums, parts);
    post.tellHub(Watchlist.SCREEN_TOPIC, () -> TallySums.encode(sums, parts, 0));
  }
}

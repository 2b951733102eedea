package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.round.Voters;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Hashing;
import org.crosscut.base.Parallel;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.ledger.Ring.Sum;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What the bank's accounts paid to and received from banks that are no members. That is no part of
 * the graph, but it leaves a group, and without it every household would look like a closed ring.
 * All non-members together weigh as one account. Each rank holds some of the ledger's shards.
 */
final class NonMembers {
  private final Post post;
  private final Team team;
  private final Partition readers;
  private final List<Shard> shards;
  private final boolean hasAny;

  /**
   * The ledger's numbers of accounts, ascending, with each one's weight and its number of parts.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Shard(int[] accounts, float[] weight, byte[] directions) {}

  /** Collective. */
  NonMembers(Post post, Voters voters) {
    this.post = post;
    this.team = post.map().team();
    this.readers = Partition.even(Snapshot.SHARDS, team.size());
    int first = readers.first(team.rank());
    this.shards = Parallel.map(readers.count(team.rank()), i -> read(voters.outside(first + i)));
    this.hasAny =
        Collectives.sum(team, shards.stream().mapToLong(s -> s.accounts.length).sum()) > 0;
  }

  private Shard read(byte[] bytes) {
    List<Shards.Outside> totals = Shards.outside(bytes, _ -> true);
    Shard shard =
        new Shard(new int[totals.size()], new float[totals.size()], new byte[totals.size()]);
    Weighting weights = post.spec().weights();
    for (int i = 0; i < totals.size(); i++) {
      shard.accounts[i] = totals.get(i).account();
      for (Sum sum : List.of(totals.get(i).paid(), totals.get(i).received())) {
        if (sum.amount().signum() > 0) {
          shard.weight[i] += weights.of(sum.amount().doubleValue(), sum.transfers());
          shard.directions[i]++;
        }
      }
    }
    return shard;
  }

  /** Whether any of the bank's accounts has such payments. The same at every rank. */
  boolean hasAny() {
    return hasAny;
  }

  /** Adds this rank's totals to the buckets of {@link Activity}, whose number is a power of two. */
  void addChecksums(long[] buckets) {
    for (Shard shard : shards) {
      for (int i = 0; i < shard.accounts.length; i++) {
        int key = Activity.keyOf(shard.accounts[i]);
        buckets[key & buckets.length - 1] +=
            (short) Hashing.mix(~key, Float.floatToRawIntBits(shard.weight[i]));
      }
    }
  }

  /**
   * Adds this rank's part of each tally's {@link TallySums#NON_MEMBERS}. Collective.
   *
   * @param parts counts the totals that are summed, as edges are for the other fields
   */
  void addTo(Watchlist list, TableDraft table, double[] sums, double[] parts) {
    if (!hasAny) return;
    Int2IntMap tallyOfSeat = new Int2IntOpenHashMap(list.seats(), list.tally());
    int[] pairs = Collectives.allGather(team, table.inLedger(tallyOfSeat, post.bank()));
    IntStream.range(0, pairs.length / 2)
        .filter(i -> readers.owner(pairs[2 * i] % Snapshot.SHARDS) == team.rank())
        .forEach(i -> {
          Shard shard = shards.get(pairs[2 * i] % Snapshot.SHARDS - readers.first(team.rank()));
          int place = Arrays.binarySearch(shard.accounts, pairs[2 * i]);
          int field = TallySums.FIELDS * pairs[2 * i + 1] + TallySums.NON_MEMBERS;
          if (place >= 0) {
            sums[field] += shard.weight[place];
            parts[field] += shard.directions[place];
          }
        });
  }

  /** Answers the hub's {@linkplain Watchlist#SCREEN_TOPIC screen}. Collective. */
  void screen(Watchlist list, TableDraft table) {
    double[] sums = new double[TallySums.FIELDS * list.tallies()];
    double[] parts = new double[sums.length];
    addTo(list, table, sums, parts);
    byte[] answer = TallySums.encode(Collectives.sum(team, sums), Collectives.sum(team, parts), 0);
    post.tellHub(Watchlist.SCREEN_TOPIC, () -> answer);
  }
}

package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.store.DayTotals.Loose;

/**
 * The search's one pass over the cut. It fetches as the rest of the round does, but has shards of
 * its own, since the round is searching those that it has marked.
 */
record Scan(FlowBrief brief, Voters voters, Directory directory, Pool pool) implements ShardSource {
  private static final int SAMPLED_PAIRS = 4096;
  private static final int SAMPLED_PAIRS_A_SHARD = 1024;

  @Override
  public byte[] answer(int shard, byte[] request) {
    return voters.answer(shard, request);
  }

  @Override
  public byte[] piece(int shard, byte[] request) {
    return voters.piece(shard, request);
  }

  @Override
  public byte[] head(int partition) {
    return voters.head(partition);
  }

  /** Fills the pool, and scores its links. */
  Halves run() {
    double usualSum = usualSum();
    return new Rarity(directory, read(usualSum), pool, Sizes.of(usualSum)).halves();
  }

  private Habits read(double usualSum) {
    Habits habits = new Habits(directory.own(), usualSum);
    Supplier<Additions> waiting = Additions.to(habits, directory);
    var readers = new org.crosscut.base.Pool<>(() -> new Reader(this, habits, waiting.get()));
    Parallel.forEach(Snapshot.SHARDS, shard -> readers.use(reader -> reader.read(shard)));
    List<Reader> all = readers.all();
    Parallel.forEach(all.size(), reader -> all.get(reader).waiting.finish());

    return habits;
  }

  /** The median of a few pairs' sums. */
  private double usualSum() {
    DoubleArrayList sample = new DoubleArrayList();
    DaySums sums = new DaySums();
    PairDays days = new PairDays(brief.newestDay());
    for (int shard = 0; shard < Snapshot.SHARDS && sample.size() < SAMPLED_PAIRS; shard++) {
      sums.readOwned(shard(shard), sampler(sums, days, sample));
      sums.readMirrors(mirrors(shard), sampler(sums, days, sample));
    }
    double[] sorted = sample.toDoubleArray();
    Arrays.sort(sorted);
    return sorted.length == 0 ? 1 : sorted[sorted.length / 2];
  }

  private static Runnable sampler(DaySums sums, PairDays days, DoubleArrayList sample) {
    int most = sample.size() + SAMPLED_PAIRS_A_SHARD;
    return () -> {
      if (sample.size() < most) days.read(sums);
      for (int pair = 0; pair < sums.pairs() && sample.size() < most; pair++) {
        if (days.total(pair) > 0) sample.add(days.total(pair));
      }
    };
  }

  private static final class Reader {
    private final Scan scan;
    private final Directory directory;
    private final Habits habits;
    private final DaySums owned = new DaySums(this::siftOwned);
    private final DaySums mirrors = new DaySums(this::siftMirrors);
    private final DaySums whole = new DaySums();
    private final PairDays days;
    private final PlainSums plain;
    private final Pool.Filler links;
    private final Additions waiting;

    // By pair or sum of the batch.
    private int[] lines = {};
    private long[] additions = {};

    Reader(Scan scan, Habits habits, Additions waiting) {
      this.scan = scan;
      this.directory = scan.directory;
      this.habits = habits;
      this.days = new PairDays(scan.brief.newestDay());
      this.plain = new PlainSums(days.firstDay());
      this.links = scan.pool.new Filler();
      this.waiting = waiting;
    }

    void read(int shard) {
      owned.readOwned(scan.shard(shard), this::owned);
      mirrors.readMirrors(scan.mirrors(shard), this::mirrors);
      whole.readOutside(scan.outside(shard), this::outside);
      waiting.finish(shard);
      if (links.hasAskedTooMuch()) {
        links.restart();
        whole.readOwned(scan.shard(shard), () -> offerOwned(whole, days.read(whole)));
        whole.readMirrors(scan.mirrors(shard), () -> offerMirrors(whole, days.read(whole)));
      }
      links.finish(shard, directory::bankOf);
    }

    private void makeRoom(int size) {
      if (lines.length < size) {
        lines = new int[size + size / 2];
        additions = new long[lines.length];
      }
    }

    private int sift(Loose sums, int[] kept) {
      makeRoom(sums.size());
      return plain.sift(sums, links.leastSize(), habits, additions, kept);
    }

    /** Takes a batch's links, and what its pairs add at their payers. Returns how many links. */
    private int readBatch(DaySums sums) {
      int found = days.read(sums);
      makeRoom(sums.pairs());
      days.copyHabits(sums.pairs(), habits, additions);
      return found;
    }

    private int siftOwned(Loose sums, int[] kept) {
      int count = sift(sums, kept);
      addOwned(sums.size(), sums.keys());
      return count;
    }

    private void owned() {
      int found = readBatch(owned);
      addOwned(owned.pairs(), owned.keys());
      offerOwned(owned, found);
    }

    private void addOwned(int size, long[] keys) {
      addInShard(owned, size, keys);
      waiting.addAtPayees(size, keys, additions);
    }

    private int siftMirrors(Loose sums, int[] kept) {
      int count = sift(sums, kept);
      addMirrors(sums.size(), sums.keys());
      return count;
    }

    private void mirrors() {
      int found = readBatch(mirrors);
      addMirrors(mirrors.pairs(), mirrors.keys());
      offerMirrors(mirrors, found);
    }

    private void addMirrors(int size, long[] keys) {
      long[] all = additions;
      for (int i = 0; i < size; i++) {
        // A bank that has left counts as any other non-member does.
        long ifLeft = directory.placeOf(DaySums.payerBankOf(keys[i])) >> 31;
        all[i] = Habits.atPayee(all[i]) & ~(Habits.ACTIVE & ifLeft);
      }
      addInShard(mirrors, size, keys);
    }

    private void outside() {
      var _ = readBatch(whole);
      for (int pair = 0; pair < whole.pairs(); pair++) {
        long habit = additions[pair] & ~Habits.ACTIVE;
        additions[pair] = whole.isIncoming(pair) ? Habits.atPayee(habit) : habit;
      }
      addInShard(whole, whole.pairs(), whole.keys());
    }

    private void addInShard(DaySums sums, int size, long[] keys) {
      sums.copyLines(size, keys, lines);
      waiting.addInShard(size, lines, additions);
    }

    private void offerOwned(DaySums sums, int found) {
      int large = days.keepFrom(links.leastSize(), found);
      for (int link = 0; link < large; link++) offer(sums, link, -1);
    }

    private void offerMirrors(DaySums sums, int found) {
      int large = days.keepFrom(links.leastSize(), found);
      for (int link = 0; link < large; link++) {
        int payerBank = directory.placeOf(sums.payerBank(days.pair(link)));
        if (payerBank >= 0) offer(sums, link, payerBank);
      }
    }

    /** {@code payerBank} is the place of a mirror's, and else -1. */
    private void offer(DaySums sums, int link, int payerBank) {
      int pair = days.pair(link);
      int account = sums.account(pair);
      int other = sums.other(pair);
      int size = days.size(link);

      if (size >= links.leastSize()) {
        days.writePayments(sums, pair, links.add(account, other, payerBank, days.day(link), size));
      }
    }
  }
}

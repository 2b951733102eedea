package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;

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
    int[] isPaid = new int[brief.accounts() / Integer.SIZE + 1];
    var readers = new org.crosscut.base.Pool<>(() -> new Reader(this, habits, isPaid));
    Parallel.forEach(Snapshot.SHARDS, shard -> readers.use(reader -> reader.read(shard)));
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
    private final int[] isPaid;
    private final DaySums sums = new DaySums();
    private final PairDays days;
    private final Pool.Filler links;

    // By pair of the batch.
    private int[] accounts = {};
    private long[] additions = {};

    Reader(Scan scan, Habits habits, int[] isPaid) {
      this.isPaid = isPaid;
      this.scan = scan;
      this.directory = scan.directory;
      this.habits = habits;
      this.days = new PairDays(scan.brief.newestDay());
      this.links = scan.pool.new Filler();
    }

    void read(int shard) {
      sums.readOwned(scan.shard(shard), this::owned);
      sums.readMirrors(scan.mirrors(shard), this::mirrors);
      sums.readOutside(scan.outside(shard), this::outside);
      if (links.hasAskedTooMuch()) {
        links.restart();
        sums.readOwned(scan.shard(shard), () -> offerOwned(days.read(sums)));
        sums.readMirrors(scan.mirrors(shard), () -> offerMirrors(days.read(sums)));
      }
      links.finish(shard, directory::bankOf);
    }

    /** Takes a batch's links and accounts. Returns how many links. */
    private int readBatch() {
      int found = days.read(sums);
      if (accounts.length < sums.pairs()) {
        accounts = new int[sums.pairs() + sums.pairs() / 2];
        additions = new long[accounts.length];
      }
      sums.copyAccounts(accounts);
      return found;
    }

    private void copyHabitsAtPayees() {
      long[] all = additions;
      days.copyHabits(sums.pairs(), habits, all);
      for (int pair = 0, end = sums.pairs(); pair < end; pair++) {
        all[pair] = Habits.atPayee(all[pair]);
      }
    }

    private void addInShard() {
      add(Habits.joinRunsInPlace(sums.pairs(), accounts, additions));
    }

    private void add(int count) {
      directory.toSlots(count, accounts);
      habits.add(count, accounts, additions);
    }

    private void owned() {
      int found = readBatch();
      days.copyHabits(sums.pairs(), habits, additions);
      addInShard();
      sums.copyPayees(accounts);
      copyHabitsAtPayees();
      add(Habits.keepNewsInPlace(sums.pairs(), accounts, additions, isPaid));
      offerOwned(found);
    }

    private void mirrors() {
      int found = readBatch();
      copyHabitsAtPayees();
      for (int pair = 0; pair < sums.pairs(); pair++) {
        // A bank that has left counts as any other non-member does.
        if (directory.placeOf(sums.payerBank(pair)) < 0) {
          additions[pair] = Habits.atPayee(habits.of(days.before(pair), 0));
        }
      }
      addInShard();
      offerMirrors(found);
    }

    private void outside() {
      var _ = readBatch();
      for (int pair = 0; pair < sums.pairs(); pair++) {
        long habit = habits.of(days.before(pair), 0);
        additions[pair] = sums.isIncoming(pair) ? Habits.atPayee(habit) : habit;
      }
      addInShard();
    }

    private void offerOwned(int found) {
      int large = days.keepFrom(links.leastSize(), found);
      for (int link = 0; link < large; link++) offer(link, -1);
    }

    private void offerMirrors(int found) {
      int large = days.keepFrom(links.leastSize(), found);
      for (int link = 0; link < large; link++) {
        int payerBank = directory.placeOf(sums.payerBank(days.pair(link)));
        if (payerBank >= 0) offer(link, payerBank);
      }
    }

    /** {@code payerBank} is the place of a mirror's, and else -1. */
    private void offer(int link, int payerBank) {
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

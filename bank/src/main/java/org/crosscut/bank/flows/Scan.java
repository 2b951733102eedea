package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;
import org.crosscut.bank.round.Voters;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.DaySums;
import org.crosscut.ledger.Snapshot;

/** The search's one pass over the cut. */
record Scan(FlowBrief brief, Voters voters, Directory directory, Pool pool) {
  private static final int SAMPLED_PAIRS = 4096;
  private static final int SAMPLED_PAIRS_A_SHARD = 1024;

  /** Fills the pool, and returns what scores its links. */
  Rarity run() {
    double usualSum = usualSum();
    Habits habits = new Habits(directory.size(), usualSum);
    Parallel.forEach(
        Snapshot.SHARDS,
        shard -> {
          Pool.Filler links = pool.new Filler();
          try (Habits.Adder adder = habits.new Adder()) {
            read(DaySums.ofOwned(voters.shard(shard)), adder, links);
            read(DaySums.ofMirrors(voters.mirrors(shard)), adder, links);
            readOutside(DaySums.ofOutside(voters.outside(shard)), adder);
          }
          links.finish(shard, directory);
        });
    return new Rarity(directory, habits, pool, Sizes.of(usualSum));
  }

  /** The median of a few pairs' sums. */
  private double usualSum() {
    DoubleArrayList sums = new DoubleArrayList();
    PairDays days = new PairDays(brief.newestDay());
    for (int shard = 0; shard < Snapshot.SHARDS && sums.size() < SAMPLED_PAIRS; shard++) {
      for (DaySums pair :
          List.of(DaySums.ofOwned(voters.shard(shard)), DaySums.ofMirrors(voters.mirrors(shard)))) {
        for (int left = SAMPLED_PAIRS_A_SHARD; left > 0 && pair.next(); left--) {
          days.read(pair);
          if (days.total() > 0) sums.add(days.total());
        }
      }
    }
    return sums.doubleStream().sorted().skip(sums.size() / 2).findFirst().orElse(1);
  }

  private void read(DaySums pair, Habits.Adder habits, Pool.Filler links) {
    PairDays days = new PairDays(brief.newestDay());
    while (pair.next()) readPair(pair, days, habits, links);
  }

  private void readPair(DaySums pair, PairDays days, Habits.Adder habits, Pool.Filler links) {
    int found = days.read(pair);
    boolean isMirror = pair.isIncoming();
    int payerBank = isMirror ? directory.placeOf(pair.payerBank()) : -1;
    if (days.total() <= 0 || (isMirror && payerBank < 0)) return;
    int account = pair.account();
    int other = pair.other();
    habits.add(account, isMirror, days.before());
    if (!isMirror) habits.add(other, true, days.before());
    for (int link = 0; link < found; link++) {
      boolean isWatched = directory.isWatched(account) || (!isMirror && directory.isWatched(other));
      if (links.wants(days.size(link), isWatched)) {
        days.writePayments(
            pair, links.add(account, other, payerBank, days.day(link), days.size(link), isWatched));
      }
    }
  }

  private void readOutside(DaySums pair, Habits.Adder habits) {
    PairDays days = new PairDays(brief.newestDay());
    while (pair.next()) {
      days.read(pair);
      habits.addOutside(pair.account(), pair.isIncoming(), days.before());
    }
  }
}

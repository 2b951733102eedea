package org.crosscut.bank.flows;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.crosscut.base.Parallel;

/**
 * This bank's ends of some live links, by account and then by day, with what comes in first. Two
 * ends at one account make a joint if they are near in that order, and lead to different accounts.
 * Joints are found anew whenever they are needed.
 */
final class Joints {
  static final int PARTS = 256;

  /** So the work for an end is bounded, however many its account has. */
  private static final int MOST_ENDS_APART = 16;

  private static final int GRAIN = 1 << 18;
  private static final int DAY_AT = Integer.SIZE + 1;
  private static final int ACCOUNT_AT = DAY_AT + 6;

  /** Hears of a joint, with its score in points. */
  interface Visitor {
    void visit(int earlierEnd, int laterEnd, int score, boolean isPassedOn);
  }

  private final LiveLinks live;
  private final Directory directory;
  private final Scoring scoring;
  private final byte[] scores = new byte[cell(2, 0, 0)];

  /** By account modulo the parts, sorted keys: the rest of the account, day:6 isPayer:1 end:32. */
  private final long[][] parts = new long[PARTS][];

  Joints(LiveLinks live, Directory directory, Scoring scoring) {
    this(live, _ -> true, directory, scoring, false);
  }

  private Joints(
      LiveLinks live,
      IntPredicate included,
      Directory directory,
      Scoring scoring,
      boolean isForHub) {
    this.live = live;
    this.directory = directory;
    this.scoring = scoring;
    for (int turn = -1; turn <= 1; turn++) {
      for (int apart = 0; apart <= Scoring.MOST_SIZES_APART; apart++) {
        for (int days = 0; days <= Scoring.MOST_DAYS_APART; days++) {
          scores[cell(turn, apart, days)] =
              (byte)
                  (isForHub
                      ? scoring.jointForHub(turn, apart, days)
                      : scoring.joint(turn, apart, days));
        }
      }
    }
    List<List<LongArrayList>> chunks =
        Parallel.mapRanges(live.size(), GRAIN, (from, to) -> keys(from, to, included));
    Parallel.forEach(
        PARTS,
        part -> {
          LongArrayList some = new LongArrayList();
          chunks.forEach(keys -> some.addAll(keys.get(part)));
          long[] all = some.toLongArray();
          Arrays.sort(all);
          parts[part] = withNeighbours(all);
        });
  }

  /** By part. */
  private List<LongArrayList> keys(int from, int to, IntPredicate included) {
    List<LongArrayList> keys = Stream.generate(LongArrayList::new).limit(PARTS).toList();
    for (int link = from; link < to; link++) {
      if (!included.test(link)) continue;
      add(live.nearEnd(link), keys);
      if (live.pool().isInner(live.link(link))) add(live.nearEnd(link) ^ 1, keys);
    }
    return keys;
  }

  /** Leaves out the ends that are near no other, as most are. */
  private static long[] withNeighbours(long[] keys) {
    LongArrayList kept = new LongArrayList();
    for (int i = 0; i < keys.length; i++) {
      if ((i > 0 && daysApart(keys[i - 1], keys[i]) <= Scoring.MOST_DAYS_APART)
          || (i + 1 < keys.length && daysApart(keys[i], keys[i + 1]) <= Scoring.MOST_DAYS_APART)) {
        kept.add(keys[i]);
      }
    }
    return kept.toLongArray();
  }

  /** Days take five of their six bits, so the next account is over 32 days on. */
  private static long daysApart(long key, long later) {
    return (later >>> DAY_AT) - (key >>> DAY_AT);
  }

  private static int cell(int turn, int sizesApart, int days) {
    return ((turn + 1) * (Scoring.MOST_SIZES_APART + 1) + sizesApart)
            * (Scoring.MOST_DAYS_APART + 1)
        + days;
  }

  /** The joints of only some of the live links, scored as the hub is told. */
  Joints forHub(BitSet links) {
    return new Joints(live, links::get, directory, scoring, true);
  }

  private void add(int end, List<LongArrayList> keys) {
    int account = live.account(end);
    long day = live.pool().day(live.link(end / 2));
    keys.get(account % PARTS)
        .add(
            (long) (account / PARTS) << ACCOUNT_AT
                | day << DAY_AT
                | (end & 1L) << Integer.SIZE
                | end);
  }

  /** Visits the joints of one part of the accounts. No end is in two parts. */
  void forEach(int part, Visitor visitor) {
    long[] keys = parts[part];
    Pool pool = live.pool();
    int[] sizes = new int[keys.length];
    long[] farAccounts = new long[keys.length];
    // In short loops the cache's misses overlap.
    int[] links = new int[keys.length];
    for (int i = 0; i < keys.length; i++) links[i] = live.link((int) keys[i] / 2);
    int[] tags = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      int atPayer = -((int) keys[i] & 1);
      tags[i] = pool.other(links[i]) & atPayer | pool.account(links[i]) & ~atPayer;
      sizes[i] = pool.size(links[i]);
    }
    for (int i = 0; i < keys.length; i++) tags[i] = directory.tag(tags[i]);
    for (int i = 0; i < keys.length; i++) {
      int tag = pool.isIncoming(links[i]) ? pool.other(links[i]) : tags[i];
      farAccounts[i] = (long) tag << Integer.SIZE | pool.peer(links[i]);
    }
    for (int i = 0; i < keys.length; i++) {
      for (int j = i + 1; j < keys.length && j <= i + MOST_ENDS_APART; j++) {
        long days = daysApart(keys[i], keys[j]);
        if (days > Scoring.MOST_DAYS_APART) break;
        int turn = ((int) keys[j] & 1) - ((int) keys[i] & 1);
        if (farAccounts[i] == farAccounts[j]) continue;
        int apart = Math.abs(sizes[i] - sizes[j]);
        int score = scores[cell(turn, Math.min(apart, Scoring.MOST_SIZES_APART), (int) days)];
        visitor.visit((int) keys[i], (int) keys[j], score, turn > 0 && Scoring.areAlike(apart));
      }
    }
  }
}

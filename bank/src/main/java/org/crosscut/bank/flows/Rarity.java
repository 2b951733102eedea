package org.crosscut.bank.flows;

import java.util.BitSet;
import org.crosscut.ledger.Snapshot;
import org.crosscut.protocol.flows.FlowList;

/**
 * Scores a link's end, which is its <em>half</em>: how rare a link of that size is at this bank,
 * and how much rarer among accounts of that {@linkplain Habits#kind kind}. It goes by the bank's
 * own links, and needs no labels.
 */
final class Rarity {
  /** Sizes are counted in bands of half a doubling, around that of a usual pair's sum. */
  private static final int BANDS = 64;

  private static final int STEPS_A_BAND = Sizes.STEPS_A_DOUBLING / 2;
  private static final int BANDS_BELOW_USUAL = 20;

  /** A kind's rates are taken as if it had so many more accounts, which are average. */
  private static final int AVERAGE_ACCOUNTS = 20;

  private static final int MOST_LINKS = 255;

  private final Pool pool;
  private final int lowestSize;
  private final int active;
  private final BitSet busy;

  /**
   * For payers and for payees, by account: its links, up to a limit, and in the low byte its kind.
   */
  private final char[][] traits;

  /** By list and then by {@link #cell}, in units. */
  private final float[][] scores = new float[Scoring.LISTS.size()][2 * Habits.KINDS * BANDS];

  /** By list and then by an account's links, in units. */
  private final float[][] crowding = new float[Scoring.LISTS.size()][MOST_LINKS + 1];

  private long inner;
  private long paid;

  Rarity(Directory directory, Habits habits, Pool pool, int usualSize) {
    this.pool = pool;
    this.lowestSize = usualSize - BANDS_BELOW_USUAL * STEPS_A_BAND;
    this.traits = new char[2][directory.size()];
    int[][] accounts = new int[2][Habits.KINDS];
    BitSet own = new BitSet(directory.size());
    for (int account = 0; account < directory.size(); account++) {
      if (!directory.isOwn(account) || !habits.isActive(account)) continue;
      own.set(account);
      for (int side = 0; side < 2; side++) {
        traits[side][account] = (char) habits.kind(account, side == 1);
        accounts[side][traits[side][account]]++;
      }
    }
    this.active = own.cardinality();
    this.busy = habits.busiest(own);
    int[] links = new int[2 * Habits.KINDS * BANDS];
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) count(shard, links);
    for (int side = 0; side < 2; side++) score(side, links, accounts[side]);
    for (int list = 0; list < crowding.length; list++) {
      for (int count = 1; count <= MOST_LINKS; count++) {
        crowding[list][count] = (float) (Scoring.LISTS.get(list).byCrowd() * StrictMath.log(count));
      }
    }
  }

  private void count(int shard, int[] links) {
    for (int link = pool.first(shard); link < pool.end(shard); link++) {
      count(pool.isIncoming(link) ? 1 : 0, pool.account(link), link, links);
      if (pool.isInner(link)) count(1, pool.other(link), link, links);
      inner += pool.isInner(link) ? 1 : 0;
      paid += pool.isIncoming(link) ? 0 : 1;
    }
  }

  private void count(int side, int account, int link, int[] links) {
    int trait = traits[side][account];
    links[cell(side, trait % Habits.KINDS, band(link))]++;
    if (trait / Habits.KINDS < MOST_LINKS) traits[side][account] = (char) (trait + Habits.KINDS);
  }

  /** From the largest links down, since a band's rate counts all that are at least as large. */
  private void score(int side, int[] links, int[] accounts) {
    long[] larger = new long[Habits.KINDS];
    long all = 1;
    for (int band = BANDS - 1; band >= 0; band--) {
      for (int kind = 0; kind < Habits.KINDS; kind++) {
        larger[kind] += links[cell(side, kind, band)];
        all += links[cell(side, kind, band)];
      }
      double rate = (double) all / Math.max(1, active);
      for (int kind = 0; kind < Habits.KINDS; kind++) {
        if (accounts[kind] == 0) continue;
        // A link is no precedent for itself, which in a small kind would outweigh all else.
        double ofKind =
            (Math.max(0, larger[kind] - 1) + AVERAGE_ACCOUNTS * rate)
                / (accounts[kind] + AVERAGE_ACCOUNTS);
        for (int list = 0; list < scores.length; list++) {
          scores[list][cell(side, kind, band)] =
              (float) Scoring.LISTS.get(list).rarity(rate, ofKind, kind == 0);
        }
      }
    }
  }

  private int band(int link) {
    return Math.clamp((pool.size(link) - lowestSize) / STEPS_A_BAND, 0, BANDS - 1);
  }

  private static int cell(int side, int kind, int band) {
    return (side * Habits.KINDS + kind) * BANDS + band;
  }

  /** How many of the bank's accounts have a pair. */
  int active() {
    return active;
  }

  /** Whether this bank's ends of the link belong on the list. */
  boolean admits(int list, int link) {
    return list == FlowList.MAIN.ordinal()
        || (busy.get(pool.account(link)) && (!pool.isInner(link) || busy.get(pool.other(link))));
  }

  /** In points, all that this bank has for the link: its half, or the two of an inner link. */
  int points(int list, int link) {
    int half = half(list, pool.isIncoming(link) ? 1 : 0, pool.account(link), link);
    if (!pool.isInner(link)) return half;
    return half
        + half(list, 1, pool.other(link), link)
        - Scoring.points(Scoring.LISTS.get(list).inside() * inner / paid);
  }

  private int half(int list, int side, int account, int link) {
    int trait = traits[side][account];
    return Scoring.points(
        scores[list][cell(side, trait % Habits.KINDS, band(link))]
            - crowding[list][trait / Habits.KINDS]);
  }
}

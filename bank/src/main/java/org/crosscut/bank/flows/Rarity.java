package org.crosscut.bank.flows;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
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

  private static final int MOST_LINKS = 127;
  private static final int LINKS_AT = Byte.SIZE + 1;
  private static final int BUSY = Habits.KINDS;

  private final Directory directory;
  private final Pool pool;
  private final int lowestSize;

  /** For each account as a payer and then as a payee: links:7 isBusy:1 kind:8. */
  private final char[] traits;

  /** By side and kind, the active accounts. */
  private final int[][] accounts = new int[2][Habits.KINDS];

  /** By list and then by {@link #cell}, in units. */
  private final float[][] scores = new float[Scoring.LISTS.size()][2 * Habits.KINDS * BANDS];

  /** By list and then by an account's links, in units. */
  private final float[][] crowding = new float[Scoring.LISTS.size()][MOST_LINKS + 1];

  /** By {@link Pool#way}, the links. */
  private final long[] ways = new long[Pool.WAYS];

  private final int active;

  Rarity(Directory directory, Habits habits, Pool pool, int usualSize) {
    this.directory = directory;
    this.pool = pool;
    this.lowestSize = usualSize - BANDS_BELOW_USUAL * STEPS_A_BAND;
    this.traits = new char[2 * directory.own() + 2];
    int ordinary = habits.mostOrdinaryTurnover();
    for (int[][] some :
        Parallel.mapRanges(
            directory.own(), Habits.GRAIN, (from, to) -> note(from, to, habits, ordinary))) {
      for (int side = 0; side < 2; side++) addTo(accounts[side], some[side]);
    }
    this.active = Arrays.stream(accounts[0]).sum();
    for (int list = 0; list < crowding.length; list++) {
      for (int count = 1; count <= MOST_LINKS; count++) {
        crowding[list][count] = (float) Scoring.LISTS.get(list).crowding(count);
      }
    }
  }

  /** Returns these accounts' part of {@link #accounts}. */
  private int[][] note(int from, int to, Habits habits, int ordinaryTurnover) {
    int[][] counts = new int[2][Habits.KINDS];
    for (int account = from; account < to; account++) {
      if (!habits.isActive(account)) continue;
      int busy = (ordinaryTurnover - habits.turnover(account)) >> 31 & BUSY;
      for (int side = 0; side < 2; side++) {
        int kind = habits.kind(account, side == 1);
        traits[2 * account + side] = (char) (kind | busy);
        counts[side][kind]++;
      }
    }
    return counts;
  }

  private static void addTo(int[] sums, int[] part) {
    for (int i = 0; i < sums.length; i++) sums[i] += part[i];
  }

  Halves halves() {
    var parts = new org.crosscut.base.Pool<>(() -> new int[2 * Habits.KINDS * BANDS]);
    Parallel.forEach(Snapshot.SHARDS, shard -> parts.use(part -> count(shard, part)));
    int[] links = new int[2 * Habits.KINDS * BANDS];
    parts.all().forEach(part -> addTo(links, part));
    for (int side = 0; side < 2; side++) score(side, links, accounts[side]);
    byte[][] points = new byte[scores.length][pool.limit()];
    for (byte[] ofList : points) Arrays.fill(ofList, Halves.LEFT_OUT);
    Parallel.forEach(Snapshot.SHARDS, shard -> give(shard, points));
    return new Halves(
        active, IntStream.range(0, points.length).map(this::inside).toArray(), points);
  }

  private int inside(int list) {
    return Scoring.points(Scoring.LISTS.get(list).inside() * ways[0] / (ways[0] + ways[1]));
  }

  /**
   * For each link of a shard, the places of its near and its far end among the traits. A far end at
   * another bank has the last place. In flat loops, here and below, the cache's misses overlap.
   */
  private int[] ends(int shard) {
    int first = pool.first(shard);
    int[] ends = new int[2 * (pool.end(shard) - first)];
    for (int i = 0, link = first; i < ends.length; i += 2, link++) {
      ends[i] = pool.account(link);
      ends[i + 1] = pool.other(link) & pool.way(link) - 1 >> 31;
    }
    directory.toSlots(ends.length, ends);
    int none = traits.length - 1;
    for (int i = 0, link = first; i < ends.length; i += 2, link++) {
      int way = pool.way(link);
      ends[i] = 2 * ends[i] + way / 2;
      ends[i + 1] = none + (2 * ends[i + 1] + 1 - none & way - 1 >> 31);
    }
    return ends;
  }

  private char[] traitsAt(int[] ends) {
    char[] all = traits;
    char[] found = new char[ends.length];
    Hoist.arrays(ends, all, found);
    for (int i = 0; i < ends.length; i++) found[i] = all[ends[i]];
    return found;
  }

  private void count(int shard, int[] links) {
    int[] ends = ends(shard);
    char[] found = traitsAt(ends);
    int[] byWay = new int[Pool.WAYS];
    for (int i = 0, link = pool.first(shard); i < ends.length; i += 2, link++) {
      int way = pool.way(link);
      int band = band(link);
      links[cell(ends[i] & 1, found[i] % Habits.KINDS, band)]++;
      links[cell(1, found[i + 1] % Habits.KINDS, band)] += way - 1 >>> 31;
      byWay[way]++;
    }
    addLinks(ends, byWay);
  }

  private synchronized void addLinks(int[] ends, int[] byWay) {
    char[] all = traits;
    Hoist.arrays(ends, all);
    for (int end : ends) {
      int trait = all[end];
      all[end] = (char) (trait + ((trait >> LINKS_AT) - MOST_LINKS >>> 31 << LINKS_AT));
    }
    for (int way = 0; way < Pool.WAYS; way++) ways[way] += byWay[way];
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
              (float) Scoring.LISTS.get(list).rarity(rate, ofKind, kind);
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

  private void give(int shard, byte[][] points) {
    int[] ends = ends(shard);
    char[] found = traitsAt(ends);
    for (int list = 0; list < points.length; list++) {
      int needed = list == FlowList.BUSY.ordinal() ? BUSY : 0;
      int inside = inside(list);
      for (int i = 0, link = pool.first(shard); i < ends.length; i += 2, link++) {
        int ifInner = pool.way(link) - 1 >> 31;
        if ((found[i] & (found[i + 1] | ~ifInner) & needed) != needed) continue;
        int band = band(link);
        int sum =
            half(list, ends[i] & 1, found[i], band)
                + (half(list, 1, found[i + 1], band) - inside & ifInner);
        points[list][link] = (byte) Math.clamp(sum, Halves.LEFT_OUT + 1, Byte.MAX_VALUE);
      }
    }
  }

  private int half(int list, int side, int trait, int band) {
    return Scoring.points(
        scores[list][cell(side, trait % Habits.KINDS, band)] - crowding[list][trait >> LINKS_AT]);
  }
}

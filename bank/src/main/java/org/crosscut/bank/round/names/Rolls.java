package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosscut.bank.align.Roll;
import org.crosscut.base.Counts;
import org.crosscut.base.HashOrder;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.ledger.Names;

/**
 * A {@link Directory}'s accounts in the order of pseudonyms. Each bank's are dealt into bins, which
 * are equal ranges of the hash, and each bin is sorted within the cache. All that is known of an
 * account travels with it, so nothing need be looked up by id afterwards.
 */
final class Rolls {
  private static final int ACCOUNTS_A_BIN = 1 << 15;
  private static final int LEAST_GRAIN = 1 << 16;
  private static final int MOST_CHUNKS = 64;

  private final int[] first;
  private final int[] ids;
  private final int[] tags;

  // By bank.
  private final long[][] hashes;
  private final int[][] checks;
  private final int[] bins;
  private final int[] firstBin;

  /** The arrays are by id. Other banks' accounts with a negative tag lose their holder. */
  Rolls(int self, int banks, short[] holder, long[] hash, int[] check, int[] tag) {
    int grain = Math.max(LEAST_GRAIN, Math.ceilDiv(holder.length, MOST_CHUNKS));
    int[] sizes = new int[banks + 1];
    for (int[] some :
        Parallel.mapRanges(
            holder.length, grain, (from, to) -> choose(self, banks, holder, tag, from, to))) {
      for (int bank = 0; bank < banks; bank++) sizes[bank] += some[bank + 1];
    }
    this.first = sizes.clone();
    int total = Counts.toStartsInPlace(first);
    this.hashes = new long[banks][];
    this.checks = new int[banks][];
    int[][] columns = new int[2][];
    // Fresh memory is slow, so all cores fetch it, the largest parts first.
    Parallel.forEach(
        columns.length + 2 * banks,
        i -> {
          int bank = Math.floorMod(self + i / 2 - 1, banks);
          if (i < columns.length) columns[i] = new int[total];
          else if (i % 2 == 0) hashes[bank] = new long[sizes[bank]];
          else checks[bank] = new int[sizes[bank]];
        });
    this.ids = columns[0];
    this.tags = columns[1];
    this.bins = Arrays.stream(sizes).map(size -> Math.ceilDiv(size, ACCOUNTS_A_BIN)).toArray();
    this.firstBin = bins.clone();
    int[] starts = new int[Counts.toStartsInPlace(firstBin) + 1];
    int[][] next =
        Parallel.mapRanges(holder.length, grain, (from, to) -> count(holder, hash, from, to))
            .toArray(int[][]::new);
    int[] bankOfBin = new int[starts.length - 1];
    for (int bin = 0, bank = 0; bin < bankOfBin.length; bin++) {
      starts[bin + 1] = Counts.toStartsInPlace(next, bin, starts[bin]);
      while (firstBin[bank + 1] <= bin) bank++;
      bankOfBin[bin] = bank;
    }
    Parallel.forRange(
        holder.length,
        grain,
        (from, to) -> deal(holder, hash, check, tag, from, to, next[from / grain]));
    Parallel.forEach(bankOfBin.length, bin -> sort(bankOfBin[bin], starts[bin], starts[bin + 1]));
  }

  /** Returns how many each bank has, by one more than its place. */
  private static int[] choose(int self, int banks, short[] holder, int[] tag, int from, int to) {
    int[] sizes = new int[banks + 1];
    for (int id = from; id < to; id++) {
      if (tag[id] < 0 && holder[id] != self) holder[id] = -1;
      sizes[holder[id] + 1]++;
    }
    return sizes;
  }

  private int binOf(int bank, long hash) {
    return firstBin[bank] + Names.rangeOf(hash, bins[bank]);
  }

  private int[] count(short[] holder, long[] hash, int from, int to) {
    int[] counts = new int[firstBin[hashes.length]];
    for (int id = from; id < to; id++) {
      if (holder[id] >= 0) counts[binOf(holder[id], hash[id])]++;
    }
    return counts;
  }

  private void deal(
      short[] holder, long[] hash, int[] check, int[] tag, int from, int to, int[] next) {
    for (int id = from; id < to; id++) {
      int bank = holder[id];
      if (bank < 0) continue;
      int place = next[binOf(bank, hash[id])]++;
      ids[place] = id;
      tags[place] = tag[id];
      hashes[bank][place - first[bank]] = hash[id];
      checks[bank][place - first[bank]] = check[id];
    }
  }

  private void sort(int bank, int from, int to) {
    int at = from - first[bank];
    long[] hash = Arrays.copyOfRange(hashes[bank], at, at + to - from);
    int[] check = checks[bank];
    long[] alongRange = new long[hash.length];
    for (int i = 0; i < hash.length; i++) alongRange[i] = hash[i] * bins[bank];
    int[] order =
        HashOrder.sort(alongRange, (a, b) -> Integer.compare(check[at + a], check[at + b]));
    long[] sorted = hashes[bank];
    for (int i = 0; i < order.length; i++) sorted[at + i] = hash[order[i]];
    permute(check, at, order);
    permute(ids, from, order);
    permute(tags, from, order);
  }

  private static void permute(int[] values, int from, int[] order) {
    int[] before = Arrays.copyOfRange(values, from, from + order.length);
    for (int i = 0; i < order.length; i++) values[from + i] = before[order[i]];
  }

  int[] ids() {
    return ids;
  }

  List<Roll> byBank() {
    return Parallel.map(
        hashes.length,
        bank ->
            new Roll(
                Arrays.copyOfRange(ids, first[bank], first[bank + 1]), hashes[bank], checks[bank]));
  }

  /** The places in a bank's roll whose tags are not negative. */
  BitSet tagged(int bank) {
    int from = first[bank];
    return Indices.setWhere(first[bank + 1] - from, place -> tags[from + place] >= 0);
  }
}

package org.crosscut.bank.round.names;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bank.align.Roll;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.Parallel;
import org.crosscut.base.Pool;
import org.crosscut.ledger.Names;

/**
 * A {@link Directory}'s accounts in the order of pseudonyms. Each bank's are dealt into bins, which
 * are equal ranges of the hash, and each bin is sorted within the cache.
 */
final class Rolls {
  private static final int ACCOUNTS_A_BIN = 1 << 15;
  private static final int LEAST_GRAIN = 1 << 16;
  private static final int MOST_CHUNKS = 64;

  // By bank.
  private final int[][] ids;
  private final long[][] hashes;
  private final int[][] checks;
  private final int[] bins;
  private final int[] firstBin;

  /** By bank. */
  static List<Roll> of(Directory all, int self, int banks) {
    Rolls rolls = new Rolls(all, self, banks);
    return IntStream.range(0, banks)
        .mapToObj(bank -> new Roll(rolls.ids[bank], rolls.hashes[bank], rolls.checks[bank]))
        .toList();
  }

  private Rolls(Directory all, int self, int banks) {
    int accounts = all.holder.length;
    int grain = Math.max(LEAST_GRAIN, Math.ceilDiv(accounts, MOST_CHUNKS));
    int[] sizes = new int[banks + 1];
    for (int[] some :
        Parallel.mapRanges(accounts, grain, (from, to) -> sizes(banks, all.holder, from, to))) {
      for (int bank = 0; bank < banks; bank++) sizes[bank] += some[bank + 1];
    }
    this.ids = new int[banks][];
    this.hashes = new long[banks][];
    this.checks = new int[banks][];
    // Fresh memory is slow, so all cores fetch it, the largest parts first.
    Parallel.forEach(
        3 * banks,
        i -> {
          int bank = (self + i / 3) % banks;
          if (i % 3 == 0) hashes[bank] = new long[sizes[bank]];
          else (i % 3 == 1 ? ids : checks)[bank] = new int[sizes[bank]];
        });
    this.bins = Arrays.stream(sizes).map(size -> Math.ceilDiv(size, ACCOUNTS_A_BIN)).toArray();
    this.firstBin = bins.clone();
    int[] bankOfBin = new int[Counts.toStartsInPlace(firstBin)];
    int[][] next =
        Parallel.mapRanges(accounts, grain, (from, to) -> count(all.holder, all.hash, from, to))
            .toArray(int[][]::new);
    int[] starts = new int[bankOfBin.length];
    int[] ends = new int[bankOfBin.length];
    for (int bin = 0, bank = 0; bin < bankOfBin.length; bin++) {
      while (firstBin[bank + 1] <= bin) bank++;
      bankOfBin[bin] = bank;
      starts[bin] = bin == firstBin[bank] ? 0 : ends[bin - 1];
      ends[bin] = Counts.toStartsInPlace(next, bin, starts[bin]);
    }
    Parallel.forRange(accounts, grain, (from, to) -> deal(all, from, to, next[from / grain]));
    Pool<Sorter> sorters = new Pool<>(Sorter::new);
    Parallel.forEach(
        bankOfBin.length,
        bin -> sorters.use(its -> its.sort(bankOfBin[bin], starts[bin], ends[bin])));
  }

  /** How many each bank has, by one more than its place. */
  private static int[] sizes(int banks, short[] holder, int from, int to) {
    int[] sizes = new int[banks + 1];
    for (int id = from; id < to; id++) sizes[holder[id] + 1]++;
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

  private void deal(Directory all, int from, int to, int[] next) {
    for (int id = from; id < to; id++) {
      int bank = all.holder[id];
      if (bank < 0) continue;
      int place = next[binOf(bank, all.hash[id])]++;
      ids[bank][place] = id;
      hashes[bank][place] = all.hash[id];
      checks[bank][place] = all.check[id];
    }
  }

  /** Deals a bin into cells, most of which get one account or none, and then orders each. */
  private final class Sorter {
    private int[] next = {};
    private int[] cells = {};
    private long[] hash = {};
    private long[] rest = {};

    void sort(int bank, int from, int to) {
      int size = to - from;
      if (cells.length < size) {
        cells = new int[size + size / 8];
        hash = new long[cells.length];
        rest = new long[cells.length];
        next = new int[2 * cells.length];
      }
      count(size, hashes[bank], from, bins[bank]);
      deal(size, hashes[bank], checks[bank], ids[bank], from);
      finish(size, hash, rest);
      System.arraycopy(hash, 0, hashes[bank], from, size);
      split(size, rest, checks[bank], ids[bank], from);
    }

    private void count(int size, long[] all, int from, long itsBins) {
      int[] cell = cells;
      int[] counts = next;
      long width = counts.length;
      Arrays.fill(counts, 0);
      Hoist.arrays(all, cell, counts);
      for (int i = 0; i < size; i++) {
        cell[i] = (int) Math.unsignedMultiplyHigh(all[from + i] * itsBins, width);
      }
      for (int i = 0; i < size; i++) counts[cell[i]]++;
      Counts.toStartsInPlace(counts);
    }

    private void deal(int size, long[] all, int[] check, int[] id, int from) {
      int[] cell = cells;
      int[] places = next;
      long[] dealt = hash;
      long[] dealtRest = rest;
      Hoist.arrays(all, check, id, cell, places);
      Hoist.arrays(dealt, dealtRest);
      for (int i = 0; i < size; i++) {
        int place = places[cell[i]]++;
        dealt[place] = all[from + i];
        dealtRest[place] = (long) check[from + i] << Integer.SIZE | id[from + i];
      }
    }

    /** No one can aim for a cell without the key, so insertion has little to do. */
    private static void finish(int size, long[] hash, long[] rest) {
      Hoist.arrays(hash, rest);
      for (int i = 1; i < size; i++) {
        long key = hash[i];
        if (Long.compareUnsigned(hash[i - 1], key) < 0) continue;
        long its = rest[i];
        int place = i;
        for (;
            place > 0
                && (hash[place - 1] == key
                    ? rest[place - 1] > its
                    : Long.compareUnsigned(hash[place - 1], key) > 0);
            place--) {
          hash[place] = hash[place - 1];
          rest[place] = rest[place - 1];
        }
        hash[place] = key;
        rest[place] = its;
      }
    }

    private static void split(int size, long[] rest, int[] check, int[] id, int from) {
      Hoist.arrays(rest, check, id);
      for (int i = 0; i < size; i++) check[from + i] = (int) (rest[i] >> Integer.SIZE);
      for (int i = 0; i < size; i++) id[from + i] = (int) rest[i];
    }
  }

  /** Those whose ids are in the set. It uses the roll up. */
  static Roll among(Roll roll, long[] live) {
    int[] id = roll.id();
    long[] hash = roll.hash();
    int[] check = roll.check();
    int size = 0;
    for (int place = 0; place < id.length; place++) {
      if (!Bits.has(live, id[place])) continue;
      id[size] = id[place];
      hash[size] = hash[place];
      check[size++] = check[place];
    }
    return size == id.length
        ? roll
        : new Roll(Arrays.copyOf(id, size), Arrays.copyOf(hash, size), Arrays.copyOf(check, size));
  }
}

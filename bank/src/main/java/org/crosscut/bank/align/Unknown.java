package org.crosscut.bank.align;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.crosscut.base.HashOrder;
import org.crosscut.base.codec.FormatException;

/**
 * The accounts that peers pay and their own bank has never seen. Each id is asked of one payer
 * only, however many there are, since a long one costs more than the rest of a round. They are
 * numbered as they come, and the {@link NameSource} gives them ids in that order.
 */
final class Unknown {
  /** No more of a token fits a {@link DifferenceTable}. */
  static final int MOST_BITS = 52;

  /** One slice in 2 to this power meets two accounts with one key, and must come by name. */
  private static final int SAFETY_BITS = 9;

  private final Roll own;
  private final KeyedHash hasher;
  private final NameSource names;
  private final int bits;
  private final LongSet asked = new LongOpenHashSet();
  private final Long2IntMap lastWithKey = new Long2IntOpenHashMap();

  // By number.
  private final LongArrayList hashes = new LongArrayList();
  private final IntArrayList checks = new IntArrayList();
  private final IntArrayList earlierWithKey = new IntArrayList();

  /** For a bank whose peers have offered slices of these sizes. */
  Unknown(Roll own, KeyedHash hasher, NameSource names, LongSummaryStatistics offered) {
    this.own = own;
    this.hasher = hasher;
    this.names = names;
    long pairs = Math.max(0, offered.getMax()) * (own.size() + offered.getSum());
    int needed = Long.SIZE - Long.numberOfLeadingZeros(pairs) + SAFETY_BITS;
    this.bits = Math.clamp(needed, Request.PREFIX_BITS, MOST_BITS);
    lastWithKey.defaultReturnValue(-1);
  }

  /** The leading bits of a hash, by which an account is known until its name comes. */
  long key(long hash) {
    return hash >>> (Long.SIZE - bits);
  }

  int bits() {
    return bits;
  }

  /** Asks for those that no payer has been asked for. Payers must take their turns in order. */
  synchronized Request ask(Slice slice, long[] keys) {
    return new Request.ForNames(
        Arrays.stream(keys)
            .filter(key -> !lastWithKey.containsKey(key) && asked.add(key))
            .mapToInt(
                key -> Slice.prefix(slice.token(key << (Long.SIZE - bits)), Request.PREFIX_BITS))
            .sorted()
            .distinct()
            .toArray());
  }

  /** Returns each one's place in the bank's roll, or else the complement of its number here. */
  int[] learn(Slice slice, List<byte[]> arrived) {
    long[] hash = new long[arrived.size()];
    int[] check = new int[hash.length];
    int[] found = new int[hash.length];
    for (int i = 0; i < found.length; i++) {
      hasher.hash(arrived.get(i), 0, arrived.get(i).length, hash, check, i);
      if (!slice.has(hash[i])) throw new FormatException("a bank sent an id from another slice");
      found[i] = own.find(hash[i], check[i]);
    }
    synchronized (this) {
      List<byte[]> fresh = new ArrayList<>();
      for (int i = 0; i < found.length; i++) {
        int before = hashes.size();
        if (found[i] < 0) found[i] = ~number(hash[i], check[i]);
        if (hashes.size() > before) fresh.add(arrived.get(i));
      }
      names.add(fresh);
    }
    return found;
  }

  private int number(long hash, int check) {
    for (int at = lastWithKey.get(key(hash)); at >= 0; at = earlierWithKey.getInt(at)) {
      if (hashes.getLong(at) == hash && checks.getInt(at) == check) return at;
    }
    earlierWithKey.add(lastWithKey.put(key(hash), hashes.size()));
    hashes.add(hash);
    checks.add(check);
    return hashes.size() - 1;
  }

  /** The numbers of those that have come, and share their key with no other. */
  synchronized int[] numbers(long[] keys) {
    return Arrays.stream(keys)
        .mapToInt(lastWithKey)
        .filter(number -> number >= 0 && earlierWithKey.getInt(number) < 0)
        .toArray();
  }

  synchronized long[] keys(int[] numbers) {
    return Arrays.stream(numbers).mapToLong(number -> key(hashes.getLong(number))).toArray();
  }

  synchronized void addTo(Tally tally, int[] numbers) {
    for (int number : numbers) tally.add(hashes.getLong(number), checks.getInt(number));
  }

  /** Some of them, with their numbers for ids. */
  synchronized Roll roll(BitSet chosen) {
    long[] hash = hashes.toLongArray();
    int[] check = checks.toIntArray();
    int[] order = HashOrder.sort(hash, (a, b) -> Integer.compare(check[a], check[b]));
    return Roll.of(Arrays.stream(order).filter(chosen::get).toArray(), hash, check);
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * The accounts of rows that were booked ahead, counted by bin. Such rows outlast the rest of their
 * day by weeks, or after a slip by decades, so each id must go with its own last row. What does not
 * fit here is in the coarser groups of {@link AccountsInUse}. In a checkpoint:
 *
 * <pre>
 * AccountsAhead = count:varint (bin:varint count:varint (account:varint rows:varint){count}){count}
 * </pre>
 */
final class AccountsAhead {
  /** At most 4 MiB of heap. */
  private static final int MOST = 1 << 17;

  /** So that a bulk load under a wrong date leaves room for other days. */
  private static final int MOST_A_BIN = 1 << 12;

  private final Map<Integer, Int2IntMap> byBin = new TreeMap<>();
  private int size;

  /** Counts so many rows for the account, unless there is no room. */
  boolean add(int bin, int account, int rows) {
    Int2IntMap counts = byBin.computeIfAbsent(bin, _ -> new Int2IntOpenHashMap(2));
    if (!counts.containsKey(account)) {
      if (size >= MOST || counts.size() >= MOST_A_BIN) return false;
      size++;
    }
    counts.put(account, Math.clamp((long) counts.get(account) + rows, 0, Integer.MAX_VALUE));
    return true;
  }

  /** A row that was never counted may take another's count, since a group keeps their account. */
  void remove(int bin, int account) {
    Int2IntMap counts = byBin.get(bin);
    if (counts != null && counts.get(account) > 0) counts.put(account, counts.get(account) - 1);
  }

  /** Hands the accounts of some bins over to their groups. */
  void handOver(IntPredicate bins, IntFunction<BitSet> group) {
    byBin.forEach((bin, counts) -> {
      if (bins.test(bin)) counts.keySet().forEach(group.apply(bin)::set);
    });
    byBin.keySet().removeIf(bins::test);
    size = byBin.values().stream().mapToInt(Int2IntMap::size).sum();
  }

  /** Lets go of the other bins, and of accounts with no row left. Says whether there were any. */
  boolean retain(IntPredicate isNeeded) {
    int before = size;
    byBin.values().forEach(counts -> counts.values().removeIf(rows -> rows == 0));
    byBin.entrySet().removeIf(each -> each.getValue().isEmpty() || !isNeeded.test(each.getKey()));
    size = byBin.values().stream().mapToInt(Int2IntMap::size).sum();
    return size < before;
  }

  void addTo(BitSet all) {
    byBin.values().forEach(counts -> counts.keySet().forEach(all::set));
  }

  void write(ByteWriter out) {
    out.writeVarInt(byBin.size());
    byBin.forEach((bin, counts) -> {
      out.writeVarInt(bin).writeVarInt(counts.size());
      counts
          .keySet()
          .intStream()
          .sorted()
          .forEach(account -> out.writeVarInt(account).writeVarInt(counts.get(account)));
    });
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in) {
    for (int bins = in.readVarInt(); bins > 0; bins--) {
      int bin = in.readVarInt();
      for (int left = in.readVarInt(); left > 0; left--) {
        var _ = add(bin, in.readVarInt(), in.readVarInt());
      }
    }
  }
}

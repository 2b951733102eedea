package org.crosscut.ledger;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.PairStore;
import org.crosscut.ledger.store.Sums;

/**
 * A digest of each owned row that came in a {@link Load}, for as long as the row is in the graph,
 * so that any part of a file is known again in any order. No reply of the log depends on it.
 *
 * <p>It is a second {@link PairStore}, with the same epochs. A row's partition and the high bits of
 * its key are 43 bits of its digest, and the low bits of the key are a hash of its load's id.
 */
final class LoadedRows {
  private static final int PARTITION_BITS = Integer.numberOfTrailingZeros(PairStore.PARTITIONS);
  private static final int ROW_BITS = 34;
  private static final int LOAD_BITS = 20;
  private static final int LOAD_MASK = (1 << LOAD_BITS) - 1;

  private LoadedRows() {}

  static void add(PairStore store, String loadId, OwnedRows rows) {
    int load = hashOf(loadId);
    Decimal once = new Decimal().set(1, 0);
    while (rows.next()) {
      long digest = rows.digest();
      store.add(partitionOf(digest), rowOf(digest) << LOAD_BITS | load, once);
    }
  }

  /** For each of the loads that saved any of the rows, the numbers of those, ascending. */
  static Map<String, List<Integer>> find(PairStore store, List<Load> loads, OwnedRows rows) {
    LongArrayList digests = new LongArrayList();
    while (rows.next()) {
      digests.add(rows.digest());
    }
    Map<Integer, List<Integer>> byLoad = new HashMap<>();
    IntStream.range(0, digests.size())
        .boxed()
        .collect(groupingBy(row -> partitionOf(digests.getLong(row))))
        .forEach(
            (partition, sought) -> scan(new Sums(store.runs(partition)), sought, digests, byLoad));
    Map<String, List<Integer>> found = new TreeMap<>();
    for (Load load : loads) {
      List<Integer> seen = byLoad.get(hashOf(load.id()));
      if (seen != null) {
        found.put(load.id(), seen.stream().sorted().toList());
      }
    }
    return found;
  }

  private static void scan(
      Sums stored,
      List<Integer> sought,
      LongArrayList digests,
      Map<Integer, List<Integer>> byLoad) {
    Map<Long, List<Integer>> equal =
        sought.stream()
            .collect(groupingBy(row -> rowOf(digests.getLong(row)), TreeMap::new, toList()));
    boolean more = stored.next();
    for (Map.Entry<Long, List<Integer>> rows : equal.entrySet()) {
      for (long row = rows.getKey();
          more && stored.key() >>> LOAD_BITS <= row;
          more = stored.next()) {
        if (stored.key() >>> LOAD_BITS == row) {
          int load = (int) stored.key() & LOAD_MASK;
          byLoad.computeIfAbsent(load, _ -> new ArrayList<>()).addAll(rows.getValue());
        }
      }
    }
  }

  private static int partitionOf(long digest) {
    return (int) (digest >>> (Long.SIZE - PARTITION_BITS));
  }

  private static long rowOf(long digest) {
    return digest & ((1L << ROW_BITS) - 1);
  }

  private static int hashOf(String loadId) {
    return (int) Hashing.mix(0, loadId.hashCode()) & LOAD_MASK;
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.store.LongLog;

/**
 * A digest of each owned row that came in a {@link Load}, for as long as the row is in the graph,
 * so that any part of a file is known again in any order. No reply of the log depends on it.
 *
 * <p>Each is one long in a {@link LongLog}: 44 bits of the row's digest, above a hash of its load's
 * id. Sorting them would slow every load for the sake of a few searches.
 */
final class LoadedRows {
  private static final long LOAD_MASK = (1 << 20) - 1;

  /** Nearly all look-ups miss, which a sparse table tells at once. */
  private static final float SPARSE = 1 / 32f;

  private LoadedRows() {}

  static void add(LongLog log, long position, String loadId, OwnedRows rows) {
    long load = hashOf(loadId);
    while (rows.next()) {
      log.add((rows.digest() & ~LOAD_MASK) | load, position);
    }
  }

  /** For each of the loads that saved any of the rows, the numbers of those, ascending. */
  static Map<String, List<Integer>> find(
      Consumer<LongConsumer> reading, List<Load> loads, OwnedRows rows) {
    Long2ObjectMap<List<Integer>> sought = new Long2ObjectOpenHashMap<>(16, SPARSE);
    for (int row = 0; rows.next(); row++) {
      sought.computeIfAbsent(rows.digest() & ~LOAD_MASK, _ -> new ArrayList<>()).add(row);
    }
    Map<Long, Set<Integer>> byLoad = new HashMap<>();
    reading.accept(stored -> {
      List<Integer> equal = sought.get(stored & ~LOAD_MASK);
      if (equal != null) {
        byLoad.computeIfAbsent(stored & LOAD_MASK, _ -> new TreeSet<>()).addAll(equal);
      }
    });
    Map<String, List<Integer>> found = new TreeMap<>();
    for (Load load : loads) {
      Set<Integer> seen = byLoad.get(hashOf(load.id()));
      if (seen != null) {
        found.put(load.id(), List.copyOf(seen));
      }
    }
    return found;
  }

  private static long hashOf(String loadId) {
    return Hashing.mix(0, loadId.hashCode()) & LOAD_MASK;
  }
}

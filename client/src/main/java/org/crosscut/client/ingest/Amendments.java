package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Twins;
import org.crosscut.ledger.marks.ReferenceKey;

/**
 * Finds rows that would be added although a saved row has their {@link ReferenceKey}, and so is
 * likely the same transfer with another amount.
 */
final class Amendments {
  static final String WAYS_ON =
      "If the amount was corrected, add a row that reverses the saved one. Then, or if it is a"
          + " further payment, add --as-new. If it is saved at another rate, leave it out.";

  private Amendments() {}

  /** A file that has the saved row too, or its reversal, has a further payment under that key. */
  static void refuseIfAny(Share share) {
    Prints prints = share.prints();
    if (!prints.hasKeys() || (share.holdings().loads().isEmpty() && share.feeds().isEmpty())) {
      return;
    }
    BitSet unsaved = share.unsaved();
    long[] keys =
        unsaved.stream()
            .mapToLong(prints::key)
            .filter(key -> key != ReferenceKey.NONE && !share.file().reverses(key))
            .toArray();
    Long2IntOpenHashMap lacking = count(share.bank(), keys);
    if (lacking.isEmpty()) {
      return;
    }
    IntStream.range(0, prints.rows())
        .filter(row -> !unsaved.get(row) && lacking.containsKey(prints.key(row)))
        .forEach(row -> lacking.addTo(prints.key(row), -1));
    int[] amended = unsaved.stream().filter(row -> lacking.get(prints.key(row)) > 0).toArray();
    if (amended.length > 0) {
      throw new Failure(
          "%s has %,d %s whose accounts and reference %s has saved with another amount. One is %s. %s"
              .formatted(
                  share.source().path(),
                  amended.length,
                  amended.length == 1 ? "row" : "rows",
                  share.name(),
                  share.spool().show(amended[0]),
                  WAYS_ON));
    }
  }

  /** It asks in order, so that the bank reads what it has once. */
  private static Long2IntOpenHashMap count(Bank bank, long[] keys) {
    LongArrays.radixSort(keys);
    Long2IntOpenHashMap saved = new Long2IntOpenHashMap();
    for (int from = 0; from < keys.length; from += Twins.MOST_DIGESTS) {
      long[] slice =
          Arrays.copyOfRange(keys, from, Math.min(keys.length, from + Twins.MOST_DIGESTS));
      Long2IntOpenHashMap found = new Long2IntOpenHashMap();
      bank.forEachTwin(slice, (key, _, _) -> found.addTo(key, 1));
      saved.putAll(found);
    }
    return saved;
  }
}

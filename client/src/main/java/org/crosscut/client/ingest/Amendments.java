package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.client.Failure;
import org.crosscut.ledger.Twins;
import org.crosscut.ledger.marks.ReferenceKey;

/**
 * Finds rows that would be added although a saved row has one of their {@link ReferenceKey}s, and
 * so is likely the same transfer with another amount or account.
 */
final class Amendments {
  static final String WAYS_ON =
      "If it was corrected, add a row that reverses the saved one. Then, or if it is a further"
          + " payment, add --as-new. If it is saved in another spelling or at another rate, leave it"
          + " out.";

  /** Keys are sought in parts, by so many of their first bits, to spare the heap. */
  private static final int PART_BITS = 2;

  private Amendments() {}

  /** A file that has the saved row too, or its reversal, has a further payment under that key. */
  static void refuseIfAny(Share share) {
    Prints prints = share.prints();
    if (!prints.hasKeys() || (share.holdings().loads().isEmpty() && share.feeds().isEmpty())) {
      return;
    }
    BitSet unsaved = share.unsaved();
    Long2IntOpenHashMap lacking = new Long2IntOpenHashMap();
    for (int part = 0; part < 1 << PART_BITS; part++) {
      long bits = part;
      LongStream keys = keys(share, unsaved.stream());
      lacking.putAll(
          count(
              share.bank(), keys.filter(key -> key >>> (Long.SIZE - PART_BITS) == bits).toArray()));
    }
    if (lacking.isEmpty()) {
      return;
    }
    keys(share, IntStream.range(0, prints.rows()).filter(row -> !unsaved.get(row)))
        .filter(lacking::containsKey)
        .forEach(key -> lacking.addTo(key, -1));
    for (int field = 0; field < ReferenceKey.FIELDS; field++) {
      int at = field;
      int[] amended =
          unsaved.stream().filter(row -> lacking.get(prints.keys(row)[at]) > 0).toArray();
      if (amended.length > 0 && field != ReferenceKey.AMOUNT && areShared(share, field)) {
        amended = underOwnReferences(share, amended);
      }
      if (amended.length > 0) {
        throw new Failure(
            "%s has %,d %s that %s has saved under the same reference with another %s. One is %s. %s"
                .formatted(
                    share.source().path(),
                    amended.length,
                    amended.length == 1 ? "row" : "rows",
                    share.name(),
                    field == ReferenceKey.AMOUNT ? "amount" : "account",
                    share.spool().show(amended[0]),
                    WAYS_ON));
      }
    }
  }

  private static LongStream keys(Share share, IntStream rows) {
    return rows.mapToObj(share.prints()::keys)
        .flatMapToLong(Arrays::stream)
        .filter(key -> counts(share, key));
  }

  private static boolean counts(Share share, long key) {
    return key != ReferenceKey.NONE && !share.file().reverses(key);
  }

  /**
   * Whether the file's own rows share such keys, as tenants' do who all write "Rent 03". Each later
   * file of the day would then have some of a saved row.
   */
  private static boolean areShared(Share share, int field) {
    long[] keys =
        IntStream.range(0, share.prints().rows())
            .mapToLong(row -> share.prints().keys(row)[field])
            .filter(key -> counts(share, key))
            .toArray();
    return Prints.repeats(keys) > 0;
  }

  /** Those whose reference no other row of the file has, and so is not one that many write. */
  private static int[] underOwnReferences(Share share, int[] rows) {
    IntUnaryOperator reference = row -> share.file().referenceOf(share.prints().marks(row));
    Int2IntOpenHashMap uses = new Int2IntOpenHashMap();
    Arrays.stream(rows).map(reference).forEach(mark -> uses.put(mark, 0));
    IntStream.range(0, share.prints().rows())
        .map(reference)
        .filter(uses::containsKey)
        .forEach(mark -> uses.addTo(mark, 1));
    return Arrays.stream(rows).filter(row -> uses.get(reference.applyAsInt(row)) == 1).toArray();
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

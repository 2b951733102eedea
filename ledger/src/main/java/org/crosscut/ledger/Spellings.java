package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Ibans;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that a release before 0.3 stored under an IBAN with spaces or small letters. Each
 * keeps its number and record, and goes by its canonical IBAN everywhere else, so new rows join it.
 *
 * <p>Where one bank stored several spellings, they were several accounts and remain so. The
 * canonical name then belongs to the record that has it, or else to the first.
 *
 * <p>The aliases are derived from the dictionary when first needed, and not stored. Later batches
 * add no such record, so every voter derives the same. Any thread may use them.
 */
final class Spellings {
  private static final int RECORDS_A_SCAN = 1 << 16;
  private static final int HEAP_BYTES_AN_ALIAS = 40;

  /** For each canonical record, its account. The accounts ascend. */
  private record Aliases(Dictionary canonical, IntArrayList accounts) {
    int find(byte[] record) {
      int alias = accounts.isEmpty() ? -1 : canonical.find(record, accounts.size());
      return alias < 0 ? -1 : accounts.getInt(alias);
    }
  }

  private final Dictionary stored;
  private volatile @Nullable Aliases aliases;
  private int covered;

  /** Each of the dictionary's records is a bank's number and a name. */
  Spellings(Dictionary stored) {
    this.stored = stored;
  }

  Dictionary stored() {
    return stored;
  }

  /** Says that the first {@code records} are spelled as they were sent. */
  synchronized void cover(int records) {
    covered = records;
    aliases = null;
  }

  synchronized int covered() {
    return covered;
  }

  long heapBytes() {
    Aliases known = aliases;
    return known == null ? 0 : (long) HEAP_BYTES_AN_ALIAS * known.accounts.size();
  }

  /** The account that goes by this record and is stored as another, or -1. */
  int find(byte[] record) {
    return aliases().find(record);
  }

  /** Gives the canonical name of each account in a range that is stored under another. */
  void forEachAlias(int from, int to, ObjIntConsumer<byte[]> visitor) {
    Aliases known = aliases();
    IntArrayList accounts = known.accounts;
    int found = Arrays.binarySearch(accounts.elements(), 0, accounts.size(), from);
    for (int alias = found < 0 ? -found - 1 : found;
        alias < accounts.size() && accounts.getInt(alias) < to;
        alias++) {
      visitor.accept(known.canonical.get(alias, 1), accounts.getInt(alias));
    }
  }

  /** A {@link Batch}'s rows, with their accounts spelled as they are stored. */
  byte[] asStored(byte[] rows) {
    Aliases known = aliases();
    if (known.accounts.isEmpty()) {
      return rows;
    }
    ByteReader in = new ByteReader(rows);
    ByteWriter out = new ByteWriter(rows.length);
    Decimal amount = new Decimal();
    while (in.remaining() > 0) {
      for (int end = 0; end < 2; end++) {
        byte[] record = in.readRaw(in.readByte());
        int account = known.find(record);
        record = account < 0 ? record : stored.get(account, 0);
        out.writeByte(record.length).writeRaw(record, 0, record.length);
      }
      int start = in.position();
      amount.read(in);
      out.writeRaw(rows, start, in.position());
    }
    return out.toArray();
  }

  private Aliases aliases() {
    Aliases known = aliases;
    return known == null ? derive() : known;
  }

  private synchronized Aliases derive() {
    Aliases known = aliases;
    if (known != null) {
      return known;
    }
    Aliases found = new Aliases(new Dictionary(Integer.MAX_VALUE), new IntArrayList());
    for (long first = 0; first < covered; first += RECORDS_A_SCAN) {
      int end = (int) Math.min(covered, first + RECORDS_A_SCAN);
      int[] ids = IntStream.range((int) first, end).toArray();
      stored.forEach(
          ids,
          0,
          (place, bytes, from, to) -> {
            byte[] iban = Ibans.respelled(bytes, from + 1, to);
            if (iban != null) {
              add(found, Packed.join(new byte[] {bytes[from]}, iban), ids[place]);
            }
          });
    }
    aliases = found;
    return found;
  }

  private void add(Aliases found, byte[] record, int account) {
    if (stored.find(record, covered) < 0
        && found.canonical.intern(record, 0, record.length) == found.accounts.size()) {
      found.accounts.add(account);
    }
  }
}

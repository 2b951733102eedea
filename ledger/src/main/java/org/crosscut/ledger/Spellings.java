package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.rows.Ids;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that an earlier release stored under other than their canonical ids. Each keeps its
 * number and record, and goes by its canonical id everywhere else, so new rows join it.
 *
 * <p>Where one bank stored several spellings, the canonical name belongs to the record that has it,
 * or else to the first. The others are its {@linkplain #twins twins}.
 *
 * <p>The aliases are derived from the dictionary when first needed, and not stored. Later batches
 * add no such record, so every voter derives the same. Any thread may use them.
 */
final class Spellings {
  private static final int RECORDS_A_SCAN = 1 << 16;
  private static final int HEAP_BYTES_AN_ALIAS = 40;

  /** For each canonical record, its account. The accounts ascend. */
  private record Aliases(Dictionary canonical, IntArrayList accounts, Int2IntMap twins) {
    int find(byte[] record) {
      int alias = accounts.isEmpty() ? -1 : canonical.find(record, accounts.size());
      return alias < 0 ? -1 : accounts.getInt(alias);
    }
  }

  private final Dictionary stored;
  private final Ids.Spelling rule;
  private volatile @Nullable Aliases aliases;
  private int covered;

  /** Each of the dictionary's records is a bank's number and a name. */
  Spellings(Dictionary stored, Ids.Spelling rule) {
    this.stored = stored;
    this.rule = rule;
  }

  Dictionary stored() {
    return stored;
  }

  /** Says that the first {@code records} may be spelled otherwise than the rule has it. */
  synchronized void cover(int records) {
    covered = records;
    aliases = null;
  }

  synchronized int covered() {
    return covered;
  }

  long heapBytes() {
    Aliases known = aliases;
    return known == null
        ? 0
        : (long) HEAP_BYTES_AN_ALIAS * (known.accounts.size() + known.twins.size());
  }

  /** Whether every record is spelled as the rule has it. */
  boolean isEmpty() {
    return aliases().accounts.isEmpty() && aliases().twins.isEmpty();
  }

  /** For each further record of one account, the one that has its canonical name. */
  Int2IntMap twins() {
    return Int2IntMaps.unmodifiable(aliases().twins);
  }

  /** The account that goes by this record and is stored as another, or -1. */
  int find(byte[] record) {
    return aliases().find(record);
  }

  /** The names under which the account with this canonical record is stored. */
  List<byte[]> storedNames(byte[] record) {
    Aliases known = aliases();
    int account = known.find(record);
    account = account < 0 ? stored.find(record, covered()) : account;
    List<byte[]> names = new ArrayList<>();
    if (account >= 0) {
      names.add(stored.get(account, 1));
      for (Int2IntMap.Entry twin : Int2IntMaps.fastIterable(known.twins)) {
        if (twin.getIntValue() == account) {
          names.add(stored.get(twin.getIntKey(), 1));
        }
      }
    }
    return names;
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
    Aliases found =
        new Aliases(
            new Dictionary(Integer.MAX_VALUE), new IntArrayList(), new Int2IntOpenHashMap());
    for (long first = 0; first < covered; first += RECORDS_A_SCAN) {
      int end = (int) Math.min(covered, first + RECORDS_A_SCAN);
      int[] ids = IntStream.range((int) first, end).toArray();
      stored.forEach(
          ids,
          0,
          (place, bytes, from, to) -> {
            byte[] name = rule.respelled(bytes, from + 1, to);
            if (name != null) {
              add(found, Packed.join(new byte[] {bytes[from]}, name), ids[place]);
            }
          });
    }
    aliases = found;
    return found;
  }

  private void add(Aliases found, byte[] record, int account) {
    int main = stored.find(record, covered);
    main = main < 0 ? found.find(record) : main;
    if (main < 0) {
      found.canonical.intern(record, 0, record.length);
      found.accounts.add(account);
    } else {
      found.twins.put(account, main);
    }
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.NameTable;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Who paid the non-members' receipts from before the guards, by their id, payee and amount. Such a
 * receipt has only the name that its payer is mixed into, so a correction of the payer misses it.
 *
 * <p>This is no part of the replicated state, and only gives hints to a {@link DryRun}. A voter
 * fills it from its names when a correction first needs it.
 *
 * <pre>
 * Value = payerTag:u32
 * </pre>
 */
final class EarlyReceipts implements AutoCloseable {
  private final SavedNames names;
  private final Books books;
  private final Scratch scratch;
  private final int memtableRecords;
  private final Object filling = new Object();

  /** Guarded by {@link #filling}. */
  private boolean isFilled;

  // Guarded by this.
  private @Nullable NameTable payers;
  private boolean closed;

  EarlyReceipts(SavedNames names, Books books, Scratch scratch, int memtableRecords) {
    this.names = names;
    this.books = books;
    this.scratch = scratch;
    this.memtableRecords = memtableRecords;
  }

  private static long key(long digestLow, int payee, int written, Decimal amount) {
    return Hashing.mix(
        digestLow,
        payee,
        written != 0 ? written : amount.toBigDecimal().stripTrailingZeros().hashCode());
  }

  /** Hears of each row with an id that is saved without the guards. */
  void add(long digestLow, SavedRow row) {
    if (row.role() == Role.FROM_OUTSIDER) put(digestLow, row);
  }

  private synchronized void put(long digestLow, SavedRow receipt) {
    if (payers == null || closed) return;
    byte[] tag = new ByteWriter(Integer.BYTES).writeInt(receipt.payer()).toArray();
    long key = key(digestLow, receipt.payee(), receipt.written(), receipt.amount());
    payers.put(0, key, false, 0, tag, 0, tag.length);
  }

  /**
   * For each of the batch's rows that may correct such a receipt, its payer's tag. Any thread may
   * ask.
   *
   * @param shelves {@link SavedNames#earlyShelves}, which takes the ledger's lock
   */
  Int2IntMap payersOf(Batch batch, Supplier<List<Shelf>> shelves) {
    IntSet days = IntOpenHashSet.toSet(shelves.get().stream().mapToInt(shelf -> shelf.day));
    IntArrayList rows = new IntArrayList();
    LongArrayList keys = new LongArrayList();
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count() && !days.isEmpty(); index++) {
      if (!mayCorrect(row.read(batch.rows(), in, index), batch)) continue;
      if (row.day != Bins.UNDATED && !days.contains(row.day) && !days.contains(Bins.UNDATED))
        continue;
      rows.add(index);
      keys.add(key(row.low, row.find(row.payeeAt, books), row.written, row.amount));
    }
    Int2IntMap tags = new Int2IntOpenHashMap();
    if (rows.isEmpty()) return tags;
    try {
      filled(shelves)
          .findAll(
              new int[rows.size()],
              keys.elements(),
              rows.size(),
              (at, _, bytes, from, _) ->
                  tags.put(rows.getInt(at), (int) Packed.INTS.get(bytes, from)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tags;
  }

  private static boolean mayCorrect(Transfer row, Batch batch) {
    if (row.isVoid || !row.payment || !row.role.knowsPayee()) return false;
    return row.role == Role.FROM_OUTSIDER
        ? row.corrects || batch.sender().correct() || row.version != Facts.NO_VERSION
        : row.has(Transfer.Alias.OTHER_SIGN);
  }

  private NameTable filled(Supplier<List<Shelf>> shelves) {
    // From here on it hears of new receipts, so none falls between that and the scan.
    NameTable table = open();
    synchronized (filling) {
      if (!isFilled) {
        BitSet numbers = new BitSet();
        shelves.get().forEach(shelf -> numbers.set(shelf.number));
        names.table().scan(numbers, this::see);
        isFilled = true;
      }
    }
    return table;
  }

  private synchronized NameTable open() {
    if (closed) throw new IllegalStateException("the ledger is closed");
    if (payers == null) payers = new NameTable(scratch, memtableRecords);
    return payers;
  }

  private void see(long nameLow, byte[] value, int from, int to) {
    SavedRow receipt = SavedRow.asEarlyReceipt(value, from, to);
    if (receipt != null)
      put(nameLow ^ NameSlots.space(Role.FROM_OUTSIDER, receipt.payer()), receipt);
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (payers != null) payers.close();
  }
}

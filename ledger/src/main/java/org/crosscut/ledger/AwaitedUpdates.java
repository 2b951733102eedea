package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.Transfer.Alias;

/**
 * For one batch, a change stream's rows that were last seen as no payment: pending, or deleted to
 * be renamed. The update that follows has an unknown name, and yet leaves no old row standing.
 *
 * <pre>
 * Value = rows:varint [failedOn:zigzag]      under an {@link Alias#AS_WRITTEN}: how many still wait,
 *                                            and the day of a failed one that waits alone
 * </pre>
 */
final class AwaitedUpdates {
  private record Waiting(int rows, int failedOn) {}

  private final NameSlots slots;
  private final Int2ObjectMap<Waiting> changed = new Int2ObjectLinkedOpenHashMap<>();

  AwaitedUpdates(SavedNames names) {
    slots = new NameSlots(names, 0);
  }

  private int slot(Transfer row, Alias alias) {
    return slots.add(row.high(alias), row.low(alias), 0);
  }

  private void forEachSlot(Transfer row, IntConsumer action) {
    if (row.has(Alias.AS_WRITTEN)) action.accept(slot(row, Alias.AS_WRITTEN));
    if (row.isVoid && row.has(Alias.REVERSAL)) action.accept(slot(row, Alias.REVERSAL));
  }

  /** Every row comes here before {@link #find}. */
  void add(Transfer row) {
    forEachSlot(row, _ -> {});
  }

  void find() throws IOException {
    if (slots.size() > 0) slots.find();
  }

  private Waiting waiting(int slot) {
    Waiting waiting = changed.get(slot);
    if (waiting != null) return waiting;
    if (slots.shelf(slot) == null) return new Waiting(0, Bins.UNDATED);
    ByteReader in = slots.value(slot);
    int rows = in.readVarInt();
    return new Waiting(rows, in.remaining() == 0 ? Bins.UNDATED : (int) in.readSignedVarLong());
  }

  /** If the only row like this one that waits has failed, its day. Or else none. */
  int failedOn(Transfer row) {
    return row.has(Alias.AS_WRITTEN) ? waiting(slot(row, Alias.AS_WRITTEN)).failedOn : Bins.UNDATED;
  }

  /** Whether a row that is written like this one was last seen as no payment. */
  boolean hasLike(Transfer row) {
    return row.has(Alias.AS_WRITTEN) && waiting(slot(row, Alias.AS_WRITTEN)).rows > 0;
  }

  /** Hears of a row that is no payment. Several may be written alike, but each has one insert. */
  void await(Transfer row) {
    forEachSlot(
        row,
        slot -> {
          int rows = row.corrects ? Math.max(1, waiting(slot).rows) : waiting(slot).rows + 1;
          boolean failedAlone = rows == 1 && !row.isVoid && row.has(Alias.UNPAID);
          changed.put(slot, new Waiting(rows, failedAlone ? row.day : Bins.UNDATED));
        });
  }

  /** Hears of a row that has become a payment, and says whether it is an awaited update. */
  boolean settle(Transfer row) {
    if (!row.corrects || !row.has(Alias.AS_WRITTEN)) return false;
    int slot = slot(row, Alias.AS_WRITTEN);
    int rows = waiting(slot).rows;
    if (rows > 0) changed.put(slot, new Waiting(rows - 1, Bins.UNDATED));
    return rows > 0;
  }

  void post(Postings postings) {
    changed.forEach((slot, waiting) -> {
      ByteWriter out =
          slots.put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS));
      out.writeVarInt(waiting.rows);
      if (waiting.failedOn != Bins.UNDATED) out.writeSignedVarLong(waiting.failedOn);
    });
  }
}

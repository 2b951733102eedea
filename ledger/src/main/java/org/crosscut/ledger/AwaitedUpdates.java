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
 * Value = rows:varint [failedOn:zigzag [uncounted:varint]]
 *         under an {@link Alias#AS_WRITTEN}: how many still wait, the day of a failed one that
 *         waits alone, and how many payments were taken back meanwhile and are not among them
 * </pre>
 */
final class AwaitedUpdates {
  private record Waiting(int rows, int failedOn, int uncounted) {}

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
    if (slots.shelf(slot) == null) return new Waiting(0, Bins.UNDATED, 0);
    ByteReader in = slots.value(slot);
    int rows = in.readVarInt();
    int failedOn = in.remaining() == 0 ? Bins.UNDATED : (int) in.readSignedVarLong();
    return new Waiting(rows, failedOn, in.remaining() == 0 ? 0 : in.readVarInt());
  }

  /** If the only row like this one that waits has failed, its day. Or else none. */
  int failedOn(Transfer row) {
    return row.has(Alias.AS_WRITTEN) ? waiting(slot(row, Alias.AS_WRITTEN)).failedOn : Bins.UNDATED;
  }

  /** Whether a row that is written like this one was last seen as no payment. */
  boolean hasLike(Transfer row) {
    return row.has(Alias.AS_WRITTEN) && waiting(slot(row, Alias.AS_WRITTEN)).rows > 0;
  }

  /**
   * Hears of a row that is no payment. Several may be written alike, but each has one insert.
   *
   * @param wasPaid whether it has been a payment until now, and so is none of those that wait
   */
  void await(Transfer row, boolean wasPaid) {
    forEachSlot(
        row,
        slot -> {
          Waiting before = waiting(slot);
          int rows = row.corrects ? Math.max(1, before.rows) : before.rows + 1;
          int uncounted = before.uncounted + (wasPaid && rows == before.rows ? 1 : 0);
          boolean failedAlone = rows == 1 && !row.isVoid && row.has(Alias.UNPAID);
          changed.put(slot, new Waiting(rows, failedAlone ? row.day : Bins.UNDATED, uncounted));
        });
  }

  /**
   * Hears of a row that has become a payment, and says whether it is an awaited update.
   *
   * @param isKnown whether its name was saved, as that of a payment which was taken back is
   */
  boolean settle(Transfer row, boolean isKnown) {
    if (!row.corrects || !row.has(Alias.AS_WRITTEN)) return false;
    int slot = slot(row, Alias.AS_WRITTEN);
    Waiting before = waiting(slot);
    if (before.rows == 0) return false;
    boolean isUncounted = isKnown && before.uncounted > 0;
    int rows = before.rows - (isUncounted ? 0 : 1);
    int uncounted = rows == 0 ? 0 : before.uncounted - (isUncounted ? 1 : 0);
    changed.put(slot, new Waiting(rows, Bins.UNDATED, uncounted));
    return true;
  }

  void post(Postings postings) {
    changed.forEach((slot, waiting) -> {
      ByteWriter out =
          slots.put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS));
      out.writeVarInt(waiting.rows);
      if (waiting.failedOn != Bins.UNDATED || waiting.uncounted > 0)
        out.writeSignedVarLong(waiting.failedOn);
      if (waiting.uncounted > 0) out.writeVarInt(waiting.uncounted);
    });
  }
}

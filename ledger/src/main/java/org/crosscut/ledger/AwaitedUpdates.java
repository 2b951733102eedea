package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.io.IOException;
import java.util.function.IntConsumer;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.Transfer.Alias;

/**
 * For one batch, a change stream's rows that were last seen as no payment: pending, or deleted to
 * be renamed. The update that follows has an unknown name, and yet leaves no old row standing.
 *
 * <pre>
 * Value = rows:varint          under an {@link Alias#AS_WRITTEN}: how many still wait
 * </pre>
 */
final class AwaitedUpdates {
  private final NameSlots slots;
  private final Int2IntMap changed = new Int2IntLinkedOpenHashMap();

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

  private int waiting(int slot) {
    if (changed.containsKey(slot)) return changed.get(slot);
    return slots.shelf(slot) == null ? 0 : slots.value(slot).readVarInt();
  }

  /** Hears of a row that is no payment. Several may be written alike, but each has one insert. */
  void await(Transfer row) {
    forEachSlot(
        row,
        slot -> changed.put(slot, row.corrects ? Math.max(1, waiting(slot)) : waiting(slot) + 1));
  }

  /** Hears of a row that has become a payment, and says whether it is an awaited update. */
  boolean settle(Transfer row) {
    if (!row.corrects || !row.has(Alias.AS_WRITTEN)) return false;
    int slot = slot(row, Alias.AS_WRITTEN);
    int rows = waiting(slot);
    if (rows > 0) changed.put(slot, rows - 1);
    return rows > 0;
  }

  void post(Postings postings) {
    changed.forEach((slot, rows) ->
        slots
            .put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS))
            .writeVarInt(rows));
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.io.IOException;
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

  /** With ids by day, several rows that wait may be written alike. */
  private final boolean byDay;

  AwaitedUpdates(SavedNames names, Way way) {
    byDay = way.isByDay();
    slots = new NameSlots(names, 0);
  }

  private int slot(Transfer row) {
    return slots.add(row.high(Alias.AS_WRITTEN), row.low(Alias.AS_WRITTEN), 0);
  }

  /** Every row comes here before {@link #find}. */
  void add(Transfer row) {
    if (row.has(Alias.AS_WRITTEN)) {
      var _ = slot(row);
    }
  }

  void find() throws IOException {
    if (slots.size() > 0) slots.find();
  }

  private int waiting(int slot) {
    if (changed.containsKey(slot)) return changed.get(slot);
    return slots.shelf(slot) == null ? 0 : slots.value(slot).readVarInt();
  }

  /** Hears of a row that is no payment. */
  void await(Transfer row) {
    if (row.has(Alias.AS_WRITTEN)) changed.put(slot(row), byDay ? waiting(slot(row)) + 1 : 1);
  }

  /** Hears of a row that has become a payment, and says whether it was awaited. */
  boolean settle(Transfer row) {
    int rows = row.has(Alias.AS_WRITTEN) ? waiting(slot(row)) : 0;
    if (rows > 0) changed.put(slot(row), rows - 1);
    return rows > 0;
  }

  void post(Postings postings) {
    changed.forEach((slot, rows) ->
        slots
            .put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS))
            .writeVarInt(rows));
  }
}

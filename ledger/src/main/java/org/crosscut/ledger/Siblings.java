package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.List;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.Transfer.Alias;
import org.jspecify.annotations.Nullable;

/**
 * For one batch, what a change stream has shown of other rows that have a payment's id: a failed
 * attempt, a pending refund, or the row that an overwrite has replaced. A change of such a row must
 * leave the payment standing. {@link SiblingNames} gives rows the aliases that this goes by.
 *
 * <pre>
 * Value = 1:varint       under one of the {@link #TRACES}
 *       | row:varint     beside a payment's name: the last row with an id that was inserted, or 1
 *                        if one without met a payment
 * row   = bits 0-15 how many files with updates had come, 16 set if it met a payment, 17 set,
 *         and above them a part of its id's digest
 * </pre>
 */
final class Siblings {
  private static final List<Alias> TRACES =
      List.of(
          Alias.UNPAID,
          Alias.UNPAID_DELETED,
          Alias.UNPAID_REFUND,
          Alias.IN_COMMIT,
          Alias.SOURCE,
          Alias.ROW_ID);

  private static final long NOTHING = 0;
  private static final long SHOWN = 1;
  private static final long UNKNOWN_ROW = 1;
  private static final long FILES = (1 << 16) - 1;
  private static final long OVERWROTE = 1 << 16;
  private static final int ID_SHIFT = 17;

  private final NameSlots slots;
  private final long changeFiles;
  private final Int2LongMap changed = new Int2LongLinkedOpenHashMap(0);

  /** By their {@link Alias#NET_ROW}, the slots of the batch's inserts over a payment. */
  private final Long2IntMap overwriting = new Long2IntOpenHashMap(0);

  /**
   * @param changeFiles how many files with updates the bank has had
   */
  Siblings(SavedNames names, int changeFiles) {
    this.changeFiles = changeFiles & FILES;
    slots = new NameSlots(names, 0);
  }

  private int slot(Transfer row, Alias trace) {
    long space = trace == Alias.IN_COMMIT ? ById.space(row, row.role) : 0;
    return slots.add(row.high(trace), row.low(trace), space);
  }

  private int besideName(Transfer row) {
    return slots.add(row, ~ById.space(row, row.role));
  }

  private static boolean mayOverwrite(Transfer row) {
    return !row.isVoid && row.has(Alias.NET_ROW);
  }

  private static long idOf(Transfer row) {
    return row.low(Alias.ROW_ID) >>> (ID_SHIFT + 1) | 1;
  }

  private long inserted(Transfer row, boolean overwrites) {
    if (!row.payment) return NOTHING;
    if (!row.has(Alias.ROW_ID)) return overwrites ? UNKNOWN_ROW : NOTHING;
    return idOf(row) << ID_SHIFT | (overwrites ? OVERWROTE : 0) | changeFiles;
  }

  /** Every row with aliases comes here before {@link #find}. */
  void add(Transfer row) {
    for (Alias trace : TRACES) {
      if (row.has(trace)) {
        var _ = slot(row, trace);
      }
    }
    if (mayOverwrite(row)) {
      var _ = besideName(row);
    }
  }

  void find() throws IOException {
    if (slots.size() > 0) slots.find();
  }

  private long get(int slot) {
    if (changed.containsKey(slot)) return changed.get(slot);
    return slots.shelf(slot) == null ? NOTHING : slots.value(slot).readVarLong();
  }

  private void set(int slot, long value) {
    if (get(slot) != value) changed.put(slot, value);
  }

  private boolean isShown(Transfer row, Alias trace) {
    return row.has(trace) && get(slot(row, trace)) == SHOWN;
  }

  private void show(Transfer row, Alias trace) {
    if (row.has(trace)) set(slot(row, trace), SHOWN);
  }

  /** Hears of a delete that leaves the payment, and may come again. */
  void seeSkipped(Transfer row) {
    show(row, Alias.ROW_ID);
  }

  void seeVoid(Transfer row) {
    show(row, Alias.UNPAID);
    show(row, Alias.UNPAID_REFUND);
    seeSkipped(row);
    if (!row.has(Alias.ROW_ID)
        && row.has(Alias.NET_ROW)
        && overwriting.containsKey(row.low(Alias.NET_ROW)))
      set(overwriting.remove(row.low(Alias.NET_ROW)), NOTHING);
  }

  /**
   * Hears of a row that is about to take effect.
   *
   * @param paid the payment that has its name, if one has
   */
  void see(Transfer row, ById.@Nullable Known paid) {
    show(row, Alias.UNPAID);
    if (row.amount.signum() != 0) show(row, Alias.UNPAID_REFUND);
    if (row.payment) show(row, Alias.IN_COMMIT);
    // It is written each time, so that it is never on a shelf that is old enough to be forgotten.
    if (row.payment && row.has(Alias.SOURCE)) changed.put(slot(row, Alias.SOURCE), SHOWN);
    if (!row.payment) show(row, Alias.ROW_ID);
    // The insert of a row that has been deleted has only come again.
    if (!mayOverwrite(row) || (row.payment && paid != null && isShown(row, Alias.ROW_ID))) return;
    // A stream may begin with rows that a snapshot has brought already.
    boolean overwrites = row.payment && paid != null && (paid.followed() || row.has(Alias.ROW_ID));
    set(besideName(row), inserted(row, overwrites));
    if (overwrites) overwriting.put(row.low(Alias.NET_ROW), besideName(row));
  }

  /** Of an amount of zero: whether the stream has shown a refund with its id as no payment. */
  boolean mayZeroARefund(Transfer row) {
    return isShown(row, Alias.UNPAID_REFUND);
  }

  /**
   * Whether it deletes a row that never counted, and so not the payment that has its name.
   *
   * @param isOtherRow whether that payment is surely another row
   * @param isAwaited whether a row with its name was last seen as no payment
   * @param correct whether its sender has said that it corrects the payment
   * @throws Refused if that very row may have been booked
   */
  boolean deletesUnpaid(Transfer row, boolean isOtherRow, boolean isAwaited, boolean correct) {
    if (!row.has(Alias.PENDING) && !(isAwaited && isShown(row, Alias.UNPAID_DELETED))) return false;
    if (isOtherRow) return true;
    return refuseUnlessCorrect(
        row,
        correct,
        "this deletes a row that is no payment, but it may since have been booked. If the"
            + " payment stays, leave this row out");
  }

  /**
   * Whether it deletes the row that an insert has taken the place of.
   *
   * @param isStreams whether the stream itself has brought the payment
   * @param correct whether its sender has said that it corrects the payment
   * @throws Refused if that insert may only have come twice, or another source may have replaced it
   */
  boolean deletesOverwritten(Transfer row, boolean isStreams, boolean correct) {
    if (isShown(row, Alias.IN_COMMIT) || (isStreams && row.has(Alias.PENDING))) return true;
    long inserted = mayOverwrite(row) ? get(besideName(row)) : NOTHING;
    if (inserted == NOTHING) return false;
    boolean hasIds = inserted != UNKNOWN_ROW && row.has(Alias.ROW_ID);
    if (inserted != UNKNOWN_ROW && !hasIds && (inserted & OVERWROTE) == 0) return false;
    if (hasIds && inserted >>> ID_SHIFT == idOf(row)) return false;
    // A file sends no row ids, and may have overwritten the row even if it changed nothing.
    // And a table that is made again gives its rows new ids, so only an overwrite shows older ones.
    boolean isOlderRow =
        (inserted & (OVERWROTE | FILES)) == (OVERWROTE | changeFiles) || isShown(row, Alias.ROW_ID);
    return (hasIds && isStreams && isOlderRow)
        || refuseUnlessCorrect(
            row,
            correct,
            "this id was inserted again, or as another row, so this may delete only the row that an"
                + " overwrite has replaced. If so, leave it out");
  }

  /** Returns false, since the row then takes the payment back. */
  private static boolean refuseUnlessCorrect(Transfer row, boolean correct, String doubt) {
    if (correct || row.role == Role.MIRROR) return false;
    String advice = ". If it deletes the payment, send the header Correct: true";
    throw new Refused(Refusal.ofRow(Refusal.CONFLICT, row, doubt + advice));
  }

  void post(Postings postings) {
    changed.forEach((slot, value) ->
        slots
            .put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS))
            .writeVarLong(value));
  }
}

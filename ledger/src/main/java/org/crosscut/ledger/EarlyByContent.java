package org.crosscut.ledger;

import java.util.BitSet;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.SavedNames.Shelf;

/**
 * The rules for a file with no ids whose batch is not {@linkplain Batch#guarded guarded}. They
 * never change. It reads and writes only the first of a name's {@link Copies}.
 */
final class EarlyByContent extends ByContent {
  private final boolean hasOutside;

  /** By row: how many of its copies leave the totals with non-members. */
  private final int[] moves;

  private final BitSet recorded = new BitSet();

  EarlyByContent(LedgerState state, Batch batch) {
    super(state, batch);
    hasOutside = state.ways.hasOutside();
    moves = new int[hasOutside ? batch.count() : 0];
  }

  @Override
  void addOtherNames(Transfer row) {
    if (hasOutside) {
      var _ = formerSlot(row);
    }
  }

  private int formerSlot(Transfer row) {
    return slots.add(row, NameSlots.space(row.role.outside(), 0));
  }

  @Override
  void decide(Transfer row) {
    int slot = slotOf[row.index];
    int claim = claimOf[row.index];
    int saved = saved(slot);
    int missing =
        row.again
            ? (slots.shelf(claim) == null && more[claim] == 0 ? 1 : 0)
            : row.copy - saved - more[slot];
    Day day = row.role == Role.OWNED ? day(row) : new Day();
    day.rows++;
    day.common += row.copy <= saved ? 1 : 0;
    if (missing <= 0) {
      repeated++;
    } else if (!admission.admits(row)) {
      // Leaving it out settles it, so it must not put its day in doubt.
      day.rows--;
      day.common -= row.copy <= saved ? 1 : 0;
      skipped++;
    } else {
      more[slot] += missing;
      if (row.again) more[claim] = 1;
      day.added += missing;
      add(row, missing);
      leaveOutsideTotal(row, missing);
    }
  }

  private int saved(int slot) {
    return slots.shelf(slot) == null ? 0 : slots.value(slot).readVarInt();
  }

  /** Banks are numbered as they join, so one that was a member at the time is another bank. */
  private void leaveOutsideTotal(Transfer row, int copies) {
    if (!hasOutside || row.role.isOutside() || row.again) return;
    int slot = formerSlot(row);
    if (slots.shelf(slot) != null && row.otherBank() >= banksThen(slot)) {
      moves[row.index] = Math.clamp(saved(slot) + more[slot], 0, copies);
      more[slot] -= moves[row.index];
      takenBack += moves[row.index];
    }
  }

  private int banksThen(int slot) {
    ByteReader value = slots.value(slot);
    value.readVarInt();
    return value.readVarInt();
  }

  @Override
  void post(Postings postings) {
    postings.addAll(
        adds,
        _ -> {},
        (row, bin, payer, payee) -> {
          Shelf shelf = postings.shelf(bin, row.role);
          int slot = slotOf[row.index];
          record(slot, shelf, row.role.isOutside() ? batch.banks() : NONE);
          if (row.again) slots.put(claimOf[row.index], shelf);
          if (moves.length > 0 && moves[row.index] > 0) move(row, payer, payee, postings);
        });
  }

  private void move(Transfer row, int payer, int payee, Postings postings) {
    int slot = formerSlot(row);
    int bin = Objects.requireNonNull(slots.shelf(slot)).bin;
    SavedRow former =
        new SavedRow(row.role.outside(), 0, false, 0, 0, true, payer, payee, row.amount);
    for (int left = moves[row.index]; left > 0; left--) {
      postings.remove(bin, former, 0);
    }
    record(slot, postings.shelf(bin, row.role), banksThen(slot));
  }

  private void record(int slot, Shelf shelf, int banks) {
    if (recorded.get(slot)) return;
    recorded.set(slot);
    int copies = saved(slot) + more[slot];
    ByteWriter value = slots.put(slot, shelf).writeVarInt(copies);
    if (banks != NONE) value.writeVarInt(banks);
  }
}

package org.crosscut.ledger;

import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Packed;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.Terms.Unchecked;

/**
 * Decides a stream's batch with no ids. Its offsets say which rows are saved, but not in which
 * role. So a payment with a non-member is kept as a {@link SavedRow} under its stream and offset,
 * and moves to an edge if it comes again after that bank has joined.
 */
final class ByOffset extends Decision {
  private final Load.Part part;
  private final long stream;
  private final Loads.Outsiders outsiders;
  private final NameSlots slots;
  private final BitSet moves = new BitSet();

  ByOffset(LedgerState state, Batch batch) {
    super(state, batch);
    part = Objects.requireNonNull(batch.part());
    stream = (long) Packed.LONGS.get(RowNames.ofKey(part.id()), 0);
    outsiders = state.loads.outsiders(part.id());
    slots = new NameSlots(state.names, 0);
  }

  @Override
  void find() throws IOException {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (!row.read(batch.rows(), in, index).isVoid && isNamed(row)) {
        var _ = slot(row);
      }
    }
    if (slots.size() > 0) slots.find();
  }

  private boolean isNamed(Transfer row) {
    return row.role.isOutside() || mayHaveBeenOutside(row);
  }

  private boolean mayHaveBeenOutside(Transfer row) {
    return !row.role.isOutside()
        && outsiders.mayHave(row.otherBank(), part.rows().first() + row.index);
  }

  private int slot(Transfer row) {
    long offset = part.rows().first() + row.index;
    return slots.add((int) Hashing.mix(stream, offset, 1), Hashing.mix(stream, offset, 2), stream);
  }

  @Override
  void decideTrimmed(Transfer row) {
    if (!mayHaveBeenOutside(row)) {
      repeated++;
      return;
    }
    Shelf shelf = slots.shelf(slot(row));
    if (shelf == null) {
      decideUnnamed(row);
      return;
    }
    SavedRow saved = SavedRow.read(slots.value(slot(row)));
    Accounts accounts = state.books.accounts();
    if (saved.role().isOutside()
        && !state.books.isErased(shelf.bin)
        && saved
            .content(shelf.day, 0, accounts)
            .difference(Content.of(row, accounts).outside())
            .isEmpty()) {
      moves.set(row.index);
      add(row, 1);
    } else {
      repeated++;
    }
  }

  /** Its name is forgotten, or release 0.5 saved it and gave it none. */
  private void decideUnnamed(Transfer row) {
    Unchecked word = batch.sender().unchecked();
    if (word == Unchecked.ADD) {
      add(row, 1);
    } else if (word == Unchecked.SKIP || row.role == Role.MIRROR) {
      skipped++;
    } else {
      throw new Refused(
          Refusal.ofRow(
              Refusal.HORIZON,
              row,
              "this offset was saved before the payee's bank joined, and the bank has no record by"
                  + " which to move it from the totals with non-members. Send the header Unchecked:"
                  + " add to save such rows as edges beside that, or Unchecked: skip to leave them"
                  + " out"));
    }
  }

  @Override
  void post(Postings postings) {
    postings.addAll(
        adds,
        _ -> {},
        (row, bin, payer, payee) -> {
          if (!isNamed(row)) return;
          int slot = slot(row);
          if (moves.get(row.index)) {
            postings.remove(
                Objects.requireNonNull(slots.shelf(slot)).bin, SavedRow.read(slots.value(slot)), 0);
          }
          SavedRow.of(row, 0, false, payer, payee)
              .write(slots.put(slot, postings.shelf(bin, Shelf.Kind.OFFSETS)));
        });
  }
}

package org.crosscut.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;

/**
 * Rows that a profile has skipped are sent a second time once it is put right. If both batches are
 * lost and come again under the right profile, both would count. So after such a declaration, rows
 * with no ids are known by their content, and a batch that has nothing else is refused.
 */
final class SecondSending {
  private final NameSlots slots;

  SecondSending(SavedNames names) {
    slots = new NameSlots(names, 0);
  }

  /** Hears of each row that the batch would add. */
  void add(Content row) {
    long digest = RowNames.ofContent(row);
    var _ = slots.add(row.day(), digest, 0);
  }

  /**
   * Comes after the last row.
   *
   * @param isNew whether the sender has said that the rows are further payments
   */
  void check(boolean isNew) {
    if (slots.size() == 0) return;
    try {
      slots.find();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isNew || IntStream.range(0, slots.size()).anyMatch(slot -> slots.shelf(slot) == null))
      return;
    throw new Refused(
        Refusal.of(
            Refusal.ORDER,
            "since the bank was restored and this source was declared again, other batches have"
                + " saved the same rows, which have no ids. If this batch only made up for rows that"
                + " an earlier profile had skipped, leave it out. If they are further payments, send"
                + " the header Unchecked: add"));
  }

  void post(Postings postings) {
    for (int slot = 0; slot < slots.size(); slot++) {
      slots.put(slot, postings.shelf(postings.bin(Bins.UNDATED), Shelf.Kind.OFFSETS));
    }
  }
}

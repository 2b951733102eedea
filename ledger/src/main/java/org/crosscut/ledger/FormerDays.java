package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.SavedNames.Shelf;

/**
 * For one batch, the booking days that names had in other versions. A name is forgotten with its
 * latest day, and a version with another day would then pass for new. So that day keeps a mark of
 * the name, until it is before the horizon itself.
 *
 * <pre>
 * Value = version:zigzag        the name's, when it was marked
 * </pre>
 */
final class FormerDays {
  private record Mark(int day, long version) {}

  private final IntSet markedDays;
  private final NameSlots sought;
  private final NameSlots written;
  private final Int2ObjectMap<Mark> marks = new Int2ObjectLinkedOpenHashMap<>();

  FormerDays(SavedNames names) {
    markedDays = names.markedDays();
    sought = new NameSlots(names, 0);
    written = new NameSlots(names, 0);
  }

  private static int slot(NameSlots slots, Transfer row, int day) {
    return slots.add(row, Hashing.mix(ById.space(row, row.role), day));
  }

  /** Every row comes here before {@link #find}. */
  void add(Transfer row) {
    if (markedDays.contains(row.day)) {
      var _ = slot(sought, row, row.day);
    }
  }

  void find() throws IOException {
    if (sought.size() > 0) sought.find();
  }

  /** If the row's name has left the row's day, the version that it had by then. */
  OptionalLong version(Transfer row) {
    if (!markedDays.contains(row.day)) return OptionalLong.empty();
    int slot = slot(sought, row, row.day);
    return sought.shelf(slot) == null
        ? OptionalLong.empty()
        : OptionalLong.of(sought.value(slot).readSignedVarLong());
  }

  /** The row's name stands on one day at that version, and had the former day in another. */
  void mark(Transfer row, int formerDay, int day, long version) {
    if (formerDay != day && formerDay != Bins.UNDATED && row.role != Role.MIRROR) {
      marks.put(slot(written, row, formerDay), new Mark(formerDay, version));
    }
  }

  void post(Postings postings) {
    if (marks.isEmpty()) return;
    try {
      written.find();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    marks.forEach((slot, mark) ->
        written
            .put(slot, postings.shelf(postings.bin(mark.day), Shelf.Kind.MARKS))
            .writeSignedVarLong(mark.version));
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Succession;
import org.jspecify.annotations.Nullable;

/** Decides a batch whose rows have ids: each name is saved once, and may be corrected. */
final class ById extends Decision {
  private static final int NONE = -1;

  /** How a name stands once the batch has done more to it than to add it. */
  private static final class Revision {
    /** The booking day and the highest version. */
    int day;

    long version;
    Role role = Role.OWNED;
    int otherBank;

    /** Whether the saved row, if there is one, no longer stands. */
    boolean replaced;
  }

  /** What a name says so far, by the ledger and then by the batch's earlier rows. */
  private record Known(Content content, long version) {}

  private final NameSlots slots;
  private final int[] rowAt;
  private final int[] slotOf;

  /** For a mirror, the name that it had if it came while its bank was no member. */
  private final int[] formerSlotOf;

  /** By slot, the row of the batch that stands for the name, if one does. */
  private final int[] standing;

  private final Int2ObjectMap<Revision> revisions = new Int2ObjectLinkedOpenHashMap<>();
  private final Transfer earlier = new Transfer();

  ById(LedgerState state, Batch batch) {
    super(state, batch);
    int most = batch.count() * (state.ways.hasOutside() ? 2 : 1);
    slots = new NameSlots(state.names, most);
    rowAt = new int[batch.count()];
    slotOf = new int[batch.count()];
    formerSlotOf = new int[most - batch.count()];
    standing = new int[most];
    Arrays.fill(standing, NONE);
  }

  @Override
  void find() throws IOException {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      rowAt[index] = in.position();
      if (row.read(batch.rows(), in, index).isVoid) continue;
      slotOf[index] = slots.add(row, space(row, row.role));
      if (row.role == Role.MIRROR && formerSlotOf.length > 0) {
        formerSlotOf[index] = slots.add(row, space(row, Role.FROM_OUTSIDER));
      }
    }
    slots.find();
  }

  /**
   * An id belongs to the payer's bank. A non-member's name may change, so its account stands in.
   */
  private static long space(Transfer row, Role role) {
    return switch (role) {
      case OWNED, TO_OUTSIDER -> NameSlots.space(Role.OWNED, 0);
      case MIRROR -> NameSlots.space(role, row.otherBank());
      case FROM_OUTSIDER -> NameSlots.space(role, row.tag(row.payerAt));
    };
  }

  @Override
  void decide(Transfer row) {
    int slot = slotOf[row.index];
    Known known = known(slot, row.role == Role.MIRROR ? row.otherBank() : 0);
    if (known == null) {
      decideNew(slot, row);
    } else if (hasJoined(known.content, row) && row.version >= known.version) {
      replace(slot, row, known);
      add(row, 1);
    } else {
      decideKnown(slot, row, known);
    }
  }

  private void decideNew(int slot, Transfer row) {
    // With no version, a pending row is not recorded, so that it may come again as booked.
    if (!admission.admits(row) || (!row.payment && row.version == Facts.NO_VERSION)) {
      skipped++;
    } else if (row.payment) {
      standing[slot] = row.index;
      add(row, 1);
      leaveOutsideTotal(row);
    } else {
      replace(slot, row, new Known(content(row), row.version));
      skipped++;
    }
  }

  private void decideKnown(int slot, Transfer row, Known known) {
    boolean corrects = row.corrects || batch.sender().correct();
    boolean isResent = !corrects && row.version <= known.version && hasLeft(known.content, row);
    String difference = isResent ? "" : known.content.difference(content(row));
    switch (Succession.of(difference.isEmpty(), known.version, row.version, corrects)) {
      case REPEATED -> {
        if (row.version > known.version) revise(slot, row, known).version = row.version;
        repeated++;
      }
      case OUTDATED -> skipped++;
      case CORRECTS -> correct(slot, row, known);
      case CONFLICTS -> {
        if (row.role == Role.OWNED) throw conflict(row, difference, standing[slot] != NONE);
        skipped++;
      }
    }
  }

  private void correct(int slot, Transfer row, Known known) {
    if (!known.content.payment() && !admission.admits(row)) {
      skipped++;
      return;
    }
    replace(slot, row, known);
    corrected++;
  }

  /** Whether the row is a saved payment with a non-member, whose bank is now a member. */
  private boolean hasJoined(Content known, Transfer row) {
    return known.payment()
        && known.role().isOutside()
        && !row.role.isOutside()
        && known.difference(content(row).outside()).isEmpty();
  }

  /** Whether the row is a saved payment to a bank that was a member then, and is none now. */
  private boolean hasLeft(Content known, Transfer row) {
    return known.payment()
        && known.role() == Role.OWNED
        && row.role == Role.TO_OUTSIDER
        && known.payee().bank() != known.payer().bank()
        && known.outside().difference(content(row)).isEmpty();
  }

  private void leaveOutsideTotal(Transfer mirror) {
    if (mirror.role != Role.MIRROR || formerSlotOf.length == 0) return;
    int slot = formerSlotOf[mirror.index];
    Known known = known(slot, 0);
    if (known != null && hasJoined(known.content, mirror)) {
      withdraw(slot, revise(slot, mirror, known));
    }
  }

  private @Nullable Known known(int slot, int payerBank) {
    Revision revision = revisions.isEmpty() ? null : revisions.get(slot);
    Shelf shelf = slots.shelf(slot);
    if (standing[slot] != NONE) {
      Transfer row = reread(standing[slot]);
      row.day = revision == null ? row.day : revision.day;
      return new Known(content(row), revision == null ? row.version : revision.version);
    }
    if (revision != null && revision.replaced) {
      return known(SavedRow.noPayment(revision.role, revision.version), revision.day, payerBank);
    }
    if (shelf == null) return null;
    SavedRow saved = SavedRow.read(slots.value(slot));
    return known(
        revision == null ? saved : saved.withVersion(revision.version), shelf.day, payerBank);
  }

  private Known known(SavedRow saved, int day, int payerBank) {
    return new Known(saved.content(day, payerBank, state.books.accounts()), saved.version());
  }

  private Content content(Transfer row) {
    return Content.of(row, state.books.accounts());
  }

  private Transfer reread(int index) {
    byte[] rows = batch.rows();
    return earlier.read(rows, new ByteReader(rows, rowAt[index], rows.length), index);
  }

  private Revision revise(int slot, Transfer row, Known known) {
    Revision revision = revisions.computeIfAbsent(slot, _ -> new Revision());
    revision.day = known.content.day();
    revision.version = known.version;
    revision.role = known.content.role();
    revision.otherBank = row.otherBank();
    return revision;
  }

  private void withdraw(int slot, Revision revision) {
    revision.replaced = true;
    if (standing[slot] != NONE) adds[standing[slot]] = 0;
    standing[slot] = NONE;
  }

  /** A row with no day or no version keeps those of the row that it replaces. */
  private void replace(int slot, Transfer row, Known known) {
    Revision revision = revise(slot, row, known);
    withdraw(slot, revision);
    revision.day = row.day == Bins.UNDATED ? revision.day : row.day;
    revision.version = Math.max(revision.version, row.version);
    revision.role = row.role;
    if (row.payment) {
      standing[slot] = row.index;
      adds[row.index] = 1;
    }
  }

  private static Refused conflict(Transfer row, String difference, boolean inBatch) {
    return new Refused(
        Refusal.ofRow(
            Refusal.CONFLICT,
            row,
            ("%s has this id and %s. If this row corrects it, give it a higher version, or send the"
                    + " header Correct: true. If ids are used again, declare an id_scope")
                .formatted(inBatch ? "an earlier row" : "a saved transfer", difference)));
  }

  @Override
  void post(Postings postings) {
    revisions.forEach((slot, revision) -> post(slot, revision, postings));
    postings.addAll(
        adds,
        row -> {
          Revision revision = revisionOf(row);
          row.day = revision == null ? row.day : revision.day;
          row.version = revision == null ? row.version : revision.version;
        },
        (row, bin, payer, payee) ->
            SavedRow.of(row, row.version, payer, payee)
                .write(slots.put(slotOf[row.index], postings.shelf(bin))));
  }

  private @Nullable Revision revisionOf(Transfer row) {
    return revisions.isEmpty() ? null : revisions.get(slotOf[row.index]);
  }

  /** Takes back what is replaced, and records the names for which no row is added. */
  private void post(int slot, Revision revision, Postings postings) {
    Shelf shelf = slots.shelf(slot);
    SavedRow saved = shelf == null ? null : SavedRow.read(slots.value(slot));
    if (shelf != null && saved != null && revision.replaced && saved.payment()) {
      postings.remove(shelf.bin, saved, revision.otherBank);
    }
    if (standing[slot] != NONE) return;
    if (revision.replaced) {
      Shelf to = postings.shelf(postings.bin(revision.day));
      SavedRow.noPayment(revision.role, revision.version).write(slots.put(slot, to));
    } else {
      Shelf same = postings.shelf(Objects.requireNonNull(shelf).bin);
      Objects.requireNonNull(saved).withVersion(revision.version).write(slots.put(slot, same));
    }
  }
}

package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.rows.Facts;
import org.jspecify.annotations.Nullable;

/**
 * Decides a batch whose rows have ids: each name is saved once, and may be corrected. This class
 * keeps what each name says as the rows go by, and its subclasses have the rules.
 */
abstract sealed class ById extends Decision permits EarlyById, GuardedById {
  static final int NONE = -1;

  /** How a name stands once the batch has done more to it than to add it. */
  private static final class Revision {
    /** The booking day and the highest version. */
    int day;

    long version;
    Role role = Role.OWNED;
    int otherBank;

    /** The bin that an undated payment stays in, if not today's. */
    int bin = NONE;

    /** Whether the saved row, if there is one, no longer stands. */
    boolean replaced;

    /** Whether a file's update has found the saved row as it would leave it. */
    boolean confirmed;

    int mark = Turns.IN_TURN;
  }

  /**
   * What a name says so far, by the ledger and then by the batch's earlier rows.
   *
   * @param banks as {@link SavedRow} has it, and {@code followed} likewise
   * @param erased whether it is a payment that the window has erased
   */
  record Known(
      Content content,
      long version,
      int banks,
      boolean erased,
      boolean corrected,
      boolean followed) {}

  final NameSlots slots;
  private final int[] rowAt;
  final int[] slotOf;

  /** The rows that are saved as {@linkplain SavedRow#followed followed}. */
  final BitSet followed = new BitSet();

  /** By slot, the row of the batch that stands for the name, if one does. */
  private int[] standing = {};

  private final Int2ObjectMap<Revision> revisions = new Int2ObjectLinkedOpenHashMap<>();

  /** Unknown names that are deleted out of turn or by a file, since their rows may yet come. */
  private final Int2ObjectMap<Revision> onlyMarked = new Int2ObjectLinkedOpenHashMap<>(0);

  private final Transfer earlier = new Transfer();

  /** How many files with updates are older than the batch's rows. */
  private final int changeFilesBefore;

  ById(LedgerState state, Batch batch) {
    super(state, batch);
    slots = new NameSlots(state.names, batch.count());
    rowAt = new int[batch.count()];
    slotOf = new int[batch.count()];
    // A file that comes again keeps its place, unless its sender says that it is the newest.
    boolean isNewest =
        batch.sender().correct() || batch.sender().recovery().turn() == Recovery.Turn.IN_ORDER;
    changeFilesBefore = state.loads.changeFilesBefore(isNewest ? null : batch.file());
  }

  @Override
  void find() throws IOException {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      rowAt[index] = in.position();
      if (row.read(batch.rows(), in, index).isVoid) {
        addLeftOut(row);
      } else {
        slotOf[index] = slots.add(row, space(row, row.role));
        addOtherNames(row);
      }
    }
    findSlots();
  }

  /** Adds the slots of the names, beside its own, that the row may be saved under. */
  abstract void addOtherNames(Transfer row);

  /** The same for a void row, which has no name of its own. */
  void addLeftOut(Transfer row) {}

  final void findSlots() throws IOException {
    slots.find();
    standing = new int[slots.size()];
    Arrays.fill(standing, NONE);
  }

  /**
   * An id belongs to the payer's bank. A non-member's name may change, so its account stands in.
   */
  static long space(Transfer row, Role role) {
    return switch (role) {
      case OWNED, TO_OUTSIDER -> NameSlots.space(Role.OWNED, 0);
      case MIRROR -> NameSlots.space(role, row.otherBank());
      case FROM_OUTSIDER -> NameSlots.space(role, row.tag(row.payerAt));
    };
  }

  /** Decides a row whose name is unknown, and says whether that is recorded. */
  final boolean decideNew(int slot, Transfer row) {
    // With no version, a pending row is not recorded, so that it may come again as booked.
    if (!admission.admits(row) || (!row.payment && row.version == Facts.NO_VERSION)) {
      skipped++;
      return false;
    }
    if (row.payment) {
      standing[slot] = row.index;
      add(row, 1);
    } else {
      replace(slot, row, new Known(content(row), row.version, banks(), false, false, false));
      skipped++;
    }
    return true;
  }

  final boolean corrects(Transfer row) {
    return row.corrects || batch.sender().correct();
  }

  final void repeat(int slot, Transfer row, Known known) {
    if (batch.revised() && row.corrects && !known.erased && isOlderThanItsFile(slot))
      revise(slot, row, known).confirmed = true;
    if (row.version > known.version) revise(slot, row, known).version = row.version;
    repeated++;
  }

  /** If so, an earlier file that has yet to be finished could still change it. */
  private boolean isOlderThanItsFile(int slot) {
    Shelf shelf = slots.shelf(slot);
    return batch.file() != null
        && shelf != null
        && !shelf.isEarly()
        && SavedRow.read(slots.value(slot)).changeFiles() < changeFilesBefore;
  }

  /** The mark of {@link Turns} that a name had before this batch. */
  final int savedMark(int slot) {
    return slots.shelf(slot) == null ? Turns.IN_TURN : SavedRow.read(slots.value(slot)).mark();
  }

  /** Whether another sender has saved the name since the batch's file began. */
  final boolean isNewerThanItsFile(int slot) {
    return batch.file() != null
        && slots.shelf(slot) != null
        && SavedRow.read(slots.value(slot)).changeFiles() > changeFilesBefore;
  }

  /** Gives a name that mark, once the row is decided. */
  final void mark(int slot, Transfer row, int mark) {
    if (mark == Turns.IN_TURN && savedMark(slot) == mark) return;
    Known known = known(slot, row);
    if (known != null) {
      revise(slot, row, known).mark = mark;
    } else if (!row.payment && batch.sender().recovery().turn() == Recovery.Turn.UNSURE) {
      markUnknown(slot, row, mark);
    }
  }

  final void markUnknown(int slot, Transfer row, int mark) {
    Revision revision = onlyMarked.computeIfAbsent(slot, _ -> new Revision());
    revision.day = row.day;
    revision.role = row.role;
    revision.mark = mark;
  }

  /**
   * Counts a correction, or else a row to leave out. One that first makes a payment must be new.
   */
  final boolean countsAsCorrection(Known known, Transfer row) {
    boolean counts = known.content.payment() || admission.admits(row);
    corrected += counts ? 1 : 0;
    skipped += counts ? 0 : 1;
    return counts;
  }

  /** Whether the row only repeats a payment to a member, under a non-member's name. */
  final boolean isResentAsOutside(Known known, Transfer row) {
    return !corrects(row) && row.version <= known.version && hasLeft(known.content, row);
  }

  /** Whether the row is a saved payment with a non-member, whose bank is now a member. */
  final boolean hasJoined(Content known, Transfer row) {
    return known.payment()
        && known.role().isOutside()
        && !row.role.isOutside()
        && known.difference(content(row).outside()).isEmpty();
  }

  /** Whether the row is a saved payment to a bank that was a member then, and is none now. */
  final boolean hasLeft(Content known, Transfer row) {
    return known.payment()
        && known.role() == Role.OWNED
        && row.role == Role.TO_OUTSIDER
        && known.payee().bank() != known.payer().bank()
        && known.outside().difference(content(row)).isEmpty();
  }

  /** What one of the asking row's names says, if anything. */
  final @Nullable Known known(int slot, Transfer asking) {
    Revision revision = revisions.isEmpty() ? null : revisions.get(slot);
    Shelf shelf = slots.shelf(slot);
    if (standing[slot] != NONE) {
      Transfer row = reread(standing[slot]);
      row.day = revision == null ? row.day : revision.day;
      return new Known(
          content(row),
          revision == null ? row.version : revision.version,
          banks(),
          false,
          false,
          followed.get(row.index));
    }
    if (revision != null && revision.replaced) {
      return known(
          SavedRow.noPayment(revision.role, banks(), revision.version),
          revision.day,
          asking,
          false);
    }
    if (shelf == null) return null;
    SavedRow saved = SavedRow.read(slots.value(slot));
    if (saved.isOnlyAMark()) return null;
    boolean erased = saved.payment() && state.books.isErased(shelf.bin);
    return known(
        revision == null ? saved : saved.withVersion(revision.version), shelf.day, asking, erased);
  }

  private Known known(SavedRow saved, int day, Transfer asking, boolean erased) {
    Content content = saved.content(day, asking.otherBankEver(), state.books.accounts());
    return new Known(
        content, saved.version(), saved.banks(), erased, saved.corrected(), saved.followed());
  }

  final Content content(Transfer row) {
    return Content.of(row, state.books.accounts());
  }

  final Transfer reread(int index) {
    return read(index, earlier);
  }

  final Transfer read(int index, Transfer into) {
    byte[] rows = batch.rows();
    return into.read(rows, new ByteReader(rows, rowAt[index], rows.length), index);
  }

  private Revision revise(int slot, Transfer row, Known known) {
    Revision revision = revisions.computeIfAbsent(slot, _ -> new Revision());
    revision.day = known.content.day();
    revision.version = known.version;
    revision.role = known.content.role();
    revision.otherBank = row.otherBankEver();
    return revision;
  }

  private void withdraw(int slot, Revision revision) {
    revision.replaced = true;
    revision.bin = NONE;
    if (standing[slot] != NONE) adds[standing[slot]] = 0;
    standing[slot] = NONE;
  }

  /** A row with no day or no version keeps those of the row that it replaces. */
  final void replace(int slot, Transfer row, Known known) {
    if (known.content.payment() && (row.role != Role.MIRROR || known.content.role().isOutside()))
      takenBack++;
    Revision revision = revise(slot, row, known);
    withdraw(slot, revision);
    revision.day = row.day == Bins.UNDATED ? revision.day : row.day;
    revision.version = Math.max(revision.version, row.version);
    revision.role = row.role;
    if (row.payment) {
      standing[slot] = row.index;
      slotOf[row.index] = slot;
      adds[row.index] = 1;
    }
  }

  /** The earlier bin of the undated payment that stands for a name, or {@link #NONE}. */
  final int undatedBin(int slot) {
    Revision revision = revisions.get(slot);
    if (revision != null && revision.replaced) return revision.bin;
    Shelf shelf = slots.shelf(slot);
    boolean stands =
        shelf != null && shelf.day == Bins.UNDATED && SavedRow.read(slots.value(slot)).payment();
    return shelf != null && stands ? shelf.bin : NONE;
  }

  /** Has the row that has just taken a name's place go to that bin, if it is an undated payment. */
  final void keepIn(int slot, int bin) {
    Revision revision = Objects.requireNonNull(revisions.get(slot));
    if (revision.day == Bins.UNDATED && standing[slot] != NONE) revision.bin = bin;
  }

  /** Takes the payment from a name, since the row stands for it under another. */
  final void vacate(int slot, Transfer row, Known known, Role role, long version) {
    Revision revision = revise(slot, row, known);
    withdraw(slot, revision);
    revision.role = role;
    revision.version = version;
  }

  /** Whether one of the batch's rows stands for the name. */
  final boolean isInBatch(int slot) {
    return standing[slot] != NONE;
  }

  /** Whether what the name says came as a correction, and not as a plain insert. */
  final boolean cameByUpdate(int slot, Known known) {
    return isInBatch(slot) ? reread(standing[slot]).corrects : known.corrected;
  }

  final Refused conflict(int slot, Transfer row, String difference) {
    return new Refused(
        Refusal.ofRow(
            Refusal.CONFLICT,
            row,
            ("%s has this id and %s. If this row corrects it, give it a higher version, or send the"
                    + " header Correct: true. If ids are used again, declare an id_scope")
                .formatted(isInBatch(slot) ? "an earlier row" : "a saved transfer", difference)));
  }

  @Override
  void post(Postings postings) {
    revisions.forEach((slot, revision) -> post(slot, revision, postings));
    onlyMarked.forEach((slot, revision) -> {
      if (standing[slot] != NONE || revisions.containsKey((int) slot)) return;
      SavedRow.onlyAMark(revision.role, revision.mark)
          .write(slots.put(slot, postings.shelf(postings.bin(revision.day), revision.role)));
    });
    postings.addAll(
        adds,
        row -> {
          Revision revision = revisionOf(row);
          row.day = revision == null ? row.day : revision.day;
          row.check = slots.check(slotOf[row.index]);
          row.bin = revision == null ? NONE : revision.bin;
          row.version = revision == null ? row.version : revision.version;
        },
        (row, bin, payer, payee) -> {
          int banks = row.role.isOutside() || row.hasAliases() ? banks() : 0;
          SavedRow saved =
              SavedRow.of(row, banks, hasReplaced(row), payer, payee)
                  .withPast(followed.get(row.index), mayBeLate(row) ? 0 : changeFilesBefore)
                  .withMark(markOf(row));
          saved.write(slots.put(slotOf[row.index], postings.shelf(bin, row.role)));
          if (!batch.guarded()) state.earlyReceipts.add(row.low, saved);
        });
  }

  /** A feed's insert comes before any file's update, unless that has been applied already. */
  private boolean mayBeLate(Transfer row) {
    return changeFilesBefore > 0
        && batch.file() == null
        && !hasReplaced(row)
        && slots.shelf(slotOf[row.index]) == null;
  }

  private int markOf(Transfer row) {
    Revision revision = revisionOf(row);
    return revision == null ? Turns.IN_TURN : revision.mark;
  }

  private boolean hasReplaced(Transfer row) {
    Revision revision = revisionOf(row);
    // A feed's correction may come just before the file that has the row which it corrects.
    if (batch.revised() && batch.file() == null && corrects(row)) return true;
    return batch.guarded() && revision != null && revision.replaced;
  }

  private int banks() {
    return batch.guarded() ? batch.banks() : 0;
  }

  private @Nullable Revision revisionOf(Transfer row) {
    return revisions.isEmpty() ? null : revisions.get(slotOf[row.index]);
  }

  /** Takes back what is replaced, and records the names for which no row is added. */
  private void post(int slot, Revision revision, Postings postings) {
    Shelf shelf = slots.shelf(slot);
    SavedRow saved = shelf == null ? null : SavedRow.read(slots.value(slot));
    if (shelf != null && saved != null && revision.replaced && saved.payment()) {
      postings.remove(shelf.bin, saved, revision.otherBank, slots.check(slot));
    }
    if (standing[slot] != NONE) return;
    if (revision.replaced) {
      Shelf to = postings.shelf(postings.bin(revision.day), revision.role);
      SavedRow.noPayment(revision.role, banks(), revision.version)
          .withPast(false, changeFilesBefore)
          .withMark(revision.mark)
          .write(slots.put(slot, to));
    } else {
      Shelf same = postings.shelf(Objects.requireNonNull(shelf).bin, revision.role);
      SavedRow kept = Objects.requireNonNull(saved);
      kept.withPast(kept.followed(), revision.confirmed ? changeFilesBefore : kept.changeFiles())
          .withVersion(revision.version)
          .withMark(revision.mark)
          .write(slots.put(slot, same));
    }
  }
}

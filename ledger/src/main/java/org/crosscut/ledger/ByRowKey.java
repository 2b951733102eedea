package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.Objects;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Rank.Order;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Decides a batch of changes. Each is a row or a tombstone, and under its key the one with the
 * highest {@link Rank} stands. At equal ranks a row beats a tombstone, and two rows must agree. So
 * the state is a maximum, and the order of arrival does not matter.
 *
 * <pre>
 * Value = Rank otherBank:u8 SavedRow
 * </pre>
 */
final class ByRowKey extends Decision {
  private static final int NONE = -1;
  private static final long SPACE = 0;

  /** What stands under a key, by the ledger and then by the batch's earlier rows. */
  private static final class Standing {
    Rank rank;
    int day;

    /** The payment that the ledger has, if it has one, and its other bank. */
    @Nullable SavedRow saved;

    int otherBank;

    /** Whether that payment no longer stands. */
    boolean isReplaced;

    /** The row of the batch that is its payment. */
    int row = NONE;

    /** The bin that an undated payment stays in, if not today's. */
    int bin = NONE;

    boolean isChanged;

    /** Whether it has only ever been a mirror, and so may be forgotten with those. */
    boolean isMirror;

    Standing(Rank rank, int day) {
      this.rank = rank;
      this.day = day;
    }

    boolean isPayment() {
      return row != NONE || (saved != null && !isReplaced);
    }
  }

  private final NameSlots slots;
  private final PlainNames plain;
  private final FormerDays formerDays;
  private final int[] rowAt;
  private final int[] slotOf;
  private final Int2ObjectMap<Standing> entries = new Int2ObjectLinkedOpenHashMap<>();
  private final Transfer earlier = new Transfer();

  ByRowKey(LedgerState state, Batch batch) {
    super(state, batch);
    slots = new NameSlots(state.names, batch.count());
    plain = new PlainNames(state, batch, admission);
    formerDays = new FormerDays(state.names);
    rowAt = new int[batch.count()];
    slotOf = new int[batch.count()];
  }

  @Override
  void find() throws IOException {
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      rowAt[index] = in.position();
      if (row.read(batch.rows(), in, index).isVoid) continue;
      slotOf[index] = slots.add(row, SPACE);
      plain.add(row);
      formerDays.add(row);
    }
    slots.find();
    plain.find();
    formerDays.find();
  }

  private @Nullable Standing entry(int slot) {
    Standing entry = entries.get(slot);
    Shelf shelf = slots.shelf(slot);
    if (entry != null || shelf == null) return entry;
    ByteReader value = slots.value(slot);
    entry = new Standing(Rank.read(value), shelf.day);
    entry.otherBank = value.readByte();
    SavedRow saved = SavedRow.read(value);
    entry.saved = saved.payment() ? saved : null;
    entry.bin = saved.payment() ? shelf.bin : NONE;
    entries.put(slot, entry);
    return entry;
  }

  private Content content(Standing payment) {
    if (payment.row == NONE) {
      return Objects.requireNonNull(payment.saved)
          .content(payment.day, payment.otherBank, state.books.accounts());
    }
    byte[] rows = batch.rows();
    earlier.read(rows, new ByteReader(rows, rowAt[payment.row], rows.length), payment.row);
    earlier.day = payment.day;
    return content(earlier);
  }

  private Content content(Transfer row) {
    return Content.of(row, state.books.accounts());
  }

  @Override
  void decide(Transfer row) {
    Standing known = entry(slotOf[row.index]);
    if (known == null) {
      decideUnknown(row);
      return;
    }
    Order order = row.rank().against(known.rank, !row.payment);
    if (order == Order.NEWER) {
      replace(known, row);
    } else if (order == Order.OLDER) {
      formerDays.mark(row, row.day, known.day, 0);
      meet(known, row, order);
      skipped++;
    } else if (!row.payment && (order == Order.EQUAL || !known.isPayment())) {
      meet(known, row, order);
      skipped++;
    } else if (order == Order.EQUAL && !known.isPayment()) {
      replace(known, row);
    } else {
      decideUnordered(known, row, order);
    }
  }

  /** A stream that sends saved offsets again may have had them saved as plain rows. */
  @Override
  void decideTrimmed(Transfer row) {
    boolean isNews =
        entry(slotOf[row.index]) != null
            || (row.payment
                && !row.beforeChangeover
                && !plain.knows(row)
                && admission.admitsAtSavedOffset(row));
    if (isNews) {
      decide(row);
    } else {
      repeated++;
    }
  }

  private void meet(Standing known, Transfer row, Order order) {
    Rank rank = order == Order.UNKNOWN ? known.rank : known.rank.having(row.rank(), order);
    known.isChanged |= !rank.equals(known.rank);
    known.rank = rank;
  }

  private void decideUnordered(Standing known, Transfer row, Order order) {
    Content saved = known.isPayment() ? content(known) : null;
    if (saved != null && saved.agreesWith(content(row))) {
      boolean hasJoined = saved.role().isOutside() && !row.role.isOutside();
      if (batch.sender().correct()) {
        replace(known, row);
      } else if (isErased(known) ? restores(known, row) : hasJoined) {
        stand(known, row, Math.max(known.day, row.day));
        add(row, 1);
      } else {
        meet(known, row, order);
        repeated++;
      }
    } else if (batch.sender().correct()) {
      replace(known, row);
    } else if (row.role == Role.MIRROR && (saved == null || saved.role() == Role.MIRROR)) {
      skipped++;
    } else {
      throw conflict(row, order);
    }
  }

  private static Refused conflict(Transfer row, Order order) {
    String cause =
        order == Order.EQUAL
            ? "another change has this key and sequence, and says something else. If the key or the"
                + " sequence is not the table's, declare the right one"
            : "this key's last change is in no order with this one, since they have a time and a"
                + " number, or offsets of different streams or partitions, or only one has a"
                + " sequence";
    return new Refused(
        Refusal.ofRow(
            Refusal.CONFLICT,
            row,
            cause + ". If this one is newer, send the header Correct: true"));
  }

  private boolean isErased(Standing known) {
    return known.row == NONE && known.isPayment() && state.books.isErased(known.bin);
  }

  /** Whether a payment that the window has erased is to come back. */
  private boolean restores(Standing erased, Transfer row) {
    if (row.beforeChangeover
        || !admission.mayRestore(erased.day)
        || !admission.restores(row, erased.day)) return false;
    erased.bin = NONE;
    return true;
  }

  private void decideUnknown(Transfer row) {
    PlainNames.Found found = plain.meet(row, false, false);
    boolean isTaken =
        found.payment() != null
            || (!found.outranks()
                && !row.beforeChangeover
                && (formerDays.version(row).isEmpty() || admission.admitsForgotten(row))
                && plain.admitsUnknown(row)
                && (row.isBare || admission.admits(row)));
    if (!isTaken) {
      skipped++;
      return;
    }
    Standing entry = new Standing(row.rank(), row.day);
    entry.isMirror = row.role == Role.MIRROR && row.operation == Operation.INSERT;
    entries.put(slotOf[row.index], entry);
    apply(entry, row, null, found.payment());
  }

  private void replace(Standing known, Transfer row) {
    Content old = known.isPayment() ? content(known) : null;
    Rank rank = row.rank().after(known.rank, !row.payment, old == null);
    if (old != null && isSame(old, row)) {
      known.rank = rank;
      known.isChanged = true;
      repeated++;
      return;
    }
    PlainNames.Found found = plain.meet(row, true, old != null);
    boolean isNew = row.payment && old == null && found.payment() == null;
    if (found.outranks() || (isNew && (row.beforeChangeover || !admission.admits(row)))) {
      skipped++;
      return;
    }
    known.rank = rank;
    apply(known, row, old, found.payment());
  }

  /** A payment with a bank that has left stays as it was saved. */
  private boolean isSame(Content old, Transfer row) {
    return old.agreesWith(content(row))
        && old.day() == row.day
        && old.amount().compareTo(row.amount.toBigDecimal()) == 0
        && (old.role() == row.role || row.leftBank != Transfer.NO_BANK);
  }

  /**
   * @param old the payment that stood under its key
   * @param adopted a plain row that it takes the place of
   */
  private void apply(
      Standing entry, Transfer row, @Nullable Content old, PlainNames.@Nullable Saved adopted) {
    Content before = old;
    int day = row.payment || row.day != Bins.UNDATED ? row.day : entry.day;
    if (adopted != null) {
      plain.take(adopted);
      before = old == null ? adopted.content() : old;
      entry.day = adopted.shelf().day;
      entry.bin = adopted.shelf().bin;
      day = row.day == Bins.UNDATED ? entry.day : row.day;
    }
    stand(entry, row, day);
    if (!row.payment) plain.claimDeleted(row, day);
    if (before == null && row.payment) {
      add(row, 1);
    } else if (before == null) {
      skipped++;
    } else {
      amendsReversal.set(row.index, before.amount().signum() < 0);
      boolean isRepeat = old == null && before.agreesWith(content(row));
      repeated += isRepeat ? 1 : 0;
      corrected += isRepeat ? 0 : 1;
    }
  }

  private void stand(Standing entry, Transfer row, int day) {
    formerDays.mark(row, entry.day, day, 0);
    if (entry.row != NONE) adds[entry.row] = 0;
    // An undated payment's days in the window run from when it was first saved.
    if (!row.payment || day != Bins.UNDATED || entry.day != Bins.UNDATED) entry.bin = NONE;
    entry.isMirror &= row.role == Role.MIRROR;
    entry.day = day;
    entry.row = row.payment ? row.index : NONE;
    entry.isReplaced = true;
    entry.isChanged = true;
    adds[row.index] = row.payment ? 1 : 0;
  }

  @Override
  void post(Postings postings) {
    formerDays.post(postings);
    entries.forEach((slot, entry) -> postWithoutRow(slot, entry, postings));
    postings.addAll(
        adds,
        row -> {
          Standing entry = entries.get(slotOf[row.index]);
          row.day = entry.day;
          row.bin = entry.bin;
          row.check = slots.check(slotOf[row.index]);
        },
        (row, bin, payer, payee) -> {
          int slot = slotOf[row.index];
          SavedRow saved = SavedRow.of(row, 0, false, payer, payee);
          saved
              .withVersion(Facts.NO_VERSION)
              .write(put(slot, bin, postings).writeByte(row.otherBank()));
          plain.claim(row, saved, postings.shelf(bin, row.role));
        });
    plain.post(postings);
  }

  /** Takes back what is replaced, and records the key if no row is added for it. */
  private void postWithoutRow(int slot, Standing entry, Postings postings) {
    if (!entry.isChanged) return;
    SavedRow saved = entry.saved;
    if (saved != null && entry.isReplaced) {
      int bin = Objects.requireNonNull(slots.shelf(slot)).bin;
      postings.remove(bin, saved, entry.otherBank, slots.check(slot));
    }
    if (entry.row != NONE) return;
    if (saved != null && !entry.isReplaced) {
      saved.write(put(slot, entry.bin, postings).writeByte(entry.otherBank));
    } else {
      SavedRow.noPayment(Role.OWNED, 0, Facts.NO_VERSION)
          .write(put(slot, postings.bin(entry.day), postings).writeByte(0));
    }
  }

  private ByteWriter put(int slot, int bin, Postings postings) {
    Standing entry = entries.get(slot);
    Shelf.Kind kind = entry.isMirror ? Shelf.Kind.MIRRORS : Shelf.Kind.OWN;
    return entry.rank.write(slots.put(slot, postings.shelf(bin, kind)));
  }
}

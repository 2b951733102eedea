package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.Copies.Lot;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.store.Decimal;

/**
 * The rules for a file with no ids. A row is compared with the copies that it has in any role, but
 * for those that are erased and those of a source that is disjoint from its own.
 */
final class GuardedByContent extends ByContent {
  private final boolean hasOutside;
  private final DepartedCopies departed;

  /** By slot: how many copies leave the totals with non-members, since their bank has joined. */
  private final Int2IntOpenHashMap moved = new Int2IntOpenHashMap();

  /** By slot: how many copies the batch itself still has with non-members. Those do not move. */
  private final Int2IntOpenHashMap staying = new Int2IntOpenHashMap();

  private final Map<Integer, Boolean> comparesEarly = new HashMap<>();
  private final BitSet recorded = new BitSet();

  /** By slot, the saved names that are written anew once all rows are posted. */
  private final Int2ObjectMap<Changed> changed = new Int2ObjectLinkedOpenHashMap<>();

  private record Changed(Copies copies, Role role) {}

  /**
   * The copies of one row.
   *
   * @param kept those that stay as they are
   * @param movable those that were saved while its other bank was no member
   * @param uncounted those of both kinds that are not in {@link DayCount#saved}
   */
  private record Saved(int kept, int movable, int erased, int uncounted) {
    static final Saved NOTHING = new Saved(0, 0, 0, 0);
  }

  GuardedByContent(LedgerState state, Batch batch) {
    super(state, batch);
    hasOutside = state.ways.hasOutside();
    departed = new DepartedCopies(this);
  }

  @Override
  void find() throws IOException {
    super.find();
    departed.findClaims();
    if (!hasOutside) return;
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (row.read(batch.rows(), in, index).isVoid || row.again || !row.role.isOutside()) continue;
      staying.mergeInt(slotOf[index], row.copy - departed.count(row, _ -> true), Math::max);
    }
  }

  @Override
  void addOtherNames(Transfer row) {
    var _ = formerSlot(row);
    var _ = formerClaim(row);
    departed.add(row);
  }

  /** Whether it may be saved in the role that it had before its other bank joined. */
  private boolean hasFormer(Transfer row) {
    return hasOutside && !row.role.isOutside() && row.bank(row.payerAt) != row.bank(row.payeeAt);
  }

  private static long formerSpace(Transfer row) {
    return NameSlots.space(row.role.outside(), 0);
  }

  private int formerSlot(Transfer row) {
    return hasFormer(row) ? slots.add(row, formerSpace(row)) : NONE;
  }

  private int formerClaim(Transfer row) {
    return row.again && hasFormer(row) ? claim(row, formerSpace(row)) : NONE;
  }

  @Override
  void decide(Transfer row) {
    int slot = slotOf[row.index];
    int former = formerSlot(row);
    Saved saved = saved(row, slot, former);
    boolean common = row.copy <= saved.kept + saved.movable;
    int movable = saved.movable == 0 ? 0 : saved.movable - moved.get(former);
    int missing = row.copy - saved.kept - more[slot];
    boolean erased = saved.erased > 0;
    if (row.again) {
      int claim = claimOf[row.index];
      int formerClaim = formerClaim(row);
      boolean done = more[claim] > 0 || stands(claim) || row.copy <= departed.claimed(row);
      missing = done ? 0 : 1;
      movable = stands(formerClaim) ? movable : 0;
      erased = isErased(claim) || isErased(formerClaim) || departed.hasErasedClaims(row);
    }
    // Until it has moved, a receipt that is a mirror by now is among its day's saved rows.
    boolean isReceipt = common && row.copy > saved.kept && row.day != Bins.UNDATED && !row.again;
    Day day = row.role == Role.MIRROR && !isReceipt ? new Day() : day(row);
    int moves = Math.min(missing, movable);
    if (missing > 0
        && missing > moves
        && !(erased ? admission.restores(row, row.day) : admission.admits(row))) {
      // Leaving it out settles it, so it must not put its day in doubt.
      skipped++;
      return;
    }
    // A day that has all the saved rows must be seen to, but an undated one is never sure anyway.
    if (!common
        || row.day == Bins.UNDATED
        || row.copy <= saved.kept + saved.movable - saved.uncounted) {
      day.rows++;
      day.common += common ? 1 : 0;
    }
    if (missing <= 0) {
      repeated++;
      return;
    }
    more[slot] += missing;
    if (row.again) more[claimOf[row.index]] = 1;
    if (moves > 0) moved.addTo(former, moves);
    takenBack += moves;
    day.added += missing - moves;
    add(row, missing);
  }

  private boolean isKnown(int slot) {
    return slot != NONE && slots.shelf(slot) != null;
  }

  private boolean isErased(int claim) {
    Shelf shelf = claim == NONE ? null : slots.shelf(claim);
    return shelf != null && state.books.isErased(shelf.bin);
  }

  private boolean isErased(Lot lot) {
    return state.books.isErased(lot.bin());
  }

  private boolean stands(int claim) {
    return isKnown(claim) && !isErased(claim);
  }

  private Saved saved(Transfer row, int slot, int formerSlot) {
    boolean hadMember = row.role.isOutside() && departed.count(row, _ -> true) > 0;
    if (!isKnown(slot) && !isKnown(formerSlot) && !hadMember) return Saved.NOTHING;
    Copies own = copies(slot, row.role);
    Copies former = copies(formerSlot, row.role.outside());
    Predicate<Lot> gone = lot -> isComparable(lot, row.day) && isErased(lot);
    Predicate<Lot> stands = lot -> isComparable(lot, row.day) && !isErased(lot);
    Predicate<Lot> early = lot -> lot.source() == Sources.UNKNOWN;
    if (row.role.isOutside()) {
      int asMember = departed.count(row, stands);
      // A receipt that only another bank's mirror equals must put its day in doubt.
      boolean isFirstOfItsBank = row.copy == 1 && row.leftBank == Transfer.NO_BANK;
      return new Saved(
          own.count(stands) + asMember,
          0,
          own.count(gone) + departed.count(row, gone),
          own.count(stands.and(early))
              + (row.role.knowsPayer() || isFirstOfItsBank ? 0 : asMember));
    }
    int movable =
        Math.clamp(
            (long) former.count(stands) - staying.get(formerSlot), 0, former.count(movable(row)));
    return new Saved(
        own.count(stands),
        movable,
        own.count(gone) + former.count(gone.and(lot -> hasJoinedSince(lot, row))),
        Math.min(movable, former.count(movable(row).and(early))));
  }

  private Predicate<Lot> movable(Transfer row) {
    return lot -> hasJoinedSince(lot, row) && isComparable(lot, row.day) && !isErased(lot);
  }

  /** Banks are numbered as they join, so one that was a member at the time is another bank. */
  private static boolean hasJoinedSince(Lot lot, Transfer row) {
    return row.otherBank() >= lot.banks();
  }

  /** Release 0.5 kept no source with a copy, so it may be of any that had saved the day by then. */
  private boolean isComparable(Lot lot, int day) {
    Sources sources = state.sources;
    if (lot.source() != Sources.UNKNOWN) {
      return !sources.areDisjoint(batch.sender(), sources.nameOf(lot.source()));
    }
    return comparesEarly.computeIfAbsent(day, this::hasComparableEarlySource);
  }

  /** A day with only non-members' rows has no record, so any day's source may have sent those. */
  private boolean hasComparableEarlySource(int day) {
    Predicate<Ways.Use> early = use -> use.early() && use.way().equals(batch.way());
    List<Ways.Use> uses = state.ways.on(day).stream().filter(early).toList();
    if (uses.isEmpty()) uses = state.ways.all().stream().filter(early).toList();
    return uses.isEmpty()
        || uses.stream().anyMatch(use -> !state.sources.areDisjoint(batch.sender(), use.source()));
  }

  private Copies copies(int slot, Role role) {
    Copies copies = new Copies(role.isOutside());
    Shelf shelf = slot == NONE ? null : slots.shelf(slot);
    return shelf == null ? copies : copies.read(slots.value(slot), shelf.bin);
  }

  @Override
  void post(Postings postings) {
    int source = state.sources.numberOf(batch.sender().source());
    postings.addAll(
        adds,
        _ -> {},
        (row, bin, payer, payee) -> {
          int former = moved.isEmpty() ? NONE : formerSlot(row);
          if (moved.containsKey(former)) {
            takeBack(
                former,
                moved.remove(former),
                movable(row),
                row.role.outside(),
                row,
                payer,
                payee,
                postings);
          }
          int slot = slotOf[row.index];
          if (row.again) slots.put(claimOf[row.index], postings.shelf(bin, row.role));
          if (recorded.get(slot)) return;
          recorded.set(slot);
          boolean outside = row.role.isOutside();
          BigDecimal amount = outside ? row.amount.toBigDecimal() : null;
          Lot lot = new Lot(more[slot], bin, outside ? batch.banks() : 0, source, amount);
          if (!isKnown(slot)) {
            Copies.write(lot, outside, slots.put(slot, postings.shelf(bin, row.role)));
            return;
          }
          // The totals that banks reconcile still have the erased copies that these replace.
          int replaced = !row.again || isErased(claimOf[row.index]) ? more[slot] : 0;
          takeBack(
                  slot,
                  replaced,
                  each -> isErased(each) && isComparable(each, row.day),
                  row.role,
                  row,
                  payer,
                  payee,
                  postings)
              .add(lot, state.books::isErased);
        });
    changed.forEach((slot, each) ->
        each.copies.write(slots.put(slot, postings.shelf(each.copies.newestBin(), each.role))));
  }

  /** Takes some copies of a saved name out of the books, and returns what it is to say instead. */
  private Copies takeBack(
      int slot,
      int most,
      Predicate<Lot> wanted,
      Role role,
      Transfer row,
      int payer,
      int payee,
      Postings postings) {
    Copies copies =
        changed.computeIfAbsent(slot, _ -> new Changed(copies(slot, role), role)).copies;
    for (Lot lot : copies.take(most, wanted)) {
      Decimal amount = lot.amount() == null ? row.amount : new Decimal().set(lot.amount());
      SavedRow saved = new SavedRow(role, 0, false, 0, 0, true, payer, payee, amount);
      for (int left = lot.copies(); left > 0; left--)
        postings.remove(lot.bin(), saved, row.otherBank());
      if (lot.source() != Sources.UNKNOWN && role != Role.MIRROR) {
        state.ways.subtract(
            row.day,
            batch.way(),
            state.sources.nameOf(lot.source()),
            role.isOutside(),
            lot.copies());
      }
    }
    return copies;
  }
}

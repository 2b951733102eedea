package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.Copies.Lot;
import org.crosscut.ledger.SavedNames.Shelf;

/**
 * For one batch of a file with no ids, the copies that its payments with non-members have from when
 * a bank was a member. A file numbers all non-members' equal rows together, so each is compared
 * with those of every bank that has left, whichever it names.
 */
final class DepartedCopies {
  private final ByContent decision;
  private final NameSlots slots;
  private final int[] banks;

  /** By a row's own slot, how many such copies this very load has added again. */
  private final Int2IntOpenHashMap claimed = new Int2IntOpenHashMap();

  private final Int2IntOpenHashMap claimedAndErased = new Int2IntOpenHashMap();

  DepartedCopies(ByContent decision) {
    this.decision = decision;
    slots = decision.slots;
    Members members = decision.state.seated;
    banks =
        members == null
            ? new int[0]
            : members.left().stream().mapToInt(bank -> bank).sorted().toArray();
  }

  private static long space(Transfer row, int bank) {
    return NameSlots.space(row.role.knowsPayer() ? Role.OWNED : Role.MIRROR, bank);
  }

  /** Every row comes here before the slots are first looked up. */
  void add(Transfer row) {
    if (!row.role.isOutside()) return;
    for (int bank : banks) {
      var _ = slots.add(row, space(row, bank));
    }
  }

  int count(Transfer row, Predicate<Lot> wanted) {
    int count = 0;
    for (int bank : banks) count += count(row, bank, wanted);
    return count;
  }

  private int count(Transfer row, int bank, Predicate<Lot> wanted) {
    int slot = slots.add(row, space(row, bank));
    Shelf shelf = slots.shelf(slot);
    return shelf == null ? 0 : new Copies(false).read(slots.value(slot), shelf.bin).count(wanted);
  }

  /** Numbers the rows that are added again from after those which the load added as members'. */
  void findClaims() throws IOException {
    if (banks.length == 0) return;
    forEachAgain(row -> {
      if (claimed.containsKey(decision.slotOf[row.index])) return;
      claimed.put(decision.slotOf[row.index], -1);
      forEachClaim(row, _ -> {});
    });
    if (claimed.isEmpty()) return;
    slots.find();
    forEachAgain(row -> {
      if (claimed(row) < 0) countClaims(row);
    });
    forEachAgain(row ->
        decision.claimOf[row.index] =
            decision.claim(row, NameSlots.space(row.role, 0), row.copy - claimed(row)));
    decision.findSlots();
  }

  private void countClaims(Transfer row) {
    int own = decision.slotOf[row.index];
    claimed.put(own, 0);
    forEachClaim(
        row,
        claim -> {
          Shelf shelf = slots.shelf(claim);
          if (shelf != null)
            (decision.state.books.isErased(shelf.bin) ? claimedAndErased : claimed).addTo(own, 1);
        });
  }

  /** How many copies of the row its load has added as members', and still stand. */
  int claimed(Transfer row) {
    return claimed.get(decision.slotOf[row.index]);
  }

  boolean hasErasedClaims(Transfer row) {
    return claimedAndErased.containsKey(decision.slotOf[row.index]);
  }

  private void forEachClaim(Transfer row, IntConsumer slot) {
    for (int bank : banks) {
      for (int copy = count(row, bank, _ -> true); copy > 0; copy--) {
        slot.accept(decision.claim(row, space(row, bank), copy));
      }
    }
  }

  private void forEachAgain(Consumer<Transfer> work) {
    Batch batch = decision.batch;
    ByteReader in = new ByteReader(batch.rows());
    Transfer row = new Transfer();
    for (int index = 0; index < batch.count(); index++) {
      if (!row.read(batch.rows(), in, index).isVoid && row.again && row.role.isOutside())
        work.accept(row);
    }
  }
}

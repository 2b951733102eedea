package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Predicate;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Facts;

/**
 * For one batch, the corrections that may have changed what names their payment: its sign, or its
 * payer. Such a row would pass for new, and leave the old one standing. It may also be new, so it
 * is refused until its sender says which.
 *
 * <pre>
 * Value = name:u8{12}       under an {@link Alias#BY_OWN_ACCOUNT}: that of its latest receipt
 * </pre>
 */
final class Renames {
  private static final long OWNED = NameSlots.space(Role.OWNED, 0);

  private final ById decision;
  private final NameSlots slots;
  private final IntList aliases = new IntArrayList();

  /** Both are by the slot of an alias. This one gives the receipt's slot. */
  private final Int2IntMap receipts = new Int2IntOpenHashMap();

  private final Int2IntMap changedOnDay = new Int2IntLinkedOpenHashMap();

  /** For each correction of an unknown name, the receipt that its alias then led to. */
  private final Int2IntMap suspects = new Int2IntLinkedOpenHashMap();

  Renames(ById decision) {
    this.decision = decision;
    slots = decision.slots;
    receipts.defaultReturnValue(ById.NONE);
  }

  private int slot(Transfer row, Alias alias, long space) {
    return row.has(alias) ? slots.add(row.high(alias), row.low(alias), space) : ById.NONE;
  }

  private int withOtherSign(Transfer row) {
    return row.role == Role.MIRROR
        ? ById.NONE
        : slot(row, Alias.OTHER_SIGN, ById.space(row, row.role));
  }

  private int asPaidFromHere(Transfer row) {
    if (!row.has(Alias.OTHER_SIGN) || row.role.knowsPayer()) return ById.NONE;
    return row.has(Alias.OTHER_ENTRY) ? slot(row, Alias.OTHER_ENTRY, OWNED) : slots.add(row, OWNED);
  }

  /** Every row with aliases comes here before the slots are first looked up. */
  void add(Transfer row) {
    var _ = withOtherSign(row);
    var _ = asPaidFromHere(row);
    if (row.has(Alias.BY_OWN_ACCOUNT)) aliases.add(slot(row, Alias.BY_OWN_ACCOUNT, OWNED));
  }

  /** Once the slots are looked up, adds those that they lead to. Says whether any is new. */
  boolean follow() {
    int before = slots.size();
    for (int alias : aliases) {
      if (slots.shelf(alias) != null) receipts.put(alias, slots.readName(slots.value(alias)));
    }
    return slots.size() > before;
  }

  /** Hears of a row that is added under a new name, before {@link #record}. */
  void suspect(Transfer row) {
    if (!row.payment || !row.has(Alias.BY_OWN_ACCOUNT)) return;
    int alias = slot(row, Alias.BY_OWN_ACCOUNT, OWNED);
    // Where all rows are said to correct, those of one batch or file do not correct each other.
    FileLoad file = decision.batch.file();
    boolean correctsEarlier =
        decision.batch.sender().correct()
            && !changedOnDay.containsKey(alias)
            && (file == null || !decision.state.loads.hasBegun(file));
    if (row.has(Alias.OTHER_SIGN) || correctsEarlier) suspects.put(row.index, receipts.get(alias));
  }

  /** The row stands in that slot, on that day. */
  void record(Transfer row, int slot, int day) {
    if (!row.payment || row.role != Role.FROM_OUTSIDER || !row.has(Alias.BY_OWN_ACCOUNT)) return;
    int alias = slot(row, Alias.BY_OWN_ACCOUNT, OWNED);
    receipts.put(alias, slot);
    changedOnDay.put(alias, day);
  }

  /**
   * Comes after the last row, since a later one may delete the old name.
   *
   * @throws Refused if a suspect's old row may still stand
   */
  void check() {
    if (decision.batch.sender().unchecked() == Unchecked.ADD) return;
    suspects.forEach((index, receipt) -> {
      Transfer row = decision.read(index, new Transfer());
      Content sent = decision.content(row);
      // A reversal or a return has its payment's id, and is often pending at first.
      Predicate<Content> isLike =
          old ->
              old.hasAmountOf(sent)
                  && old.isOnDayOf(sent)
                  && (!row.mayBook || old.payee().is(sent.payee()));
      Predicate<Content> hasAccount =
          old -> old.payee().is(sent.payee()) || old.payer().is(sent.payee());
      if ((!row.mayBook && stands(withOtherSign(row), row, old -> old.amount().signum() != 0))
          || stands(asPaidFromHere(row), row, isLike.and(hasAccount))
          || stands(receipt == decision.slotOf[index] ? ById.NONE : receipt, row, isLike)) {
        throw new Refused(
            Refusal.ofRow(
                Refusal.RENAMED,
                row,
                "this corrects no saved row, but one with its id has the other sign or another"
                    + " payer. If it replaces that one, delete that first. If it stands beside it,"
                    + " send the header Unchecked: add"));
      }
    });
  }

  private boolean stands(int slot, Transfer asking, Predicate<Content> isLike) {
    ById.Known known = slot == ById.NONE ? null : decision.known(slot, asking);
    return known != null
        && known.content().payment()
        && !known.erased()
        && (asking.version == Facts.NO_VERSION || asking.version >= known.version())
        && isLike.test(known.content());
  }

  void post(Postings postings) {
    changedOnDay.forEach((alias, day) ->
        slots.writeName(
            receipts.get((int) alias),
            slots.put(alias, postings.shelf(postings.bin(day), Role.FROM_OUTSIDER))));
  }
}

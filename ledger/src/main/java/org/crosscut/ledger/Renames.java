package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Facts;

/**
 * For one batch, the corrections that may have changed what names their payment: its sign, its
 * payer, or a part of its id's scope. Such a row would pass for new, and leave the old one
 * standing. It may also be new, so it is refused until its sender says which.
 *
 * <pre>
 * Value = name:u8{12}       under one of the {@link #LEADS}: that of its latest payment
 * </pre>
 */
final class Renames {
  private static final long OWNED = NameSlots.space(Role.OWNED, 0);
  private static final List<Alias> LEADS =
      List.of(Alias.BY_OWN_ACCOUNT, Alias.ANY_DAY, Alias.ANY_ACCOUNT);

  /**
   * A correction of an unknown name, and the slots that its leads then gave.
   *
   * @param elsewhere on another day, or in another statement
   * @param failedOn the day of a failed row that it may book, which excuses all but a later payment
   */
  private record Suspect(int row, int receipt, IntList elsewhere, int failedOn) {}

  private final ById decision;
  private final NameSlots slots;
  private final AwaitedUpdates awaited;
  private final IntList leads = new IntArrayList();

  /** Both are by the slot of a lead. This one gives the payment's slot. */
  private final Int2IntMap payments = new Int2IntOpenHashMap();

  private final Int2IntMap changedOnDay = new Int2IntLinkedOpenHashMap();
  private final List<Suspect> suspects = new ArrayList<>();

  Renames(ById decision) {
    this.decision = decision;
    slots = decision.slots;
    awaited = new AwaitedUpdates(decision.state.names);
    payments.defaultReturnValue(ById.NONE);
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

  private int lead(Transfer row, Alias kind) {
    return slot(row, kind, kind == Alias.BY_OWN_ACCOUNT ? OWNED : ById.space(row, row.role));
  }

  /** Every row with aliases comes here before the slots are first looked up. */
  void add(Transfer row) {
    awaited.add(row);
    if (row.isVoid) return;
    var _ = withOtherSign(row);
    var _ = asPaidFromHere(row);
    var _ = earlyReceipt(row);
    for (Alias kind : LEADS) {
      if (row.has(kind)) leads.add(lead(row, kind));
    }
    if (row.has(Alias.OTHER_SIGN_ANY_DAY)) leads.add(lead(row, Alias.OTHER_SIGN_ANY_DAY));
  }

  /** Once the slots are looked up, adds those that they lead to. Says whether any is new. */
  boolean follow() throws IOException {
    awaited.find();
    int before = slots.size();
    for (int lead : leads) {
      if (slots.shelf(lead) != null) payments.put(lead, slots.readName(slots.value(lead)));
    }
    return slots.size() > before;
  }

  /** Hears of a row that is void, or is newly no payment. */
  void await(Transfer row) {
    awaited.await(row, false);
  }

  boolean awaitsLike(Transfer row) {
    return awaited.hasLike(row);
  }

  /** Hears of a payment that is added under a new name, before {@link #record}. */
  void added(Transfer row) {
    int failedOn = awaited.failedOn(row);
    boolean wasAwaited = awaited.settle(row, false);
    if (row.streamed && (wasAwaited || !row.has(Alias.OTHER_SIGN)))
      decision.followed.set(row.index);
    boolean updates = row.has(Alias.OTHER_SIGN);
    if (updates && failedOn != Bins.UNDATED && failedOn != row.day)
      suspects.add(
          new Suspect(row.index, ById.NONE, IntList.of(other(row, Alias.ANY_DAY)), failedOn));
    if (wasAwaited || !row.hasAliases()) return;
    int receipt = updates || correctsEarlier(row) ? other(row, Alias.BY_OWN_ACCOUNT) : ById.NONE;
    if (updates) {
      IntList elsewhere =
          IntList.of(
              other(row, Alias.ANY_DAY),
              other(row, Alias.OTHER_SIGN_ANY_DAY),
              other(row, Alias.ANY_ACCOUNT));
      suspects.add(new Suspect(row.index, receipt, elsewhere, Bins.UNDATED));
    } else if (receipt != ById.NONE || earlyReceipt(row) != ById.NONE) {
      suspects.add(new Suspect(row.index, receipt, IntList.of(), Bins.UNDATED));
    }
  }

  /** Where all rows are said to correct, those of one batch or file do not correct each other. */
  private boolean correctsEarlier(Transfer row) {
    FileLoad file = decision.batch.file();
    return decision.batch.sender().correct()
        && !changedOnDay.containsKey(lead(row, Alias.BY_OWN_ACCOUNT))
        && (file == null || !decision.state.loads.hasBegun(file));
  }

  private int other(Transfer row, Alias kind) {
    return unlessItsOwn(payments.get(lead(row, kind)), row);
  }

  private int unlessItsOwn(int slot, Transfer row) {
    return slot == decision.slotOf[row.index] ? ById.NONE : slot;
  }

  private int earlyReceipt(Transfer row) {
    if (!decision.earlyPayers.containsKey(row.index)) return ById.NONE;
    long space = NameSlots.space(Role.FROM_OUTSIDER, decision.earlyPayers.get(row.index));
    return unlessItsOwn(slots.add(row, space), row);
  }

  /** Hears of a row that takes a known one's place. */
  void replaced(Transfer row, ById.Known known) {
    if (!row.payment) {
      awaited.await(row, known.content().payment() && decision.batch.revised());
    } else if (known.content().payment()) {
      decision.followed.set(row.index, known.followed());
    } else {
      var _ = awaited.settle(row, true);
      decision.followed.set(row.index, row.streamed);
    }
  }

  /** The row stands in that slot, on that day. */
  void record(Transfer row, int slot, int day) {
    if (!row.payment || !row.hasAliases()) return;
    for (Alias kind : LEADS) {
      if (row.has(kind) && (kind != Alias.BY_OWN_ACCOUNT || row.role == Role.FROM_OUTSIDER)) {
        payments.put(lead(row, kind), slot);
        changedOnDay.put(lead(row, kind), day);
      }
    }
  }

  /**
   * Comes after the last row, since a later one may delete the old name.
   *
   * @throws Refused if a suspect's old row may still stand
   */
  void check() {
    if (decision.batch.sender().unchecked() == Unchecked.ADD) return;
    for (Suspect suspect : suspects) {
      Transfer row = decision.read(suspect.row, new Transfer());
      if (hasOldRow(row, suspect)) {
        throw new Refused(
            Refusal.ofRow(
                Refusal.RENAMED,
                row,
                "this corrects no saved row, but one with its id has the other sign, or another"
                    + " payer, account or day. If it replaces that one, delete that first. If it"
                    + " stands beside it, send the header Unchecked: add"));
      }
    }
  }

  private boolean hasOldRow(Transfer row, Suspect suspect) {
    Predicate<ById.Known> isSinceFailure =
        old -> suspect.failedOn == Bins.UNDATED || old.content().day() > suspect.failedOn;
    if (suspect
        .elsewhere
        .intStream()
        .anyMatch(slot -> stands(slot, row, isSinceFailure.and(this::isFollowed)))) return true;
    if (suspect.failedOn != Bins.UNDATED) return false;
    Content sent = decision.content(row);
    // A reversal or a return has its payment's id, and is often pending at first.
    Predicate<ById.Known> isNotBooked = old -> !row.mayBook || isFollowed(old);
    Predicate<ById.Known> hasPayee = old -> old.content().payee().is(sent.payee());
    Predicate<ById.Known> hasAccount = hasPayee.or(old -> old.content().payer().is(sent.payee()));
    Predicate<ById.Known> isLike = isNotBooked.or(hasPayee).and(old -> resembles(old, row, sent));
    return stands(
            withOtherSign(row), row, isNotBooked.and(old -> old.content().amount().signum() != 0))
        || stands(asPaidFromHere(row), row, isLike.and(hasAccount))
        || stands(suspect.receipt, row, isLike)
        || stands(earlyReceipt(row), row, isLike.and(old -> isNewer(row, old)));
  }

  private boolean isNewer(Transfer row, ById.Known old) {
    return decision.corrects(row) || row.version > old.version();
  }

  private boolean resembles(ById.Known old, Transfer row, Content sent) {
    boolean hasAmount = old.content().hasAmountOf(sent);
    boolean hasDay = old.content().isOnDayOf(sent);
    return isFollowed(old) && row.has(Alias.OTHER_SIGN) ? hasAmount || hasDay : hasAmount && hasDay;
  }

  /**
   * A stream that has shown this payment's insert would have shown that of another beside it. But
   * the log keeps no {@link AwaitedUpdates} before the guards.
   */
  private boolean isFollowed(ById.Known old) {
    return old.followed() && decision.state.guarded;
  }

  private boolean stands(int slot, Transfer asking, Predicate<ById.Known> isLike) {
    ById.Known known = slot == ById.NONE ? null : decision.known(slot, asking);
    return known != null
        && known.content().payment()
        && !known.erased()
        && (asking.version == Facts.NO_VERSION || asking.version >= known.version())
        && isLike.test(known);
  }

  void post(Postings postings) {
    changedOnDay.forEach((lead, day) ->
        slots.writeName(
            payments.get((int) lead),
            slots.put(lead, postings.shelf(postings.bin(day), Shelf.Kind.OWN))));
    awaited.post(postings);
  }
}

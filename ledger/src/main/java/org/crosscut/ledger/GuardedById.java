package org.crosscut.ledger;

import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Succession;
import org.jspecify.annotations.Nullable;

/**
 * The rules for ids. Every row but a mirror is the only copy of its payment, so all those are
 * guarded alike. A payment is first found, whatever name and role it was saved in, and then
 * compared without its role.
 *
 * <p>Release 0.6 also sent change streams through here. No new entry has their updates or aliases,
 * but old ones must replay, so those branches and {@link Siblings} and {@link AwaitedUpdates} are
 * frozen. {@code RecordedLogsTest} pins them.
 */
final class GuardedById extends ById {
  /**
   * The payment that a row speaks of.
   *
   * @param home the slot for a row that takes its place
   */
  private record Found(int slot, int home, Known known) {}

  /** A version that is a time counts microseconds from the year 1. These are in 1902 and 2219. */
  private static final long FIRST_TIME = 60_000_000_000_000_000L;

  private static final long LAST_TIME = 70_000_000_000_000_000L;

  private final boolean hasOutside;
  private final PayersByBank payers;
  private final FormerDays formerDays;
  private final Turns turns;
  private final Renames renames;
  private final NamelessReceipts nameless;
  private final Siblings siblings;

  GuardedById(LedgerState state, Batch batch) {
    super(state, batch);
    hasOutside = state.ways.hasOutside();
    payers = new PayersByBank(slots);
    formerDays = new FormerDays(state.names);
    turns = new Turns(state, batch);
    renames = new Renames(this);
    nameless = new NamelessReceipts(this);
    siblings = new Siblings(state.names, state.loads.changeFilesBefore(null));
  }

  @Override
  void find() throws IOException {
    super.find();
    formerDays.find();
    siblings.find();
    boolean leadsOn = renames.follow();
    if (payers.follow(this::reread) || leadsOn) findSlots();
  }

  @Override
  void addOtherNames(Transfer row) {
    var _ = formerSlot(row, row.high, row.low);
    formerDays.add(row);
    if (!row.hasAliases()) return;
    addName(row, Alias.OTHER_ENTRY);
    addName(row, Alias.REVERSAL);
    renames.add(row);
    siblings.add(row);
    if (hasOutside || row.role != Role.MIRROR) payers.add(row);
    var _ = slotApart(row);
  }

  @Override
  void addLeftOut(Transfer row) {
    renames.add(row);
    siblings.add(row);
  }

  @Override
  void leaveOut(Transfer row) {
    super.leaveOut(row);
    if (isAppliedAgain()) return;
    renames.await(row);
    siblings.seeVoid(row);
  }

  /** The name of a receipt whose id and account number another non-member has used before it. */
  private int slotApart(Transfer row) {
    return row.has(Alias.BY_BANK) && (hasOutside || row.role != Role.MIRROR)
        ? slots.add(row.high(Alias.BY_BANK), row.low(Alias.BY_BANK), space(row, Role.FROM_OUTSIDER))
        : NONE;
  }

  private void addName(Transfer row, Alias alias) {
    if (!row.has(alias)) return;
    var _ = slots.add(row.high(alias), row.low(alias), space(row, row.role));
    var _ = formerSlot(row, row.high(alias), row.low(alias));
  }

  /** The name that a receipt had if it came before its bank joined, or before that left. */
  private int formerSlot(Transfer row, int high, long low) {
    if (row.role == Role.MIRROR && hasOutside) {
      return slots.add(high, low, space(row, Role.FROM_OUTSIDER));
    }
    return row.role == Role.FROM_OUTSIDER && row.leftBank != Transfer.NO_BANK
        ? slots.add(high, low, NameSlots.space(Role.MIRROR, row.leftBank))
        : NONE;
  }

  @Override
  void decide(Transfer row) {
    if (row.again) {
      nameless.add(row);
      return;
    }
    Found found = search(row);
    if (found != null && isAnotherBanks(found, row)) {
      slotOf[row.index] = slotApart(row);
      found = null;
    }
    if (found != null && PlainNames.isClaim(savedMark(found.slot))) {
      decideClaimed(found.known, row);
      return;
    }
    int home = found == null ? slotOf[row.index] : found.home;
    if (turns.isReplay() && turns.leavesAlone(savedMark(home))) {
      repeated++;
      return;
    }

    Known paid = found != null && stands(found) ? found.known : null;
    if (found != null && isOfSibling(found, row)) {
      siblings.seeSkipped(row);
      skipped++;
      return;
    }
    if (row.hasAliases() && !isAppliedAgain()) siblings.see(row, paid);
    if (found == null) {
      if (row.payment && row.role != Role.MIRROR) turns.requireOrder(savedMark(home), row);
      decideUnknown(row);
    } else {
      decideKnown(found, row);
    }
    if (corrects(row) || (turns.isReplay() && adds[row.index] > 0)) {
      mark(home, row, turns.mark(savedMark(home), row));
    } else if (adds[row.index] > 0 && turns.marksAdded(row)) {
      mark(home, row, turns.markOfAdded());
    }
  }

  /** The name is only a change stream's claim, so no plain row can take its payment back. */
  private void decideClaimed(Known known, Transfer row) {
    if (difference(known, row).isEmpty()) {
      repeated++;
    } else if (row.role == Role.MIRROR || succession(false, known, row) == Succession.OUTDATED) {
      skipped++;
    } else {
      throw new Refused(
          new Refusal(
              "a change stream has this id, and says something else. Send this row as a change too,"
                  + " with that stream's source and row_key. A first snapshot has the sequence 0",
              Refusal.CONFLICT,
              row.index + 1,
              DayCount.text(row.day),
              Refusal.OF_CHANGES,
              ""));
    }
  }

  /** Whether it deletes another row than the payment that has its name. */
  private boolean isOfSibling(Found found, Transfer row) {
    if (row.payment || !row.hasAliases() || !stands(found)) return false;
    Known paid = found.known;
    boolean isStreams = paid.followed() || isInBatch(found.slot);
    // An update may have booked the failed row itself, if its insert came twice.
    boolean isOtherRow = isStreams && (row.has(Alias.PENDING) || !cameByUpdate(found.slot, paid));
    return (row.has(Alias.IMAGE) && !hasPayer(paid, row))
        || (row.has(Alias.YIELDS) && row.version == paid.version())
        || siblings.deletesOverwritten(row, isStreams, batch.sender().correct())
        || siblings.deletesUnpaid(
            row, isOtherRow, renames.awaitsLike(row), batch.sender().correct());
  }

  private boolean hasPayer(Known paid, Transfer row) {
    return Arrays.equals(paid.content().payer().id(), content(row).payer().id());
  }

  @Override
  void conclude() {
    nameless.decide();
    renames.check();
  }

  private void decideKnown(Found found, Transfer row) {
    Known known = found.known;
    if (known.content().role().isOutside()) meetsOutside.set(row.index);
    if (hasMoved(known, row)) {
      skipped++;
      return;
    }
    String difference = difference(known, row);
    Succession succession = succession(difference.isEmpty(), known, row);
    if (row.version != version(known, row)) {
      row.version = Facts.NO_VERSION;
      difference += ", and only one of their versions is a time";
    }
    if (row.beforeChangeover && !wouldCorrect(known, row)) succession = Succession.OUTDATED;
    if (succession == Succession.CORRECTS
        && row.version <= known.version()
        && isNewerThanItsFile(found.slot)) succession = Succession.OUTDATED;
    if (succession == Succession.CONFLICTS
        && !stands(found)
        && turns.putsBack(savedMark(found.slot))) succession = Succession.CORRECTS;
    boolean differs =
        succession == Succession.CORRECTS
            || (succession == Succession.CONFLICTS && !isCorrectedSinceItsLoad(known));
    if (differs && row.version <= known.version()) {
      if (row.role != Role.MIRROR) turns.requireOrder(savedMark(found.slot), row);
      if (turns.rewinds(savedMark(found.slot))) {
        // A file's insert is older than the update that came too soon, which may not come again.
        boolean isOlder = succession == Succession.CONFLICTS && batch.file() != null;
        succession = isOlder ? Succession.OUTDATED : Succession.CORRECTS;
      }
    }
    switch (succession) {
      case REPEATED -> decideSame(found, row);
      case OUTDATED -> {
        if (!row.beforeChangeover)
          formerDays.mark(row, row.day, known.content().day(), known.version());
        skipped++;
      }
      case CORRECTS -> correct(found, row);
      case CONFLICTS -> {
        if (row.role != Role.MIRROR && !isCorrectedSinceItsLoad(known)) {
          throw conflict(found.slot, row, difference);
        }
        skipped++;
      }
    }
  }

  /** A file has no conflict when it begins, so one that it meets when it comes again is newer. */
  private boolean isCorrectedSinceItsLoad(Known known) {
    FileLoad file = batch.file();
    return file != null
        && state.loads.hasBegun(file)
        && (known.corrected() || !known.content().payment());
  }

  private void decideUnknown(Transfer row) {
    if (!row.payment) renames.await(row);
    OptionalLong moved = formerDays.version(row);
    boolean outdated =
        moved.isPresent() && row.version != Facts.NO_VERSION && row.version < moved.getAsLong();
    if (row.beforeChangeover
        || outdated
        || (moved.isPresent() && !admission.admitsForgotten(row))
        || (row.corrects && !admission.admitsChange(row))) {
      skipped++;
    } else if (decideNew(slotOf[row.index], row)) {
      if (row.payment) renames.added(row);
      point(row, row.day);
    } else if (row.corrects && !row.payment && batch.revised() && batch.file() != null) {
      markUnknown(slotOf[row.index], row, savedMark(slotOf[row.index]));
    }
  }

  /**
   * A saved offset settles only what the name cannot, since a feed's counter may start again: a row
   * that its sender says is new, has a higher version, or whose bank has joined since, is decided
   * as any is.
   */
  @Override
  void decideTrimmed(Transfer row) {
    Found found = searchAsEitherEntry(row);
    if (found == null && row.has(Alias.REVERSAL)) found = search(row, Alias.REVERSAL);
    if (found == null) found = searchByBank(row);
    boolean isNew =
        found == null
            ? row.payment
                && !row.again
                && !row.beforeChangeover
                && formerDays.version(row).isEmpty()
                && admission.admitsAtSavedOffset(row)
            : version(found.known, row) > found.known.version() || becomesMembers(found.known, row);
    if (isNew || (found != null && turns.appliesAtSavedOffset(savedMark(found.slot)))) {
      decide(row);
    } else {
      repeated++;
    }
  }

  private void decideSame(Found found, Transfer row) {
    Known known = found.known;
    int knownDay = known.content().day();
    int day = Succession.day(knownDay, row.day);
    // An update that is merely sent again, at another day's rate, asks for no new rate.
    boolean revalues =
        row.written != 0
            && (batch.sender().correct() || row.version > known.version())
            && known.content().amount().compareTo(row.amount.toBigDecimal()) != 0;
    if (row.payment && (day != knownDay || revalues) && wouldCorrect(known, row)) {
      correct(found, row);
    } else if (known.erased() && !row.beforeChangeover && admission.mayRestore(day)) {
      if (admission.restores(row, day)) {
        saveAnew(found, row);
      } else {
        skipped++;
      }
    } else if (becomesMembers(known, row)) {
      saveAnew(found, row);
    } else {
      if (!row.corrects && row.version <= known.version() && slots.shelf(found.slot) != null)
        nameless.sawRepeat();
      repeat(found.slot, row, known);
    }
  }

  /** An older version does not undo a correction that moved a payment from a member. */
  private boolean becomesMembers(Known known, Transfer row) {
    boolean isOlder = succession(false, known, row) == Succession.OUTDATED;
    return !known.erased()
        && hasJoined(known.content(), row)
        && (!isOlder || row.otherBank() >= known.banks());
  }

  private void correct(Found found, Transfer row) {
    if (!countsAsCorrection(found.known, row)) return;
    Content known = found.known.content();
    if (known.amount().signum() < 0 && hasSameEnds(known, row)) amendsReversal.set(row.index);
    int bank = known.payee().bank();
    boolean wasMirrored = known.role() == Role.OWNED && bank != known.payer().bank();
    if (wasMirrored && (row.role != Role.OWNED || row.otherBank() != bank)) {
      formerPayeeBanks.put(row.index, bank);
    }
    int bin = undatedBin(found.slot);
    move(found, row);
    // Its days in the window run from when it was first saved, as those of its reversal do.
    if (!found.known.erased() || batch.sender().unchecked() != Unchecked.ADD)
      keepIn(found.home, bin);
  }

  private void saveAnew(Found found, Transfer row) {
    move(found, row);
    add(row, 1);
  }

  private void move(Found found, Transfer row) {
    Known known = found.known;
    if (found.slot != found.home) {
      vacate(found.slot, row, known, row.role, Succession.version(known.version(), row.version));
    }
    boolean isOwnName = found.home == slotOf[row.index];
    replace(found.home, row, known);
    renames.replaced(row, known);
    if (!isOwnName) return;
    int day = Succession.day(known.content().day(), row.day);
    point(row, day);
    formerDays.mark(
        row, known.content().day(), day, Succession.version(known.version(), row.version));
  }

  private void point(Transfer row, int day) {
    renames.record(row, slotOf[row.index], day);
    if (!row.has(Alias.BY_BANK) || row.role == Role.MIRROR) return;
    if (slotOf[row.index] == slotApart(row)) return;
    int other = payers.slotOf(row);
    Known known = other == NONE || other == slotOf[row.index] ? null : known(other, row);
    payers.set(row, slotOf[row.index], day, known != null && known.content().payment());
  }

  private Succession succession(boolean same, Known known, Transfer row) {
    return Succession.of(same, known.version(), version(known, row), corrects(row));
  }

  /** A time and a number are in no order, so the row then counts as having no version. */
  private static long version(Known known, Transfer row) {
    boolean comparable =
        known.version() == Facts.NO_VERSION || isTime(known.version()) == isTime(row.version);
    return comparable ? row.version : Facts.NO_VERSION;
  }

  static boolean isTime(long version) {
    return version >= FIRST_TIME && version <= LAST_TIME;
  }

  /** Two non-members may use one id and one account number, and no version orders their rows. */
  private boolean isAnotherBanks(Found found, Transfer row) {
    Content saved = found.known.content();
    return row.has(Alias.BY_BANK)
        && row.role != Role.MIRROR
        && found.slot == slotOf[row.index]
        && found.known.banks() > 0
        && !payers.knows(row)
        && saved.payment()
        && (!saved.payee().is(content(row).payee())
            || (!areOrdered(found.known, row) && !difference(found.known, row).isEmpty()));
  }

  private boolean wouldCorrect(Known known, Transfer row) {
    return succession(false, known, row) == Succession.CORRECTS;
  }

  /** Whether versions or the sender's word put the two in an order. */
  private boolean areOrdered(Known known, Transfer row) {
    return succession(false, known, row) != Succession.CONFLICTS;
  }

  /** Whether it is a receipt under the name that its bank had outside, and is a mirror by now. */
  private static boolean hasMoved(Known known, Transfer row) {
    return known.content().role() == Role.MIRROR
        && row.role == Role.FROM_OUTSIDER
        && row.leftBank == Transfer.NO_BANK;
  }

  /** That its other bank has joined or left is no difference. */
  private String difference(Known known, Transfer row) {
    Content saved = known.content();
    if (saved.payment() && saved.role().isOutside() && !row.role.isOutside()) {
      return saved.difference(content(row).outside());
    }
    if (saved.payment() && !saved.role().isOutside() && row.role.isOutside()) {
      int bank = (saved.role().knowsPayer() ? saved.payee() : saved.payer()).bank();
      if (bank == row.leftBank || isResentAsOutside(known, row)) {
        return saved.outside().difference(content(row));
      }
    }
    return saved.difference(content(row));
  }

  private boolean hasSameEnds(Content known, Transfer row) {
    Content sent = content(row);
    return known.payer().is(sent.payer()) && known.payee().is(sent.payee());
  }

  private @Nullable Found search(Transfer row) {
    Found found = searchAsEitherEntry(row);
    if (row.has(Alias.REVERSAL)) found = chooseForZero(row, found, search(row, Alias.REVERSAL));
    int own = slotOf[row.index];
    boolean isMirror = row.role == Role.MIRROR;
    // Under a member's number the name has no account, so what it says there is final.
    boolean mayHaveOtherPayer =
        found == null || (!stands(found) && isMirror != (found.slot == own));
    Found byBank = mayHaveOtherPayer ? searchByBank(row) : null;
    return byBank == null ? found : byBank;
  }

  private @Nullable Found searchByBank(Transfer row) {
    if (!row.has(Alias.BY_BANK) || (row.role == Role.MIRROR && !hasOutside)) return null;
    int slot = payers.slotOf(row);
    Known known = slot == NONE ? null : known(slot, row);
    return known != null && areOrdered(known, row)
        ? new Found(slot, slotOf[row.index], known)
        : null;
  }

  private @Nullable Found searchAsEitherEntry(Transfer row) {
    int apart = slotApart(row);
    Known known = apart == NONE ? null : known(apart, row);
    if (known != null && known.content().role().isOutside()) {
      return new Found(apart, row.role == Role.MIRROR ? slotOf[row.index] : apart, known);
    }
    Found found = search(row, slotOf[row.index], formerSlot(row, row.high, row.low));
    if (found != null || !row.has(Alias.OTHER_ENTRY)) return found;
    Found other = search(row, Alias.OTHER_ENTRY);
    return other != null && isSameEntry(other.known, row) ? other : null;
  }

  private @Nullable Found search(Transfer row, Alias alias) {
    int high = row.high(alias);
    long low = row.low(alias);
    return search(row, slots.add(high, low, space(row, row.role)), formerSlot(row, high, low));
  }

  /** A member's number is a surer name than the account that stands in for a non-member. */
  private @Nullable Found search(Transfer row, int slot, int formerSlot) {
    Known known = known(slot, row);
    Known former = formerSlot == NONE ? null : known(formerSlot, row);
    if (former != null && row.role != Role.MIRROR) return new Found(formerSlot, formerSlot, former);
    // The old rules may have recorded an outdated version, which was no payment, as a mirror's.
    if (former != null
        && (known == null || (!known.content().payment() && known.version() < former.version()))
        && wasReceipt(former, row)) {
      return new Found(formerSlot, slot, former);
    }
    return known == null ? null : new Found(slot, slot, known);
  }

  /** Banks are numbered as they join, so one that was a member at the time is another bank. */
  private boolean wasReceipt(Known receipt, Transfer mirror) {
    Content saved = receipt.content();
    boolean mayBeItsBank =
        receipt.banks() == 0
            ? !saved.payment() || saved.payee().is(content(mirror).payee())
            : mirror.otherBank() >= receipt.banks();
    return hasJoined(saved, mirror) || (mayBeItsBank && areOrdered(receipt, mirror));
  }

  /**
   * Two statements may use one number for different payments, even between the same two accounts.
   * But both legs of a payment may also share theirs, and release 0.5 chose the statement by the
   * row's role alone.
   */
  private boolean isSameEntry(Known known, Transfer row) {
    Content saved = known.content();
    boolean early = known.banks() == 0;
    if (!saved.payment()) return early && !row.role.knowsPayer();
    if (!row.role.knowsPayer()) return saved.payee().is(content(row).payee());
    return difference(known, row).isEmpty() || ((early || row.corrects) && hasSameEnds(saved, row));
  }

  /** A zero has no sign, so it may speak of the payment with its id or of that one's reversal. */
  private @Nullable Found chooseForZero(
      Transfer row, @Nullable Found payment, @Nullable Found reversal) {
    if (reversal == null || !stands(reversal)) {
      if (payment != null && siblings.mayZeroARefund(row) && wouldCorrect(payment.known, row))
        refuseZero(row, payment);
      return payment == null && !row.payment ? reversal : payment;
    }
    boolean corrects = wouldCorrect(reversal.known, row);
    if (payment == null)
      return areOrdered(reversal.known, row) || !weighs(reversal) ? reversal : null;
    if (corrects && weighs(reversal)) refuseZero(row, payment);
    return payment;
  }

  private static void refuseZero(Transfer row, Found payment) {
    if (weighs(payment) && row.role != Role.MIRROR) {
      throw new Refused(
          Refusal.ofRow(
              Refusal.CONFLICT,
              row,
              "a payment and its reversal both have this id, and an amount of 0 could correct"
                  + " either. Send the one that is to go with its old amount, as a delete or as a"
                  + " correction with the status cancelled"));
    }
  }

  private static boolean stands(Found found) {
    return found.known.content().payment();
  }

  private static boolean weighs(Found found) {
    return found.known.content().amount().signum() != 0;
  }

  @Override
  void post(Postings postings) {
    formerDays.post(postings);
    super.post(postings);
    payers.post(postings);
    renames.post(postings);
    siblings.post(postings);
  }
}

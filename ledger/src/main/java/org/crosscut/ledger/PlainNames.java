package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.SavedRow.Content;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.Transfer.Alias;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.rows.Operation;
import org.jspecify.annotations.Nullable;

/**
 * For one batch of changes, the names that their ids have as plain rows. A change <i>adopts</i> a
 * payment that was saved so, by a snapshot or by release 0.6. And it leaves a <i>claim</i> there: a
 * marked copy of its row, which is in no sum, and keeps a plain row from adding the payment again.
 */
final class PlainNames {
  /** In a claim's mark, beside 24 bits for its source and key. No mark of {@link Turns} has it. */
  private static final int CLAIM = 1 << 26;

  private static final int NONE = -1;
  private static final long OWNED = NameSlots.space(Role.OWNED, 0);

  private static final String UNDECIDED =
      "a transfer with this id was saved without a row_key, and this change may be of another row."
          + " If it is of that one, send the header Correct: true";

  private static final String BESIDE = ". If it stands beside that, send the header Unchecked: add";

  /** What is saved under a name. */
  record Saved(int slot, Shelf shelf, SavedRow row, Content content, int otherBank) {}

  /**
   * @param payment the one to adopt
   * @param outranks whether the change is to be left out
   */
  record Found(@Nullable Saved payment, boolean outranks) {
    static final Found NOTHING = new Found(null, false);
    static final Found NEWER = new Found(null, true);
  }

  private final LedgerState state;
  private final Batch batch;
  private final Admission admission;
  private final NameSlots slots;
  private final int mark;
  private final boolean keyIsId;
  private final boolean hasOutside;

  private final Int2ObjectMap<Saved> taken = new Int2ObjectLinkedOpenHashMap<>();

  /** By slot, the day of a claim that says "no payment", unless a row claims the name. */
  private final Int2IntMap deleted = new Int2IntLinkedOpenHashMap();

  private final BitSet claimed = new BitSet();

  PlainNames(LedgerState state, Batch batch, Admission admission) {
    this.state = state;
    this.batch = batch;
    this.admission = admission;
    slots = new NameSlots(state.names, 0);
    mark = CLAIM | ((batch.sender().source() + " " + batch.way().key()).hashCode() & 0xffffff);
    keyIsId = batch.way().isKeyedById();
    hasOutside = state.ways.hasOutside();
  }

  static boolean isClaim(int mark) {
    return (mark & CLAIM) != 0;
  }

  private int slot(Transfer row, Alias alias, long space) {
    return row.has(alias) ? slots.add(row.high(alias), row.low(alias), space) : NONE;
  }

  private int own(Transfer row) {
    return slot(row, Alias.ID, ById.space(row, row.role));
  }

  /** The name that a receipt had before its bank joined, or before that left. */
  private int former(Transfer row) {
    if (row.role == Role.MIRROR && hasOutside) {
      return slot(row, Alias.ID, ById.space(row, Role.FROM_OUTSIDER));
    }
    return row.role == Role.FROM_OUTSIDER && row.leftBank != Transfer.NO_BANK
        ? slot(row, Alias.ID, NameSlots.space(Role.MIRROR, row.leftBank))
        : NONE;
  }

  private int withOtherSign(Transfer row) {
    return slot(row, Alias.OTHER_SIGN, ById.space(row, row.role));
  }

  private int asPaidFromHere(Transfer row) {
    return row.role.knowsPayer() || row.operation == Operation.INSERT
        ? NONE
        : slot(row, Alias.ID, OWNED);
  }

  /** A tombstone that has only its id may be of a mirror from any bank. */
  private int banksToSearch(Transfer row) {
    return row.isBare && row.has(Alias.ID) ? batch.banks() : 0;
  }

  private int asMirror(Transfer row, int bank) {
    return slot(row, Alias.ID, NameSlots.space(Role.MIRROR, bank));
  }

  /** Every row comes here before {@link #find}. */
  void add(Transfer row) {
    var _ = own(row);
    var _ = former(row);
    var _ = withOtherSign(row);
    var _ = asPaidFromHere(row);
    var _ = slot(row, Alias.OTHER_ENTRY, ById.space(row, row.role));
    for (int bank = 0; bank < banksToSearch(row); bank++) {
      var _ = asMirror(row, bank);
    }
  }

  void find() throws IOException {
    slots.find();
  }

  /** Null if the name has nothing, has been adopted, or has this source's own claim. */
  private @Nullable Saved saved(int slot, int otherBank) {
    Shelf shelf = slot == NONE || taken.containsKey(slot) ? null : slots.shelf(slot);
    if (shelf == null) return null;
    SavedRow row = SavedRow.read(slots.value(slot));
    if (row.isOnlyAMark() || row.mark() == mark) return null;
    Content content = row.content(shelf.day, otherBank, state.books.accounts());
    return new Saved(slot, shelf, row, content, otherBank);
  }

  private @Nullable Saved plain(int slot, int otherBank) {
    Saved saved = saved(slot, otherBank);
    return saved == null || isClaim(saved.row.mark()) ? null : saved;
  }

  private static boolean stands(@Nullable Saved saved) {
    return saved != null && saved.row.payment();
  }

  /** The plain row that has the change's id, sign and payer. */
  private @Nullable Saved namesake(Transfer row) {
    Saved own = plain(own(row), row.otherBankEver());
    if (stands(own)) return own;
    Saved former = plain(former(row), row.otherBankEver());
    if (stands(former)) return former;
    Saved entry = plain(slot(row, Alias.OTHER_ENTRY, ById.space(row, row.role)), 0);
    return entry != null && row.payment && agrees(entry, row) ? entry : own;
  }

  boolean knows(Transfer row) {
    return namesake(row) != null;
  }

  private boolean agrees(Saved saved, Transfer row) {
    return saved.content.agreesWith(Content.of(row, state.books.accounts()));
  }

  /**
   * For a change that is the newest under its key.
   *
   * @param isKnown whether its key has had a change before
   * @param wasPayment whether that left a payment
   * @throws Refused if only its sender can tell whether it is of a saved row
   */
  Found meet(Transfer row, boolean isKnown, boolean wasPayment) {
    if (!row.has(Alias.ID)) return Found.NOTHING;
    Saved namesake = namesake(row);
    if (wasPayment) {
      boolean isIt = namesake != null && row.payment && agrees(namesake, row);
      return isIt ? new Found(namesake, false) : Found.NOTHING;
    }
    Saved rival = saved(own(row), row.otherBankEver());
    if (rival != null && isClaim(rival.row.mark()) && stands(rival) && (row.payment || !isKnown)) {
      return besideOrRefuse(
          row,
          "a change stream with another source or row_key has this id. Send it as that one did, or"
              + " if each source has its own ids, declare that as an id_scope");
    }
    return keyIsId ? meetById(row, namesake) : meetByOtherKey(row, namesake, isKnown);
  }

  /** The key is the id, so a row with that id is this one, whatever its sign. */
  private Found meetById(Transfer row, @Nullable Saved namesake) {
    Saved negated = plain(withOtherSign(row), row.otherBankEver());
    if (stands(namesake) && stands(negated)) {
      return refuse(
          row,
          "a payment and its reversal are both saved with this id, so it is no row_key. Declare the"
              + " table's own key");
    }
    Saved saved = stands(negated) || namesake == null ? negated : namesake;
    if (saved == null) return meetInAnotherRole(row);
    int newer = byVersion(row, saved);
    if (newer < 0) return Found.NEWER;
    boolean hasChanged = !stands(saved) || saved.row.corrected() || saved.equals(negated);
    if (newer == 0
        && row.operation == Operation.INSERT
        && hasChanged
        && !agrees(saved, row)
        && !batch.sender().correct()) return refuseAsOlder(row);
    return new Found(stands(saved) ? saved : null, false);
  }

  private Found meetInAnotherRole(Transfer row) {
    List<Saved> mirrors = new ArrayList<>();
    for (int bank = 0; bank < banksToSearch(row); bank++) {
      Saved mirror = plain(asMirror(row, bank), bank);
      if (mirror != null && stands(mirror)) mirrors.add(mirror);
    }
    if (mirrors.size() == 1 && byVersion(row, mirrors.getFirst()) >= 0) {
      return new Found(mirrors.getFirst(), false);
    }
    Saved paid = plain(asPaidFromHere(row), 0);
    if (paid == null || !stands(paid)) return Found.NOTHING;
    SavedRow.End payee = Content.of(row, state.books.accounts()).payee();
    if (!paid.content.payer().is(payee) && !paid.content.payee().is(payee)) return Found.NOTHING;
    if (batch.sender().correct()) return new Found(paid, false);
    if (batch.sender().unchecked() == Unchecked.ADD) return Found.NOTHING;
    throw conflict(row, UNDECIDED + BESIDE);
  }

  /** Several rows may have one id, so only an equal one is surely this one. */
  private Found meetByOtherKey(Transfer row, @Nullable Saved namesake, boolean isKnown) {
    boolean isInsert = row.operation == Operation.INSERT;
    if (!row.payment && (isKnown || isInsert)) return Found.NOTHING;
    if (namesake == null) {
      if (isKnown || isInsert) return Found.NOTHING;
      return !stands(plain(withOtherSign(row), row.otherBankEver()))
          ? meetInAnotherRole(row)
          : besideOrRefuse(
              row,
              "a transfer with this id and the other sign was saved without a row_key. If this"
                  + " change replaces it, first send that one as a delete, under another key");
    }
    if (stands(namesake)) {
      // Nobody is asked about a mirror, and leaving its change out would keep one too.
      boolean replacesMirror = row.role == Role.MIRROR && !isKnown && !isInsert;
      return agrees(namesake, row) || batch.sender().correct() || replacesMirror
          ? new Found(namesake, false)
          : besideOrRefuse(row, UNDECIDED);
    }
    int newer = byVersion(row, namesake);
    boolean mayBeOlder = row.payment && (newer < 0 || (newer == 0 && isInsert));
    return mayBeOlder && !batch.sender().correct() ? refuseAsOlder(row) : Found.NOTHING;
  }

  /** Above 0 if the change has the higher version, and 0 if versions do not tell. */
  private static int byVersion(Transfer row, Saved saved) {
    long known = saved.row.version();
    boolean comparable =
        row.version != Facts.NO_VERSION
            && known != Facts.NO_VERSION
            && GuardedById.isTime(known) == GuardedById.isTime(row.version);
    return comparable ? Long.compare(row.version, known) : 0;
  }

  private static Found refuseAsOlder(Transfer row) {
    return refuse(
        row,
        "a transfer with this id was changed or deleted before it had a row_key, so this change may"
            + " be an old one. If it is, leave it out. If it is newer, send the header Correct: true");
  }

  private Found besideOrRefuse(Transfer row, String cause) {
    return batch.sender().unchecked() == Unchecked.ADD
        ? Found.NOTHING
        : refuse(row, cause + BESIDE);
  }

  /** A mirror is only left out. */
  private static Found refuse(Transfer row, String cause) {
    if (row.role == Role.MIRROR) return Found.NEWER;
    throw conflict(row, cause);
  }

  private static Refused conflict(Transfer row, String cause) {
    return new Refused(Refusal.ofRow(Refusal.CONFLICT, row, cause));
  }

  /** As {@link Admission#admitsUnknownKey}, unless a plain name has settled it. */
  boolean admitsUnknown(Transfer row) {
    return knows(row) || admission.admitsUnknownKey(row);
  }

  void take(Saved payment) {
    taken.put(payment.slot, payment);
    deleted.put(payment.slot, payment.shelf.day);
  }

  /** Hears of a tombstone. Under another key than the id, it says nothing of that id. */
  void claimDeleted(Transfer row, int day) {
    if (!keyIsId || !row.has(Alias.ID)) return;
    deleted.put(own(row), day);
    if (row.isBare) deleted.put(withOtherSign(row), day);
  }

  /** Hears of each payment as it is posted. */
  void claim(Transfer row, SavedRow saved, Shelf shelf) {
    int slot = own(row);
    if (slot != NONE) put(slot, saved, shelf);
  }

  private void put(int slot, SavedRow copy, Shelf shelf) {
    if (claimed.get(slot) || stands(saved(slot, 0))) return;
    claimed.set(slot);
    copy.withMark(mark).write(slots.put(slot, shelf));
  }

  /** Comes after the rows. */
  void post(Postings postings) {
    taken
        .values()
        .forEach(each ->
            postings.remove(each.shelf.bin, each.row, each.otherBank, slots.check(each.slot)));
    deleted.forEach((slot, day) -> {
      if (slots.shelf(slot) != null && SavedRow.read(slots.value(slot)).mark() == mark) return;
      put(
          slot,
          SavedRow.noPayment(Role.OWNED, 0, Facts.NO_VERSION),
          postings.shelf(postings.bin(day), Role.OWNED));
    });
  }
}

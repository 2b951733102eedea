package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.client.input.Payment.End;
import org.crosscut.ledger.rows.Ids;

/**
 * Makes payments of the transactions on one statement, or on one page of it. A reversal or a return
 * is the payment that it undoes, with a minus, and the reversal of either is that payment again.
 */
final class Bookings {
  /** The families of ISO's bank transaction codes in which the account pays, and is paid. */
  private static final Set<String> PAYING = Set.of("ICDT", "IRCT", "RDDT", "ICHQ");

  private static final Set<String> RECEIVING = Set.of("RCDT", "RRCT", "IDDT", "RCHQ");
  private static final List<String> REFERENCES =
      List.of("UETR", "TxId", "EndToEndId", "AcctSvcrRef");

  private enum Kind {
    PAYMENT,
    RETURN,
    REVERSAL
  }

  /** The same for all pages of one copy of the statement. */
  final String key;

  private final Element statement;
  private final String page;
  private final Dossier dossier;
  private final boolean skipsIncomplete;
  private final int number;
  private final End heading;
  private final boolean headedByIban;
  private final End own;
  private final String ownId;
  private final Set<String> idsOfEntry = new HashSet<>();
  private Element entry = new Element("");
  private String status = "";
  private Supplier<String> balance = () -> "";
  private long entries;

  Bookings(
      Element statement, String page, String holder, Dossier dossier, boolean skipsIncomplete) {
    this.statement = statement;
    this.page = page;
    this.dossier = dossier;
    this.skipsIncomplete = skipsIncomplete;
    Element account = statement.get("Acct");
    heading = new End(firstOf(account.get("Svcr").bank(), holder), account.account());
    headedByIban = account.hasIban();
    own = headedByIban ? heading : dossier.survey().byIban(heading);
    ownId = Ids.canonical(own.account());
    number = dossier.nextStatement();
    String name = ownId + "/" + statement.text("Id") + "/";
    key = page.isEmpty() ? String.valueOf(number) : name + dossier.seen.count(name + page);
  }

  /**
   * @param before gives the account's balance before the entry, or ""
   */
  void begin(Element next, String itsStatus, Supplier<String> before) {
    entry = next;
    status = itsStatus;
    balance = before;
    entries++;
    idsOfEntry.clear();
  }

  Payment of(Detail detail, Element amount) {
    String given =
        firstOf(
            detail.refs().reference("UETR", "TxId", "AcctSvcrRef"), entry.reference("AcctSvcrRef"));
    String id = given.isEmpty() ? place() : given;
    // A batch's payments may all carry its reference, and two of them may be equal.
    while (!idsOfEntry.add(id)) {
      id += "/" + (idsOfEntry.size() + 1);
    }
    boolean reversal = entry.get("RvslInd").isTrue();
    Kind kind = reversal ? Kind.REVERSAL : detail.returned() ? Kind.RETURN : Kind.PAYMENT;
    End other = kind == Kind.PAYMENT ? detail.far() : partyOfUndone(detail);
    if (dossier.filling != null) tell(dossier.filling, detail, kind, other);
    if (kind != Kind.PAYMENT && hasUntoldParties(detail)) return undoesUnknown(amount);
    if (other.account().isEmpty() && kind != Kind.PAYMENT && !detail.isFee()) {
      Optional<End> found = partyByReference(detail);
      // The deposit of a cheque seldom names its drawer, and then was no transfer.
      boolean returnsTransfer = detail.returned() && !detail.family().equals("RCHQ");
      if (found.isEmpty()
          && (returnsTransfer || !detail.refs().reference("UETR", "TxId").isEmpty())) {
        return undoesUnknown(amount);
      }
      other = found.orElse(other);
    }
    if (other.account().isEmpty()) {
      return Payment.leftOut(Entry.NO_PARTY, amount.text, amount.currency);
    }
    if (!headedByIban
        && own.equals(heading)
        && kind == Kind.PAYMENT
        && detail.ibans().contains(detail.near())
        && isOther(detail.near())) {
      dossier.keepsNumber(heading.account());
    }
    if (!headedByIban) other = dossier.survey().byIban(other);
    String pair = ownId + "/" + Ids.canonical(other.account());
    String value =
        amount.text.isEmpty() ? "" : amount.number().stripTrailingZeros().toPlainString();
    boolean undoes = kind != Kind.PAYMENT && !(reversal && restores(detail, pair, value));
    dossier.seen.add(undoes ? kind : Kind.PAYMENT, detail.debit(), pair, undoes ? value : "");
    boolean paid = detail.debit() != undoes;
    int times = dossier.seen.count(String.join("/", key, id, "" + undoes, "" + paid));
    Reference reference =
        referenceOf(
            detail,
            String.join("/", id, "" + undoes, "" + paid),
            times > 1,
            given.isEmpty() ? String.join("/", pair, value, "" + undoes, "" + paid) : "");
    boolean isShared = id.equals(reference.uetr()) || id.equals(reference.txId());
    return new Payment(
        paid ? own : other,
        paid ? other : own,
        value.isEmpty() ? "" : (undoes ? "-" : "") + amount.number().toPlainString(),
        amount.currency,
        times == 1 || isShared ? id : id + "#" + times,
        day(),
        status,
        paid ? Entry.PAID : Entry.RECEIVED,
        reference);
  }

  /** Two entries of one statement are never one booking, so equal ones are numbered. */
  private Reference referenceOf(Detail detail, String name, boolean again, String content) {
    String own = firstOf(entry.reference("AcctSvcrRef"), detail.refs().reference("AcctSvcrRef"));
    String date = day().substring(0, Math.min(day().length(), "2027-03-01".length()));
    String before = content.isEmpty() ? "" : balance.get();
    return new Reference(
        detail.refs().reference("UETR"),
        detail.refs().reference("TxId"),
        numbered(firstOf(own, date), name),
        again,
        content.isEmpty()
            ? null
            : new Reference.Unnamed(
                number,
                numbered(date + "/" + content, ""),
                before.isEmpty() ? "" : numbered(String.join("/", date, content, before), "")));
  }

  private String numbered(String text, String among) {
    return text + "#" + dossier.seen.count(String.join("\n", key, text, among));
  }

  /** Without the bank's reference, only its place names an entry. */
  private String place() {
    return String.join(
        "/", heading.account(), day(), statement.text("Id"), page, String.valueOf(entries));
  }

  private String day() {
    Element date = entry.get(entry.get("BookgDt").exists() ? "BookgDt" : "ValDt");
    return firstOf(date.text("Dt"), date.text("DtTm"));
  }

  /** The parties should keep the roles of the original, but some banks turn them round. */
  private End partyOfUndone(Detail detail) {
    if (hasOtherNear(detail) || (isOwn(detail.near()) && isOwn(detail.far()))) {
      return detail.near();
    }
    return isOther(detail.far()) ? detail.far() : End.NONE;
  }

  /**
   * Whether the other party stands on the account's side. If neither is the account itself, one may
   * be its virtual IBAN, and then their banks tell, or the payment that is undone.
   */
  private boolean hasOtherNear(Detail detail) {
    if (!namesTwoOthers(detail)) return isOther(detail.near());
    if (isAtOwnBank(detail.near()) != isAtOwnBank(detail.far())) return isAtOwnBank(detail.far());
    return partyByReference(detail).filter(party -> isSame(party, detail.far())).isEmpty();
  }

  /** Whether neither their banks nor the payment that is undone tell which is the account's. */
  private boolean hasUntoldParties(Detail detail) {
    if (!namesTwoOthers(detail) || isAtOwnBank(detail.near()) != isAtOwnBank(detail.far()))
      return false;
    return partyByReference(detail)
        .filter(party -> isSame(party, detail.near()) || isSame(party, detail.far()))
        .isEmpty();
  }

  private static boolean isSame(End one, End other) {
    return Ids.canonical(one.account()).equals(Ids.canonical(other.account()));
  }

  private boolean namesTwoOthers(Detail detail) {
    return isOther(detail.near()) && isOther(detail.far());
  }

  private Optional<End> partyByReference(Detail detail) {
    return referencesOf(detail).flatMap(ref -> dossier.survey().partyOf(ref).stream()).findFirst();
  }

  /**
   * Whether a reversal takes back a return or another reversal. Its marks alone do not say, since
   * many banks give a plain return RvslInd too.
   */
  private boolean restores(Detail detail, String pair, String value) {
    boolean opposite = !detail.debit();
    boolean codedSo = (detail.debit() ? PAYING : RECEIVING).contains(detail.family());
    boolean hasPayment =
        dossier.seen.contains(Kind.PAYMENT, opposite, pair, "")
            || (detail.debit() ? RECEIVING : PAYING).contains(detail.family());
    if (hasOtherNear(detail) && hasPayment && !codedSo && !detail.returned()) return false;
    if (dossier.seen.contains(Kind.RETURN, opposite, pair, value)) return true;
    if (hasOtherNear(detail)) return false;
    if (dossier.seen.contains(Kind.REVERSAL, opposite, pair, value)) return true;
    if (hasPayment) return false;
    boolean inDoubt = detail.debit() ? codedSo || detail.returned() : codedSo && detail.returned();
    if (inDoubt && dossier.filling == null) {
      throw new BadInput(
          "this reversal may take back a payment, or the return of one the other way. Load it in"
              + " one folder after the statement with the entry that it reverses.");
    }
    return false;
  }

  private Payment undoesUnknown(Element amount) {
    if (!skipsIncomplete && dossier.filling == null) {
      throw new BadInput(
          "this returns or reverses a payment, but does not show the other account, and no payment in the"
              + " input has its reference. Load it in one folder with that payment's statement. Under"
              + " --skip incomplete it is left out, and the payment still counts.");
    }
    return Payment.leftOut(Entry.UNDOES_UNKNOWN, amount.text, amount.currency);
  }

  private void tell(Survey survey, Detail detail, Kind kind, End other) {
    if (kind == Kind.PAYMENT) {
      referencesOf(detail).forEach(reference -> survey.seeParty(reference, other));
    } else if (other.account().isEmpty() || !headedByIban || namesTwoOthers(detail)) {
      referencesOf(detail).forEach(survey::want);
    }
    if (headedByIban) return;
    // In a return, only their banks tell the parties apart.
    List<End> sides =
        kind == Kind.PAYMENT
            ? List.of(detail.near())
            : Stream.of(detail.near(), detail.far()).filter(this::isAtOwnBank).toList();
    if (sides.size() == 1 && detail.ibans().contains(sides.getFirst())) {
      String iban = sides.getFirst().account();
      // Any other may be a virtual IBAN, which pays and is paid in the account's place.
      if (Survey.holds(iban, heading)) survey.seeIban(heading, iban);
    }
  }

  private Stream<String> referencesOf(Detail detail) {
    return REFERENCES.stream()
        .flatMap(kind -> {
          String value = firstOf(detail.refs().reference(kind), entry.reference(kind));
          return Stream.ofNullable(
              value.isEmpty() ? null : String.join("/", heading.account(), kind, value));
        });
  }

  private boolean isAtOwnBank(End party) {
    return Survey.withoutBranch(party).bank().equals(Survey.withoutBranch(heading).bank());
  }

  private boolean isOwn(End party) {
    return party.account().equals(heading.account())
        || Ids.canonical(party.account()).equals(ownId);
  }

  private boolean isOther(End party) {
    return !party.account().isEmpty() && !isOwn(party);
  }
}

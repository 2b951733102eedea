package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.crosscut.client.input.Payment.End;
import org.crosscut.ledger.rows.Misread;

/** A camt.053 of any version: statements of one bank's accounts. One entry is held at a time. */
final class Statements implements Message {
  static final String TAG = "BkToCstmrStmt";
  private static final Set<String> NOT_BOOKED = Set.of("PDNG", "INFO", "FUTR");

  /** What matters of one transaction in an entry. Each text may be empty. */
  private record Detail(
      String id, Element amount, String side, boolean returned, End debtor, End creditor) {}

  private final Consumer<Payment> out;
  private final String holder;
  private final List<Detail> details = new ArrayList<>();
  private Element statement = new Element("");
  private Element entry = new Element("");
  private String page = "";
  private long entries;

  /** How many transactions the entry's batches say that they have. */
  private long announced;

  Statements(Consumer<Payment> out, String holder) {
    this.out = out;
    this.holder = holder;
  }

  @Override
  public void start(XMLStreamReader xml) throws XMLStreamException {
    switch (xml.getLocalName()) {
      case "GrpHdr" -> page = Element.read(xml).get("MsgPgntn").text("PgNb");
      case "Stmt" -> {
        statement = new Element("Stmt");
        entries = 0;
      }
      case "Ntry" -> entry = new Element("Ntry");
      case "NtryDtls" -> {}
      case "TxDtls" -> details.add(detail(Element.read(xml)));
      case "Btch" -> {
        String count = Element.read(xml).text("NbOfTxs");
        announced += count.matches("\\d{1,15}") ? Long.parseLong(count) : 1;
      }
      default -> (entry.exists() ? entry : statement).add(Element.read(xml));
    }
  }

  private Detail detail(Element transaction) {
    Element parties = transaction.get("RltdPties");
    Element agents = transaction.get("RltdAgts");
    return new Detail(
        transaction.get("Refs").reference("UETR", "TxId", "AcctSvcrRef"),
        amountOf(transaction),
        transaction.text("CdtDbtInd"),
        transaction.get("RtrInf").exists(),
        new End(agents.get("DbtrAgt").bank(), parties.get("DbtrAcct").account()),
        new End(agents.get("CdtrAgt").bank(), parties.get("CdtrAcct").account()));
  }

  /** The first of its amounts that is in the account's currency, or else the first of any. */
  private Element amountOf(Element transaction) {
    Element best = transaction.get("Amt");
    String currency = entry.get("Amt").currency;
    for (String kind : List.of("TxAmt", "CntrValAmt", "InstdAmt")) {
      if (best.exists() && best.currency.equals(currency)) break;
      Element other = transaction.get("AmtDtls").get(kind).get("Amt");
      if (!best.exists() || other.currency.equals(currency)) best = other;
    }
    return best;
  }

  @Override
  public void end(String name) {
    if (!name.equals("Ntry")) return;
    entries++;
    Element given = entry.get("Sts");
    String status = firstOf(given.text, given.text("Cd"), given.text("Prtry"));
    if (NOT_BOOKED.contains(status)) {
      out.accept(Payment.leftOut(Entry.NOT_BOOKED));
    } else {
      Set<String> ids = new HashSet<>();
      for (Detail detail : details) {
        String id = detail.id.isEmpty() ? idOfEntry() : detail.id;
        // A batch's payments may all carry its reference, and two of them may be equal.
        while (!ids.add(id)) {
          id += "/" + (ids.size() + 1);
        }
        out.accept(payment(detail, id, status));
      }
      if (details.size() < Math.max(1, announced)) {
        out.accept(Payment.leftOut(announced > 0 ? Entry.NOT_ITEMIZED : Entry.NO_PARTY));
      }
    }
    entry = new Element("");
    details.clear();
    announced = 0;
  }

  /** Without the bank's reference, only its place names an entry. */
  private String idOfEntry() {
    String own = entry.reference("AcctSvcrRef");
    if (!own.isEmpty()) return own;
    return String.join(
        "/",
        statement.get("Acct").account(),
        day(),
        statement.text("Id"),
        firstOf(statement.get("StmtPgntn").text("PgNb"), page),
        String.valueOf(entries));
  }

  private String day() {
    Element date = entry.get(entry.get("BookgDt").exists() ? "BookgDt" : "ValDt");
    return firstOf(date.text("Dt"), date.text("DtTm"));
  }

  /** A reversal or a return is the payment that it undoes, with a minus. */
  private Payment payment(Detail detail, String id, String status) {
    String side = firstOf(detail.side, entry.text("CdtDbtInd"));
    if (!side.equals("DBIT") && !side.equals("CRDT")) {
      throw new BadInput("CdtDbtInd is " + Misread.show(side) + ", and neither DBIT nor CRDT.");
    }
    boolean undoes = detail.returned || List.of("true", "1").contains(entry.text("RvslInd"));
    boolean paid = side.equals("DBIT") != undoes;
    End named = paid ? detail.debtor : detail.creditor;
    End other = paid ? detail.creditor : detail.debtor;
    Element account = statement.get("Acct");
    End own = new End(firstOf(account.get("Svcr").bank(), holder), account.account());
    // The parties should keep the roles of the original, but some banks turn them round.
    if (undoes && !isOther(other, own) && isOther(named, own)) other = named;
    if (other.account().isEmpty()) return Payment.leftOut(Entry.NO_PARTY);
    Element whole = entry.get("Amt");
    boolean alone = details.size() == 1 && announced <= 1;
    Element amount =
        alone && !detail.amount.currency.equals(whole.currency) ? whole : detail.amount;
    if (amount.text.startsWith("-")) {
      throw new BadInput("the amount has a minus, which only CdtDbtInd and RvslInd may give it.");
    }
    return new Payment(
        paid ? own : other,
        paid ? other : own,
        undoes && !amount.text.isEmpty() ? "-" + amount.text : amount.text,
        amount.currency,
        id,
        day(),
        status,
        paid ? Entry.PAID : Entry.RECEIVED);
  }

  private static boolean isOther(End party, End own) {
    return !party.account().isEmpty() && !party.account().equals(own.account());
  }
}

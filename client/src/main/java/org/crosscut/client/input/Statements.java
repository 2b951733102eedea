package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** A camt.053 of any version: statements of one bank's accounts. One entry is held at a time. */
final class Statements implements Message {
  static final String TAG = "BkToCstmrStmt";
  private static final Set<String> NOT_BOOKED = Set.of("PDNG", "INFO", "FUTR");

  private final Consumer<Payment> out;
  private final String holder;
  private final Dossier dossier;
  private final boolean skipsIncomplete;
  private final List<Detail> details = new ArrayList<>();
  private Element statement = new Element("");
  private Element entry = new Element("");
  private Element messagePage = new Element("");
  private Element batch = new Element("");
  private StatementTotals totals = new StatementTotals();
  private @Nullable Bookings bookings;
  private int batchBegins;

  /** Whether a batch of the entry has fewer transactions than it says. */
  private boolean partial;

  /**
   * @param skipsIncomplete whether what an entry does not fully tell is left out, and not refused
   */
  Statements(Consumer<Payment> out, String holder, Dossier dossier, boolean skipsIncomplete) {
    this.out = out;
    this.holder = holder;
    this.dossier = dossier;
    this.skipsIncomplete = skipsIncomplete;
  }

  @Override
  public void start(XMLStreamReader xml) throws XMLStreamException {
    switch (xml.getLocalName()) {
      case "GrpHdr" -> messagePage = Element.read(xml).get("MsgPgntn");
      case "Stmt" -> {
        statement = new Element("Stmt");
        totals = new StatementTotals();
        bookings = null;
      }
      case "Ntry" -> entry = new Element("Ntry");
      case "NtryDtls" -> {
        batch = new Element("");
        batchBegins = details.size();
      }
      case "TxDtls" -> details.add(Detail.of(Element.read(xml), entry));
      case "Btch" -> batch = Element.read(xml);
      default -> (entry.exists() ? entry : statement).add(Element.read(xml));
    }
  }

  @Override
  public void end(String name) {
    switch (name) {
      case "NtryDtls" -> endBatch();
      case "Ntry" -> endEntry();
      case "Stmt" -> endStatement();
      default -> {}
    }
  }

  private Element page() {
    return statement.get("StmtPgntn").exists() ? statement.get("StmtPgntn") : messagePage;
  }

  private Bookings bookings() {
    if (bookings == null) {
      bookings = new Bookings(statement, page().text("PgNb"), holder, dossier, skipsIncomplete);
    }
    return bookings;
  }

  private void endStatement() {
    if (page().text("PgNb").isEmpty()) {
      totals.check(statement);
    } else if (dossier
        .paged
        .computeIfAbsent(bookings().key, _ -> new StatementTotals.Pages())
        .add(totals, statement, page())) {
      dossier.paged.remove(bookings().key);
    }
  }

  private void endBatch() {
    if (!batch.exists()) return;
    List<Detail> listed = details.subList(batchBegins, details.size());
    BigDecimal count = BigDecimal.valueOf(listed.size());
    BigDecimal announced =
        batch.text("NbOfTxs").isEmpty() ? count.max(BigDecimal.ONE) : batch.get("NbOfTxs").number();
    if (announced.compareTo(count) < 0) {
      throw Message.contradiction("a batch's NbOfTxs", announced, count);
    }
    Element total = batch.get("TtlAmt");
    if (announced.compareTo(count) > 0) {
      partial = true;
    } else if (total.exists()
        && total.currency.equals(entry.get("Amt").currency)
        && total.number().compareTo(entry.get("Amt").number()) != 0
        && listed.stream().allMatch(Detail::isPart)
        && total.number().compareTo(sum(listed, true).abs()) != 0
        && total.number().compareTo(sum(listed, false)) != 0) {
      throw Message.contradiction("a batch's TtlAmt", total.number(), sum(listed, false));
    }
  }

  /** Of the amounts in the entry's currency. If net, those on its other side are subtracted. */
  private BigDecimal sum(List<Detail> listed, boolean net) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Detail detail : listed) {
      if (isComparable(detail)) {
        BigDecimal amount = detail.amount().number();
        sum = net && detail.debit() != entry.isDebit() ? sum.subtract(amount) : sum.add(amount);
      }
    }
    return sum;
  }

  private boolean isComparable(Detail detail) {
    return !detail.amount().text.isEmpty()
        && detail.amount().currency.equals(entry.get("Amt").currency);
  }

  private void endEntry() {
    Element given = entry.get("Sts");
    Element whole = entry.get("Amt");
    String status = firstOf(given.text, given.text("Cd"), given.text("Prtry"));
    if (whole.text.startsWith("-")
        || details.stream().anyMatch(one -> one.amount().text.startsWith("-"))) {
      throw new BadInput("the amount has a minus, which only CdtDbtInd and RvslInd may give it.");
    }
    bookings().begin(entry, status, () -> totals.balance(statement));
    if (NOT_BOOKED.contains(status)) {
      out.accept(Payment.leftOut(Entry.NOT_BOOKED, whole.text, whole.currency));
    } else {
      if (details.isEmpty() && !partial) details.add(Detail.of(new Element(""), entry));
      BigDecimal rest = whole.number().subtract(sum(details, true));
      partial |= isUnexplained(rest);
      boolean alone = details.size() == 1 && !partial;
      for (Detail detail : details) {
        boolean isWhole = alone && (detail.isFee() || !isComparable(detail));
        out.accept(bookings().of(detail, isWhole ? whole : detail.amount()));
      }
      if (partial) {
        out.accept(Payment.leftOut(Entry.NOT_ITEMIZED, rest.toPlainString(), whole.currency));
      }
    }
    totals.add(entry, !NOT_BOOKED.contains(status));
    entry = new Element("");
    details.clear();
    partial = false;
  }

  /** Whether nothing accounts for what the entry's transactions leave of its amount. */
  private boolean isUnexplained(BigDecimal rest) {
    // A fee may quote the amount of the payment that it is for.
    if (details.size() == 1 && details.getFirst().isFee()) return false;
    boolean allStated =
        !partial
            && details.stream().allMatch(details.size() == 1 ? Detail::isPart : this::isComparable);
    if (rest.signum() == 0 || (!allStated && (rest.signum() > 0 || details.size() == 1)))
      return false;
    BigDecimal charges =
        details.stream()
            .map(Detail::charges)
            .reduce(Detail.chargesOf(entry, entry.get("Amt"), entry), BigDecimal::add);
    if (rest.abs().compareTo(charges) <= 0) return false;
    if (skipsIncomplete) return true;
    BadInput wrong =
        Message.contradiction("an entry's amount", entry.get("Amt").number(), sum(details, true));
    throw new BadInput(
        wrong.getMessage() + " To load the transactions as they are, add --skip incomplete.");
  }
}

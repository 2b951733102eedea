package org.crosscut.client.input;

import static org.crosscut.client.input.Element.firstOf;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosscut.client.input.Payment.End;
import org.crosscut.ledger.rows.Misread;

/**
 * What matters of one transaction in a statement's entry. Each text may be empty.
 *
 * @param isPart whether its amount is said to be its part of the entry's, and not only instructed
 * @param charges the most by which charges, interest and tax make the entry differ from that
 * @param isFee whether it is coded as a charge, and names no account but perhaps the near one
 * @param family of its bank transaction code
 * @param near the party on the entry's side: the debtor of a debit, or the creditor of a credit
 * @param far the other party
 * @param ibans those of the two that are given by IBAN
 */
record Detail(
    Element refs,
    Element amount,
    boolean isPart,
    BigDecimal charges,
    boolean debit,
    boolean returned,
    boolean isFee,
    String family,
    End near,
    End far,
    List<End> ibans) {
  /** The sub-families of returns, and of reversals on request, in ISO's external code set. */
  private static final Set<String> RETURNS =
      Set.of("RRTN", "RPCR", "UPDD", "RCDD", "PRDD", "UPCQ", "CQRV", "ARET", "AREV");

  private static final Set<String> FEES = Set.of("CHRG", "FEES", "COMM");
  private static final List<String> KINDS_OF_AMOUNT = List.of("TxAmt", "CntrValAmt", "InstdAmt");

  static Detail of(Element transaction, Element entry) {
    String side = firstOf(transaction.text("CdtDbtInd"), entry.text("CdtDbtInd"));
    if (!side.equals("DBIT") && !side.equals("CRDT")) {
      throw new BadInput("CdtDbtInd is " + Misread.show(side) + ", and neither DBIT nor CRDT.");
    }
    boolean debit = side.equals("DBIT");
    List<End> ibans = new ArrayList<>(2);
    End near = party(transaction, debit ? "Dbtr" : "Cdtr", ibans);
    End far = party(transaction, debit ? "Cdtr" : "Dbtr", ibans);
    Element amount = amountOf(transaction, entry.get("Amt").currency);
    Element instructed = transaction.get("AmtDtls").get("InstdAmt").get("Amt");
    String code =
        firstOf(familyOf(transaction).text("SubFmlyCd"), familyOf(entry).text("SubFmlyCd"));
    return new Detail(
        transaction.get("Refs"),
        amount,
        amount.exists()
            && !amount.equals(instructed)
            && amount.currency.equals(entry.get("Amt").currency),
        chargesOf(transaction, amount, entry),
        debit,
        transaction.get("RtrInf").exists() || isReturn(transaction) || isReturn(entry),
        FEES.contains(code) && far.account().isEmpty(),
        firstOf(familyOf(transaction).text("Cd"), familyOf(entry).text("Cd")),
        near,
        far,
        ibans);
  }

  private static End party(Element transaction, String role, List<End> ibans) {
    Element account = transaction.get("RltdPties").get(role + "Acct");
    End party = new End(transaction.get("RltdAgts").get(role + "Agt").bank(), account.account());
    if (account.hasIban()) ibans.add(party);
    return party;
  }

  private static Element familyOf(Element coded) {
    return coded.get("BkTxCd").get("Domn").get("Fmly");
  }

  /** SWIFT's type for a returned item stands in many a bank's own code. */
  private static boolean isReturn(Element coded) {
    return RETURNS.contains(familyOf(coded).text("SubFmlyCd"))
        || coded.get("BkTxCd").get("Prtry").text("Cd").startsWith("NRTI");
  }

  /** The first of its amounts that is in the account's currency, or else the first of any. */
  private static Element amountOf(Element transaction, String currency) {
    Element best = transaction.get("Amt");
    for (String kind : KINDS_OF_AMOUNT) {
      if (best.exists() && best.currency.equals(currency)) break;
      Element other = transaction.get("AmtDtls").get(kind).get("Amt");
      if (!best.exists() || other.currency.equals(currency)) best = other;
    }
    return best;
  }

  /** Of a transaction or an entry. Its other amounts may show charges that it does not list. */
  static BigDecimal chargesOf(Element charged, Element amount, Element entry) {
    Element whole = entry.get("Amt");
    BigDecimal most = BigDecimal.ZERO;
    for (String kind : List.of("Chrgs", "Intrst", "Tax")) {
      for (Element charges : charged.all(kind)) {
        for (Element charge : charges.amounts()) {
          most = most.add((charge.currency.equals(whole.currency) ? charge : whole).number().abs());
        }
      }
    }
    for (Element other : charged.get("AmtDtls").amounts()) {
      if (other.currency.equals(amount.currency) && !amount.text.isEmpty()) {
        most = most.max(other.number().subtract(amount.number()).abs());
      }
    }
    return most;
  }
}

package org.crosscut.client.input;

import java.util.List;
import org.crosscut.ledger.marks.Ends;
import org.crosscut.ledger.rows.Ids;

/**
 * One row of an input file.
 *
 * @param fromBank the payer's bank, as an index into {@link TransferInput#banks()}
 * @param toBank the payee's bank, likewise
 * @param amount exact, with a decimal point and no grouping, as {@link java.math.BigDecimal} and
 *     {@link Double#parseDouble} read it
 * @param unconverted the amount before any rate, in the same form and with the same sign
 * @param foreign the currency of that amount if its rate is not 1, and otherwise ""
 */
public record Transfer(
    int fromBank,
    String fromAccount,
    int toBank,
    String toAccount,
    String amount,
    String unconverted,
    String foreign) {

  /** A transfer to which no rate was applied. */
  public Transfer(int fromBank, String fromAccount, int toBank, String toAccount, String amount) {
    this(fromBank, fromAccount, toBank, toAccount, amount, amount, "");
  }

  /** Its banks and ids as they stand. */
  public Ends ends(List<String> banks) {
    return new Ends(banks.get(fromBank), fromAccount, banks.get(toBank), toAccount);
  }

  /** The same transfer, between the ids under which banks keep its accounts. */
  public Transfer canonical() {
    return new Transfer(
        fromBank,
        Ids.canonical(fromAccount),
        toBank,
        Ids.canonical(toAccount),
        amount,
        unconverted,
        foreign);
  }

  /** The same, between the ids that release 0.3 would have stored and digested. */
  public Transfer asRelease03() {
    return new Transfer(
        fromBank,
        Ids.asRelease03(fromAccount),
        toBank,
        Ids.asRelease03(toAccount),
        amount,
        unconverted,
        foreign);
  }
}

package org.crosscut.client.input;

import org.crosscut.ledger.rows.Ibans;

/**
 * One row of an input file.
 *
 * @param fromBank the payer's bank, as an index into {@link TransferInput#banks()}
 * @param toBank the payee's bank, likewise
 * @param amount exact, with a decimal point and no grouping, as {@link java.math.BigDecimal} and
 *     {@link Double#parseDouble} read it
 */
public record Transfer(
    int fromBank, String fromAccount, int toBank, String toAccount, String amount) {

  /** The same transfer, between the ids under which banks keep its accounts. */
  public Transfer canonical() {
    return new Transfer(
        fromBank, Ibans.canonical(fromAccount), toBank, Ibans.canonical(toAccount), amount);
  }
}

package org.crosscut.client.input;

/**
 * One row of an input file.
 *
 * @param fromBank the payer's bank, as an index into {@link TransferInput#banks()}
 * @param toBank the payee's bank, likewise
 * @param amount exact, with a decimal point and no grouping, as {@link java.math.BigDecimal} and
 *     {@link Double#parseDouble} read it
 */
public record Transfer(
    int fromBank, String fromAccount, int toBank, String toAccount, String amount) {}

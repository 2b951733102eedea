package org.crosscut.client.input;

/**
 * A complete row as its file has it, whatever its status, and before its ids are respelled, its
 * ends swapped, or its amount turned or converted.
 *
 * @param amount a plain decimal
 * @param day as in {@link org.crosscut.ledger.rows.Facts}
 */
public record WrittenRow(
    String fromBank, String fromAccount, String toBank, String toAccount, String amount, int day) {}

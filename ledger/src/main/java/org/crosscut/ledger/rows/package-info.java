/**
 * The rules for rows of transfers, which a bank's intake and the command line's reader both apply.
 *
 * <p>Each reader presents a {@link org.crosscut.ledger.rows.Row}. {@link
 * org.crosscut.ledger.rows.RowShape} checks that its fields were split as they were meant, with
 * {@link org.crosscut.ledger.rows.WrittenAmount} for what could be an amount, {@link
 * org.crosscut.ledger.rows.Ids} that its accounts are real, and {@link
 * org.crosscut.ledger.rows.OtherColumns} that no ignored column changes the meaning of its amount.
 * They object with a {@link org.crosscut.ledger.rows.Misread}, to which the reader adds its own way
 * of settling the doubt. {@link org.crosscut.ledger.rows.Ids}, {@link
 * org.crosscut.ledger.rows.Currencies} and {@link org.crosscut.ledger.rows.Direction} know the
 * spellings of their values. {@link org.crosscut.ledger.rows.Cells} is for ids on their way out,
 * and {@link org.crosscut.ledger.rows.Digests} for comparing sets of rows.
 */
package org.crosscut.ledger.rows;

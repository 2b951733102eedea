/**
 * Reads an INPUT, as banks really save it, into plain transfers.
 *
 * <p>{@link org.crosscut.client.input.TransferInput} finds the files and the member banks, and each
 * {@link org.crosscut.client.input.InputFile} streams its {@link
 * org.crosscut.client.input.Transfer}s. Below them, {@code Table} hides the container ({@code
 * TextTable}, {@code ParquetTable}), {@code Layout} finds the columns, {@code RowReader} judges
 * each {@code TableRow} and {@code AmountReader} its amount, with the rules that banks apply too in
 * {@link org.crosscut.ledger.rows}. Whatever could be read in two ways is refused with its line and
 * the option that settles it. {@link org.crosscut.client.input.PlainLines} is a short cut for files
 * that need none of this.
 */
package org.crosscut.client.input;

/**
 * Reads an INPUT, as banks really save it, into plain transfers.
 *
 * <p>{@link org.crosscut.client.input.TransferInput} finds the files and the member banks, and each
 * {@link org.crosscut.client.input.InputFile} streams its {@link
 * org.crosscut.client.input.Transfer}s. Below them, {@code Table} hides the container ({@code
 * TextTable}, {@code ParquetTable}, {@code MessageTable} for ISO 20022, {@code PartsTable}), {@code
 * RowReader} makes a {@code Posting} of each {@code TableRow}, and {@code AmountReader} reads its
 * amount, with the rules that banks apply too in {@link org.crosscut.ledger.rows}. Whatever could
 * be read in two ways is refused with its line and the option that settles it. {@link
 * org.crosscut.client.input.PlainLines} is a short cut for files that need none of this.
 *
 * <p>A {@link org.crosscut.client.input.Settlement} finds what a file's rows say of each other:
 * {@code Namesakes} for ids, {@code Latest} for row keys, {@code Reversals} for minus signs, and
 * {@code Legs} for credits. Each groups digests in {@code Piles} on disk, and writes {@link
 * org.crosscut.client.input.Notes}.
 */
package org.crosscut.client.input;

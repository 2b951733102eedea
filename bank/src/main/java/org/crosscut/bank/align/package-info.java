/**
 * How banks agree on their <em>ghosts</em>: the accounts at a peer that a bank's customers pay.
 *
 * <p>The <em>payer's</em> bank knows the set. The <em>payee's</em> bank guesses it from its
 * mirrors, and mends the guess until it matches the payer's digest. All that describes a set flows
 * from payer to payee, so the payer learns nothing of accounts that it does not pay. Both then put
 * the set in the order of the payee's {@link org.crosscut.bank.align.KeyedHash}, so no permutation
 * is ever sent.
 *
 * <ul>
 *   <li>A bank's {@link org.crosscut.bank.align.Greeting} gives its peers that hash's key. A {@link
 *       org.crosscut.bank.align.Roll} has accounts in its order, and a long one is aligned {@code
 *       Slice} by slice.
 *   <li>{@link org.crosscut.bank.align.Aligner} runs the exchange, and gives the {@link
 *       org.crosscut.bank.align.Alignment}.
 *   <li>{@code PayerSide} and {@code PayeeSide} are the two ends for one set, and {@code Remedies}
 *       picks the cheapest way to mend a guess. {@code Unknown} has each id that is lacking sent
 *       once, and a {@code Census} counts the vertices as they show.
 *   <li>{@code Tally}, {@code Request}, {@code Sketch}, {@code TokenList} and {@code NameList} are
 *       the messages. The first compares two sets, and {@code DifferenceTable} finds where they
 *       differ.
 *   <li>Names stay out of the heap. Where they are needed, {@link org.crosscut.bank.align.NameBins}
 *       deals them from their {@link org.crosscut.bank.align.NameSource} to disk.
 * </ul>
 */
package org.crosscut.bank.align;

/**
 * How banks agree on their <em>ghosts</em>: the accounts at a peer that a bank's customers pay.
 *
 * <p>The <em>payer's</em> bank knows the set. The <em>payee's</em> bank guesses it from its
 * mirrors, and mends the guess until it matches the payer's digest. All that describes a set flows
 * from payer to payee, so the payer learns nothing of accounts that it does not pay. Both then put
 * the set in the order of the payee's {@link org.crosscut.bank.align.OrderKey}, so no permutation
 * is ever sent.
 *
 * <ul>
 *   <li>{@link org.crosscut.bank.align.Aligner} runs the exchange with every peer, and gives an
 *       {@link org.crosscut.bank.align.Alignment}. Its {@code Directory} sorts the bank's accounts
 *       out first.
 *   <li>{@code PayerSide} and {@code PayeeSide} are the two ends for one set, and {@code Remedies}
 *       picks the cheapest way to mend a guess.
 *   <li>{@code Offer}, {@code Request}, {@code Sketch} and {@code NameList} are the messages.
 *   <li>{@code Tally} compares two sets, and {@code DifferenceTable} finds where they differ.
 *   <li>{@code KeyedHash} and {@code Tokens} hash {@link org.crosscut.bank.align.Names}.
 *   <li>Lists wait in a depot, sets of {@link org.crosscut.bank.align.Ids} are read in slices of
 *       {@code Bits}, and the few steps that need much memory take {@code Turns}.
 * </ul>
 */
package org.crosscut.bank.align;

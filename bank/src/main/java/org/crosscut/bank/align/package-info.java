/**
 * How banks agree on their <em>ghosts</em>: the accounts at a peer that a bank's customers pay.
 * {@link org.crosscut.bank.align.Aligner} runs the exchange and gives an {@link
 * org.crosscut.bank.align.Alignment}. Both banks put a list in the order of the payee's bank's
 * {@code OrderKey}, so no permutation is ever sent.
 */
package org.crosscut.bank.align;

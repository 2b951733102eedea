package org.crosscut.bank.align;

/**
 * A bank's vertices in one round, and its lists of ghosts, as agreed with every peer.
 *
 * @param own by pseudonym, an id in {@code names}
 * @param ghosts by peer: the dictionary ids of the accounts paid there, in the peer's order
 * @param paidBy by peer: the pseudonyms that it pays, ascending, which is the order of its list
 */
public record Alignment(int[] own, Names names, int[][] ghosts, int[][] paidBy) {}

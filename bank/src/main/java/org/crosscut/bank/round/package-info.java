/**
 * A bank's side of a round, with no socket. {@link org.crosscut.bank.round.BankRound} is the one
 * program that every rank runs. It is given a {@link org.crosscut.bank.round.Brief}, reads and
 * stores through {@link org.crosscut.bank.round.Voters}, and ends in a {@link
 * org.crosscut.bank.round.BankResult}. Its stages are the packages:
 *
 * <ol>
 *   <li>{@code build} makes the share, a file of the pairs that the bank owns.
 *   <li>{@code names} agrees with the peers how its vertices are numbered.
 *   <li>{@code upload} samples the share and sends the sample.
 *   <li>{@code close} refines the hub's labels, scores them, and writes the label table.
 * </ol>
 */
package org.crosscut.bank.round;

/**
 * A bank's side of a round, with no socket. {@link org.crosscut.bank.round.BankRound} has what each
 * seat runs: the speaker, a {@code Range}, or both. Each is given a {@link
 * org.crosscut.bank.round.Brief}, and reads and stores through {@link
 * org.crosscut.bank.round.Voters}. The round ends in a {@link org.crosscut.bank.round.BankResult}.
 * Its stages are the packages:
 *
 * <ol>
 *   <li>{@code build} makes the share, a file of the pairs that the bank owns.
 *   <li>{@code names} agrees with the peers how its vertices are numbered.
 *   <li>{@code upload} samples the share and sends the sample.
 *   <li>{@code close} refines the hub's labels, scores them, and writes the label table.
 * </ol>
 */
package org.crosscut.bank.round;

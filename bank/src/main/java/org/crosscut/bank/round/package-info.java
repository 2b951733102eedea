/**
 * A bank's side of a round, with no socket or disk: rank 0 keeps its lists in whatever depot it is
 * given.
 *
 * <p>{@link org.crosscut.bank.round.BankRound} runs the stages, each in a package of its own.
 * {@code build} makes the share, {@code names} joins it to the numbering agreed with the peers,
 * {@code groups} groups accounts if the round asks for that, {@code upload} samples and sends, and
 * {@code close} turns the hub's labels into a {@link org.crosscut.bank.round.BankResult}.
 */
package org.crosscut.bank.round;

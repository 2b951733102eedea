/**
 * A bank's round once its upload has left. {@link org.crosscut.bank.round.close.Closing} runs it.
 *
 * <p>{@code TableDraft} writes the label table and reads the last one. {@code Activity} finds what
 * has changed since. {@code Refining} improves the hub's labels on the {@code OpenRows} that a
 * {@code Sieve} finds in the share, with its {@code Survey}. Another pass gives the {@code
 * ShareSums} of clusters and ring candidates, to which payments with {@code NonMembers} are added.
 * {@code RingEvidence} and {@code RingIncome} need exact amounts, for which they {@code Search} the
 * ledger. {@code Gathering} brings results to rank 0.
 */
package org.crosscut.bank.round.close;

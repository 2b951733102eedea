/**
 * A bank's side of a round, with no socket or disk. {@link org.crosscut.bank.round.BankRound} runs
 * the stages:
 *
 * <ol>
 *   <li>{@code Share} builds the graph from the snapshot's {@code PayerRows}, in a {@code
 *       Numbering} that keeps {@code Neighbourhoods} together.
 *   <li>{@code Aligning} agrees another numbering with the peers, and {@code Seating} joins the
 *       two.
 *   <li>If the round has groups, {@code Grouping} cuts all but the {@code HeavyEnds} into {@code
 *       Groups}, and stands between the accounts and the hub.
 *   <li>{@code Sparsifying} samples the share, and {@code Pages} codes the sample.
 *   <li>{@code Refining} improves the hub's labels on raw edges, and sums each cluster.
 *   <li>{@code RingScoring} sums the hub's ring candidates.
 * </ol>
 *
 * <p>After alignment, all that leaves the bank goes through {@code Post}. {@link
 * org.crosscut.bank.round.AuditPseudonyms} keeps what an audit needs.
 */
package org.crosscut.bank.round;

/**
 * A bank's side of a round, with no socket or disk: rank 0 keeps its lists in whatever depot it is
 * given. {@link org.crosscut.bank.round.BankRound} runs the stages:
 *
 * <ol>
 *   <li>{@code BuiltShare} makes the {@code Share}. The {@code Workers} read {@code PayerRows} and
 *       get {@code AccountHashes}, both by {@code Places}. They find {@code Neighbourhoods} by
 *       {@code Ballots}, name the large ones {@code Blocks}, and agree a {@code Numbering} whose
 *       {@code Runs} keep each together with its ghosts. {@code RunSort} puts each run in {@code
 *       DegreeOrder}.
 *   <li>Alignment agrees another numbering with the peers. {@code RowOrder} gives out the rows,
 *       {@code RowMap} joins the two numberings, and {@code AlignedShare} adds the accounts.
 *   <li>If the round has groups, {@code Grouping} cuts all but the {@code HeavyEnds} into {@code
 *       Groups}, and stands between the accounts and the hub.
 *   <li>{@code Sparsifying} samples the share, {@code Pages} codes the sample, and {@code
 *       Uploading} sends it.
 *   <li>{@code Closing} does the rest. {@code Refining} improves the hub's labels on raw edges and
 *       sums each cluster, and {@code RingScoring} sums the hub's ring candidates.
 * </ol>
 *
 * <p>After alignment, all that leaves the bank goes through {@code Post}. {@link
 * org.crosscut.bank.round.names.AuditPseudonyms} keeps what an audit needs.
 */
package org.crosscut.bank.round;

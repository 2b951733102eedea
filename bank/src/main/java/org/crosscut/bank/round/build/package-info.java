/**
 * Builds a bank's {@link org.crosscut.bank.round.build.Share} from a {@code ShareSource}. {@link
 * org.crosscut.bank.round.build.Shares} chooses the way.
 *
 * <ul>
 *   <li>A {@code Founding} needs nothing but the cut. It sums the shards into {@code Payments} by
 *       {@code Filing}, estimates {@code Degrees}, finds {@code Neighbourhoods} by {@code Ballots}
 *       and by merging {@code Fragments}, and names the large ones {@code Blocks}. Their {@code
 *       Numbering} gives a {@code Plan} of tiles and districts.
 *   <li>A {@link org.crosscut.bank.round.build.Layout} keeps that for later cuts, which open it as
 *       {@code Places} and add their {@code Newcomers}. The pairs then come from a {@code Reading}
 *       of the ledger, or from {@link org.crosscut.bank.standing}.
 * </ul>
 *
 * <p>Every way notes the {@code Residue}. A {@code RowFile} holds {@code RowBatch}es, a {@code
 * Raiser} gives payees their payers' labels, and {@code ShareMemory} estimates a round's heap.
 */
package org.crosscut.bank.round.build;

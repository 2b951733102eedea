/**
 * Builds a bank's share from its cut. {@link org.crosscut.bank.round.build.BuiltShare} makes the
 * {@link org.crosscut.bank.round.build.Share}.
 *
 * <ol>
 *   <li>The ranks sum the shards of a {@code ShareSource} into {@code Payments} by {@code Filing},
 *       and note their {@code Residue}.
 *   <li>They estimate {@code Degrees}, find {@code Neighbourhoods} by {@code Ballots} and by
 *       merging {@code Fragments}, and name the large ones {@code Blocks}. Later rounds start from
 *       those, as {@code KeptBlocks}.
 *   <li>Each makes the same {@code Numbering}, and the payments drain into the share's file.
 * </ol>
 *
 * <p>A {@code RowFile} holds {@code RowBatch}es. A {@code Raiser} gives payees their payers'
 * labels. {@code ShareMemory} estimates a whole round's heap.
 */
package org.crosscut.bank.round.build;

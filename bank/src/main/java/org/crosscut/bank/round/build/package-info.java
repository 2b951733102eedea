/**
 * Builds a bank's share from its cut. {@link org.crosscut.bank.round.build.BuiltShare} makes the
 * {@link org.crosscut.bank.round.build.Share}.
 *
 * <ol>
 *   <li>From a {@code ShareSource} the ranks read {@code PayerRows} and get {@link
 *       org.crosscut.bank.round.build.AccountHashes}, both by {@link
 *       org.crosscut.bank.round.build.Places}.
 *   <li>They find {@code Neighbourhoods}, by {@code Ballots} and by merging {@code Fragments}, and
 *       name the large ones {@code Blocks}. Later rounds start from those, as {@code KeptBlocks},
 *       while enough pairs stay {@code Inside} them.
 *   <li>They agree a {@code Numbering} whose {@link org.crosscut.bank.round.build.Runs} keep each
 *       block together with its ghosts. {@code RunSort} puts each run in {@code DegreeOrder}.
 *   <li>{@code Balance} deals the vertices of the renumbered {@code Payments} by {@link
 *       org.crosscut.bank.round.build.ShareMemory}.
 * </ol>
 */
package org.crosscut.bank.round.build;

/**
 * Builds a bank's share from its cut. {@link org.crosscut.bank.round.build.BuiltShare} makes the
 * {@link org.crosscut.bank.round.build.Share}. The {@link org.crosscut.bank.round.build.Workers}
 * read {@code PayerRows} and get {@link org.crosscut.bank.round.build.AccountHashes}, both by
 * {@code Places}. They find {@code Neighbourhoods} by {@code Ballots} and by merging {@code
 * Fragments}, name the large ones {@code Blocks}, and agree a {@code Numbering} whose {@link
 * org.crosscut.bank.round.build.Runs} keep each together with its ghosts. {@code RunSort} puts each
 * run in {@code DegreeOrder}. {@link org.crosscut.bank.round.build.ShareMemory} says what a worker
 * needs.
 */
package org.crosscut.bank.round.build;

/**
 * Joins a bank's accounts' names to the numbers under which other sites know them.
 *
 * <ol>
 *   <li>{@link org.crosscut.bank.round.names.Naming} hashes the {@code Directory}, sorts it into
 *       {@code Rolls}, and has the peers agree on the ghosts, starting from the {@code
 *       MirroredPayees}.
 *   <li>{@code Seating} makes a {@link org.crosscut.bank.round.names.RowMap} of that and the
 *       share's {@code Numbers}. {@code AuditPseudonyms} records the rows' names.
 * </ol>
 *
 * <p>Each of an account's numbers is its position in some order:
 *
 * <pre>
 * dictionary id   the order in which its bank first saw accounts
 * pseudonym       the order of a keyed hash, whose key changes every round
 * row             by block, then pseudonym; an audit's "pseudonym" columns hold rows
 * vertex          in the share: own accounts by piece, then ghosts; private, and may last
 * seat            the rows, followed by the lists of ghosts
 * </pre>
 */
package org.crosscut.bank.round.names;

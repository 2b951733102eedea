/**
 * Joins a bank's accounts' names to the numbers under which other sites know them. Every rank works
 * all of it out.
 *
 * <ol>
 *   <li>{@link org.crosscut.bank.round.names.Directory} reads and hashes the dictionary, and sorts
 *       it into {@code Rolls}.
 *   <li>It has the peers agree on the ghosts, starting from the {@code MirroredPayees}.
 *   <li>The {@link org.crosscut.bank.round.names.RowMap} then joins the share's vertices to the
 *       rows and lists of the messages. {@code AuditPseudonyms} records the rows' names.
 * </ol>
 *
 * <p>Each of an account's numbers is its position in some order:
 *
 * <pre>
 * dictionary id   the order in which its bank first saw accounts
 * pseudonym       the order of a keyed hash, whose key changes every round
 * row             by block, then pseudonym; an audit's "pseudonym" columns hold rows
 * vertex          in the share: own accounts by row, then ghosts; the hub numbers them anew
 * seat            the rows, followed by the lists of ghosts
 * </pre>
 */
package org.crosscut.bank.round.names;

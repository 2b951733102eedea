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
 */
package org.crosscut.bank.round.names;

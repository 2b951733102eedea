/**
 * A node of a bank. {@link org.crosscut.bank.node.BankNode} puts it together, {@link
 * org.crosscut.bank.node.BankRole} joins the ledger and the rounds in one log, and {@link
 * org.crosscut.bank.node.ShardSource} brings a cut's pairs to the workers, through a {@code
 * Throttle}. {@code Depots} chooses where a round keeps its lists. {@code Handover} stores the
 * hub's outcome.
 *
 * <p>{@code HeapRoom} stops ingest before the ledger outgrows a voter.
 */
package org.crosscut.bank.node;

/**
 * A bank's round once its upload has left. {@link org.crosscut.bank.round.close.Closing} runs it.
 *
 * <p>{@code TableDraft} writes the label table and reads the last one. {@code Refining} improves
 * the hub's labels on raw edges and sums each cluster. {@code RingScoring} sums the hub's ring
 * candidates, with their payments with {@code NonMembers}. {@code RingEvidence} finds what the
 * bank's own members paid and received, for the table's index, whose parts {@code Gathering} brings
 * to rank 0.
 */
package org.crosscut.bank.round.close;

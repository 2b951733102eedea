/**
 * A bank's round once its upload has left. {@link org.crosscut.bank.round.close.Closing} runs it.
 *
 * <p>{@code TableDraft} writes the label table and reads the last one. {@code Refining} improves
 * the hub's labels on raw edges and sums each cluster, and {@code RingScoring} sums the hub's ring
 * candidates.
 */
package org.crosscut.bank.round.close;

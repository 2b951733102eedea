/**
 * A bank's round after its upload, which {@link org.crosscut.bank.round.close.Closing} runs. {@code
 * Refining} improves the hub's labels on raw edges and sums each cluster, and {@code RingScoring}
 * sums the hub's ring candidates.
 */
package org.crosscut.bank.round.close;

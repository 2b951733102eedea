/**
 * Draws one sample. {@link org.crosscut.spectral.sparsify.draw.Draw} picks edges by a {@code Walk}
 * along each row, at the {@link org.crosscut.spectral.sparsify.draw.EdgeRates} that follow from the
 * {@code Prices} of an edge's {@code Ends}. An {@link
 * org.crosscut.spectral.sparsify.draw.EarlyDraw} may come before it, at the {@link
 * org.crosscut.spectral.sparsify.draw.LocalRates}, and a {@code Repair} after it; all three go by
 * {@code Quanta}. {@code Twins} tells each edge's other end, and {@link
 * org.crosscut.spectral.sparsify.draw.KeptWeights} fits and rounds the weights.
 */
package org.crosscut.spectral.sparsify.draw;

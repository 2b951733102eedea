/**
 * Draws a sample in passes over a share's pairs.
 *
 * <p>{@link org.crosscut.spectral.sparsify.draw.LocalResistances} and the peers' {@link
 * org.crosscut.spectral.sparsify.boundary.CrossBankBound} go into a table of {@link
 * org.crosscut.spectral.sparsify.draw.Ends}, whose prices {@code Pricing} finds, and from which any
 * pass can work out an edge's {@code ChunkRates}. In a {@link
 * org.crosscut.spectral.sparsify.draw.Draw}, a {@code Decider} and a {@code TopUp} pick edges by
 * {@code Walks}, and write them as {@code Drawn}. The {@code Fit} then moves their weights until
 * each vertex's {@code Balance} is even. See journal/streamed-sample.md.
 */
package org.crosscut.spectral.sparsify.draw;

/**
 * A bank's spectral sparsifier, written once over a team and free of I/O.
 *
 * <p>{@link org.crosscut.spectral.sparsify.Sparsifier} is the way in. It builds {@code Resistances}
 * from three sources: each vertex's {@code Locality}; the {@code SlowModes} of a {@code Skeleton}
 * of the share, whose halo travels as {@code CoarseRows}; and the {@code WeakCuts} in a {@code
 * Hierarchy} of {@code Sets}, which {@code Boruvka} joins (through {@code Pointers}) as it grows a
 * spanning {@code Forest}.
 *
 * <p>From the {@link org.crosscut.spectral.sparsify.Prepared} share, a {@link
 * org.crosscut.spectral.sparsify.Sampling} then loops. {@code Draw} samples edges, by a {@code
 * Walk} along each row, at the {@code EdgeRates} that the {@code Budget} allows. Those follow the
 * {@code Prices} of an edge's {@code Ends}, and at the boundary the {@code CrossBankBound}. {@code
 * Twins} tells each edge's other end, and {@code KeptWeights} fits and rounds the weights. Where a
 * {@code Measurement} finds them too far off, the rates go up and the loop runs again. The result
 * is a {@link org.crosscut.spectral.sparsify.Sample}.
 *
 * <p>A measurement is of a {@code Comparison}. It sums the {@code KeptCuts}, scores the {@code
 * Stars} and the {@code Noise} around them, and starts from the {@code Suspects}. It runs an {@code
 * ErrorProbe} (a {@code Climb} for each side, with its {@code RitzStep}) on the share and on a
 * {@code Region} or two of it; {@code Largest} selects those, by their vectors or their {@code
 * Remoteness}.
 *
 * <p>{@code Sweep}, {@code Strip}, {@code Prefetch} and {@code Magnitudes} are how all of these
 * loop over rows.
 */
package org.crosscut.spectral.sparsify;

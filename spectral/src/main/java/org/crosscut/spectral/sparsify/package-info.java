/**
 * A bank's spectral sparsifier, written once over a team and free of I/O.
 *
 * <p>{@link org.crosscut.spectral.sparsify.Sparsifier} is the way in. It builds {@code Resistances}
 * from a local count, the filtered random vectors of {@code SlowModes} and the hierarchy of {@code
 * WeakCuts} (over {@code Sets}).
 *
 * <p>{@link org.crosscut.spectral.sparsify.Prepared} then loops. {@code Draw} samples edges at the
 * {@code EdgeRates} that the {@code Budget} allows, thinning boundary edges by the {@code
 * CrossBankBound}; {@code KeptWeights} fits and rounds the weights; {@code Measurement}, through
 * {@code ErrorProbe} and {@code RitzStep}, measures the result. Where it is too far off, the rates
 * go up and the loop runs again. The result is a {@link org.crosscut.spectral.sparsify.Sample}.
 *
 * <p>{@code Sweep} and {@code Prefetch} are how all of these loop over rows.
 */
package org.crosscut.spectral.sparsify;

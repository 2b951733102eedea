/**
 * Measures a sample's error. A {@link org.crosscut.spectral.sparsify.measure.Measurement} is of a
 * {@link org.crosscut.spectral.sparsify.measure.Comparison}. It sums the {@code KeptCuts}, scores
 * the {@code Stars} and the {@code Noise} around them, and sends {@code Ripples} out from the
 * {@code Suspects}. It runs an {@code ErrorProbe} (a {@code Climb} for each side, with its {@code
 * RitzStep}) on a {@code Region} or two, which {@code Largest} selects, and if need be on the
 * share.
 */
package org.crosscut.spectral.sparsify.measure;

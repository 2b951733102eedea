/**
 * Measures a sample's error. A {@link org.crosscut.spectral.sparsify.measure.Measurement} is of a
 * {@link org.crosscut.spectral.sparsify.measure.Comparison}. It sums the {@code KeptCuts}, scores
 * the {@code Stars} and the {@code Noise} around them, and starts from the {@code Suspects}. It
 * runs an {@code ErrorProbe} (a {@code Climb} for each side, with its {@code RitzStep}) on the
 * share and on a {@code Region} or two of it, which {@code Largest} selects.
 */
package org.crosscut.spectral.sparsify.measure;

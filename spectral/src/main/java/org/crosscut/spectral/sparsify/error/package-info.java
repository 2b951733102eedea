/**
 * Measures a sample's error, in passes over its pairs and the share's.
 *
 * <p>A {@link org.crosscut.spectral.sparsify.error.Measurement} is of a {@link
 * org.crosscut.spectral.sparsify.error.Comparison}, whose passes several {@code Scan}s share. It
 * sums the {@code Diagonal} and the {@code KeptCuts}, and scores the {@code Stars} and the {@code
 * Noise} around them. {@code Ripples} from the worst stars, the {@code Communities} of remote rows
 * or a {@code WideSearch} mark out small {@code Region}s. Only those come into the heap, where a
 * {@code Probe} searches them. A {@code Mend} turns the local faults into a {@link
 * org.crosscut.spectral.sparsify.error.Patch}, and the searches begin again.
 */
package org.crosscut.spectral.sparsify.error;

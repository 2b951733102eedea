/**
 * A bank's spectral sparsifier, written once over a team and free of I/O.
 *
 * <p>{@link org.crosscut.spectral.sparsify.Sparsifier} is the way in. It gives a {@link
 * org.crosscut.spectral.sparsify.Prepared} share, with resistances from the packages {@code
 * resistance} and {@code hierarchy}. A {@link org.crosscut.spectral.sparsify.Sampling} then loops:
 * {@code draw} samples edges at the rates that the {@link org.crosscut.spectral.sparsify.Budget}
 * allows, and where {@code measure} finds them too far off, the rates go up. The result is a {@link
 * org.crosscut.spectral.sparsify.Sample}. All of these loop over a share by way of {@code rows}.
 */
package org.crosscut.spectral.sparsify;

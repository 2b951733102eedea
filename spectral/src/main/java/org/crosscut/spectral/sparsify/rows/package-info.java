/**
 * What the steps share: the bit arithmetic of {@link
 * org.crosscut.spectral.sparsify.rows.Magnitudes}, {@code Coins}, {@code Degrees}, and the {@code
 * Union} of several files.
 */
package org.crosscut.spectral.sparsify.rows;

/**
 * The bit arithmetic of {@link org.crosscut.spectral.sparsify.rows.Magnitudes} and {@code Coins}.
 */
package org.crosscut.spectral.sparsify.rows;

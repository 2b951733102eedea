/** The bit arithmetic of {@link org.crosscut.spectral.sparsify.rows.Magnitudes}. */
package org.crosscut.spectral.sparsify.rows;

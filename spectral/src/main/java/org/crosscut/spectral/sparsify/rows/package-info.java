/**
 * How the sparsifier loops over a share's rows: in a parallel {@link
 * org.crosscut.spectral.sparsify.rows.Sweep}, a {@link org.crosscut.spectral.sparsify.rows.Strip}
 * of entries at a time, with {@link org.crosscut.spectral.sparsify.rows.Prefetch} and the bit
 * arithmetic of {@link org.crosscut.spectral.sparsify.rows.Magnitudes}. {@link
 * org.crosscut.spectral.sparsify.rows.Locality} is what a vertex's own row tells of it.
 */
package org.crosscut.spectral.sparsify.rows;

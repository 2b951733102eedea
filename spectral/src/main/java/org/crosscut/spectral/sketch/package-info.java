/**
 * Finds communities that are too sparse for a vote among neighbours. {@link
 * org.crosscut.spectral.sketch.Sketch} gives each vertex a short row from the leading eigenvectors,
 * and {@link org.crosscut.spectral.sketch.Cells} groups the rows by direction.
 */
package org.crosscut.spectral.sketch;

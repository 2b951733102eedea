/** The mathematics: sparsifying, eigenvectors, k-means and refinement. */
package org.crosscut.spectral;

/**
 * Eigenvectors of the normalized Laplacian, and clustering by them.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.eigen.SpectralClustering}: the two entry points.
 *   <li>{@link org.crosscut.spectral.eigen.Eigensolver}: subspace iteration to a checked residual.
 *       {@code Laplacian} is its operator, and {@code RayleighRitz} its projection step. {@code
 *       ChebyshevFilter} improves the subspace, or {@code InverseFilter} where the gaps are tiny.
 *   <li>{@link org.crosscut.spectral.eigen.LaplacianSolver}: linear systems, with an {@code
 *       ApproximateCholesky} factor.
 *   <li>{@code BlockwiseClustering}: Rayleigh-Ritz and k-means on a graph of aggregates, in the
 *       basis of the eigenvectors of its {@code StrongBlocks}.
 * </ul>
 */
package org.crosscut.spectral.eigen;

/**
 * Dense linear algebra in plain Java. Every sum runs in a fixed order, so results are the same to
 * the bit on any number of threads and any vector width.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.dense.Matrix}: flat storage and parallel products.
 *   <li>{@link org.crosscut.spectral.dense.Vectors}: inner products and sums.
 *   <li>{@link org.crosscut.spectral.dense.DoubleKernel}: the inner loops, with the Vector API.
 *   <li>{@link org.crosscut.spectral.dense.SymmetricEigen}: all eigenpairs of a small matrix,
 *       through its {@code Tridiagonal} form and {@code Rotations}.
 * </ul>
 */
package org.crosscut.spectral.dense;

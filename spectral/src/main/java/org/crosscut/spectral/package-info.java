/**
 * The mathematics. Nothing here does I/O; ranks talk only through a {@link org.crosscut.bsp.Team}.
 *
 * <p>{@link org.crosscut.spectral.Solver} clusters a whole graph by either method, on its {@link
 * org.crosscut.spectral.Groundwork}.
 *
 * <ul>
 *   <li>{@code sparsify}: thins a bank's edges.
 *   <li>{@code components}: finds the islands.
 *   <li>{@code eigen}, {@code kmeans} and {@code dense}: eigenvectors, and clusters from them.
 *   <li>{@code multilevel}: the default method, which runs those on aggregates of accounts. It has
 *       its objective in {@code search}, its fallback in {@code sketch} and its numbers in {@code
 *       tuning}.
 *   <li>{@code pass}: the loops over packed rows that these share.
 *   <li>{@code refine}: moves single vertices, at the hub and at the banks.
 *   <li>{@code rings} and {@code lasting}: ring candidates, and ids that last between rounds.
 * </ul>
 */
package org.crosscut.spectral;

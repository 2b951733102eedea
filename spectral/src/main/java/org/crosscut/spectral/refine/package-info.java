/**
 * Lowers conductance by moving single vertices, at the hub and at the banks.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.refine.Refinement}: the sweeps, over a {@link
 *       org.crosscut.spectral.refine.RowSource}. {@code Judge} has the rule for a move, and a
 *   <li>{@link org.crosscut.spectral.refine.RawRefinement}: those sweeps on raw edges, by a bank on
 *       the edges that it owns or by the centralized run on all.
 *   <li>{@link org.crosscut.spectral.refine.ClusterTotals} and {@link
 *       org.crosscut.spectral.refine.Holds}: what the hub tells a bank about the rest of the graph.
 *   <li>{@code Processors}: the accounts that the sweeps hardly hear.
 *   <li>{@link org.crosscut.spectral.refine.Pins}: the account that each cluster keeps.
 * </ul>
 */
package org.crosscut.spectral.refine;

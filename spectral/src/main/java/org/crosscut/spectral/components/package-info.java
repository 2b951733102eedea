/**
 * Connected components, and which of them are clustered.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.components.Components}: the components of a partitioned graph.
 *   <li>{@code Giant}: finds most of one component, in bits.
 *   <li>{@link org.crosscut.spectral.components.Flood}: marks most of a rank's giant cheaply.
 *   <li>{@code AcrossRanks}: joins what each rank has found alone.
 *   <li>{@link org.crosscut.spectral.components.Islands}: those that are published whole.
 *   <li>{@code Roots}: how these reach a component's root on another rank.
 *   <li>{@link org.crosscut.spectral.components.DisjointSets}: union-find, safe across threads.
 * </ul>
 */
package org.crosscut.spectral.components;

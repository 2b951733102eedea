/**
 * Nested sets of a share's vertices. {@link org.crosscut.spectral.sparsify.hierarchy.Boruvka} joins
 * {@code Sets}, through {@code Pointers}, as it grows a spanning {@link
 * org.crosscut.spectral.sparsify.hierarchy.Forest}. Its rounds make the {@link
 * org.crosscut.spectral.sparsify.hierarchy.Hierarchy}, in which {@link
 * org.crosscut.spectral.sparsify.hierarchy.WeakCuts} finds the sets that hang on by little.
 */
package org.crosscut.spectral.sparsify.hierarchy;

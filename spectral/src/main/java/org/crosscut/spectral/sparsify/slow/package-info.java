/**
 * Finds a share's slow modes and weak cuts, in passes over its pairs and with numbers by own
 * account only. See journal/streamed-cuts.md.
 *
 * <p>{@code Links} stand in for the ghosts, and make {@code Layers} with the inner pairs. A {@code
 * Filter} on a {@code Skeleton} of those leaves the {@code Modes}. {@code Boruvka} joins accounts
 * along the {@code Candidates} into a {@code Hierarchy}, whose {@code CutSums} give the {@code
 * WeakCuts}.
 *
 * <p>The result is {@link org.crosscut.spectral.sparsify.slow.SlowResistances}. It gives a draw its
 * {@link org.crosscut.spectral.sparsify.slow.SlowRates} and {@link
 * org.crosscut.spectral.sparsify.slow.Bridges}, and a measurement its {@link
 * org.crosscut.spectral.sparsify.slow.WeakSets}.
 */
package org.crosscut.spectral.sparsify.slow;

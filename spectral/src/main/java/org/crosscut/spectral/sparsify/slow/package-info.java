/**
 * Finds a share's slow modes and weak cuts, in passes over its pairs and with numbers by own
 * account only. See journal/streamed-cuts.md.
 *
 * <p>One process searches each {@code District}. In each of its {@code Stretch}es a {@code
 * CoreSearch} draws a {@code Net}, whose {@code Potentials} show the {@code Cores} that have no
 * weak cut. Their {@code Contraction}, with {@code Links} in place of the ghosts, leaves the {@code
 * Quotient}, and the rest of the search takes its {@code Nodes} for accounts. See journal/cores.md.
 *
 * <p>A {@code Filter} on a {@code Skeleton} of that leaves the {@code Modes}. {@code Boruvka} joins
 * accounts along the {@code Candidates} into a {@code Hierarchy}, whose {@code CutSums} give the
 * {@code WeakCuts}.
 *
 * <p>A {@code Reunion} puts together the weak sets of a {@code Forest} that lie in two districts.
 *
 * <p>The result is {@link org.crosscut.spectral.sparsify.slow.SlowResistances}. It gives a draw its
 * {@link org.crosscut.spectral.sparsify.slow.SlowRates} and {@link
 * org.crosscut.spectral.sparsify.slow.Bridges}, and a measurement its {@link
 * org.crosscut.spectral.sparsify.slow.WeakSets}.
 */
package org.crosscut.spectral.sparsify.slow;

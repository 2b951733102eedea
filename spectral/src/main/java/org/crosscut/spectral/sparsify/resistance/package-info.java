/**
 * Estimates effective resistances. {@link org.crosscut.spectral.sparsify.resistance.Resistances}
 * has three sources: each vertex's locality, the weak cuts of the hierarchy, and the {@code
 * SlowModes} of a {@code Skeleton} of the share, whose halo travels as {@code CoarseRows}. {@link
 * org.crosscut.spectral.sparsify.resistance.Remoteness} is what the last two add to the first, and
 * {@link org.crosscut.spectral.sparsify.resistance.CrossBankBound} bounds a boundary edge's
 * resistance.
 */
package org.crosscut.spectral.sparsify.resistance;

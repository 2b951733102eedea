/**
 * A bank's spectral sparsifier, which works in passes over pairs on disk.
 *
 * <p>{@link org.crosscut.spectral.sparsify.Sparsifier} is the way in. It estimates resistances in
 * the packages {@code draw} and {@code slow}, and bounds those of edges between banks in {@code
 * boundary}. It then loops: {@code draw} samples edges at the rates that the {@link
 * org.crosscut.spectral.sparsify.Budget} allows, and {@code error} mends the local faults that it
 * finds. For any other the rates go up. The result is a {@link
 * org.crosscut.spectral.sparsify.Sample}.
 */
package org.crosscut.spectral.sparsify;

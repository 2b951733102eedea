/**
 * The loops that the solver's steps share. None keeps anything for each edge.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.pass.Marks}: sets of vertices, as bits.
 *   <li>{@link org.crosscut.spectral.pass.Neighbours}: the rows of such a set, a few at a time.
 *   <li>{@link org.crosscut.spectral.pass.Tally}: one row, summed by its neighbours' labels.
 *   <li>{@link org.crosscut.spectral.pass.Vertices}: loops that read no rows.
 *   <li>{@link org.crosscut.spectral.pass.Survey}: what one pass over the weights tells.
 *   <li>{@link org.crosscut.spectral.pass.Sample}: enough rows of each label to estimate its sums.
 * </ul>
 */
package org.crosscut.spectral.pass;

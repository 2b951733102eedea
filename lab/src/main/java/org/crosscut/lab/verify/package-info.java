/**
 * Checks an exported clustering against the transfers that it was made from.
 *
 * <ul>
 *   <li>{@link org.crosscut.lab.verify.Verifier}: the entry point, and the checks of the manifest,
 *       the labels and their quality. It fills a {@link org.crosscut.lab.verify.Report}.
 *   <li>{@code SparsifierCheck} and {@code Distortion}: the merged sparsifier and its error.
 *   <li>{@code Agreement}: the labels against planted clusters.
 *   <li>{@code CandidateCheck}: the ring candidates, against the graph and the planted rings.
 *   <li>{@code ResultFiles}: reading what was exported.
 * </ul>
 */
package org.crosscut.lab.verify;

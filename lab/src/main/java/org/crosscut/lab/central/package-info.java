/**
 * The whole graph in one process, for test data. It shares no storage or summing code with the
 * banks, so it can serve as a check on them.
 *
 * <ul>
 *   <li>{@link org.crosscut.lab.central.WholeGraph}: an input's graph and {@link
 *       org.crosscut.lab.central.Vertices}; {@code GraphReader} builds it.
 *   <li>{@link org.crosscut.lab.central.Central}: the centralized run.
 *   <li>{@link org.crosscut.lab.central.ClusterScores}: exact sizes, cuts and conductances.
 * </ul>
 */
package org.crosscut.lab.central;

/**
 * Weighted k-means of points spread over a team.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.kmeans.KMeans}: Lloyd's iteration, with no empty cluster.
 *   <li>{@link org.crosscut.spectral.kmeans.PivotSeeds} and {@link
 *       org.crosscut.spectral.kmeans.GreedySeeds}: two ways to start it.
 * </ul>
 */
package org.crosscut.spectral.kmeans;

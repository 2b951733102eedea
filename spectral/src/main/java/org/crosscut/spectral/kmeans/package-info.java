/**
 * Weighted k-means of points spread over a team.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.kmeans.KMeans}: Lloyd's iteration, with no empty cluster.
 *   <li>{@link org.crosscut.spectral.kmeans.Seeds}: where it starts.
 * </ul>
 */
package org.crosscut.spectral.kmeans;

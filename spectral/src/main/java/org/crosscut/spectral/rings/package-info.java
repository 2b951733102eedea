/**
 * Finds ring candidates: small {@link org.crosscut.spectral.rings.Group}s that span banks and keep
 * their money among themselves.
 *
 * <ol>
 *   <li>{@link org.crosscut.spectral.rings.HeavyEdges} picks a bounded set of edges over the team.
 *   <li>{@code Dendrogram} joins them, heaviest first, and chooses among the nested groups. It does
 *       not look at clusters, so it finds the same groups whatever k is.
 *   <li>{@code SmallClusters} adds the clusters and islands that qualify as they stand.
 *   <li>{@link org.crosscut.spectral.rings.RingSearch} runs all that, and keeps the best groups.
 * </ol>
 */
package org.crosscut.spectral.rings;

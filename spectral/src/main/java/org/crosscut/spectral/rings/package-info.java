/**
 * Finds ring candidates: small groups that span banks and keep their money among themselves. The
 * search does not look at clusters, so it finds the same groups whatever k is.
 *
 * <ol>
 *   <li>{@link org.crosscut.spectral.rings.HeavyEdges} picks a bounded set of edges over the team.
 *   <li>{@code Dendrogram} joins them, heaviest first, and chooses among the nested groups.
 *   <li>{@link org.crosscut.spectral.rings.RingSearch} runs both, and keeps the best groups.
 * </ol>
 */
package org.crosscut.spectral.rings;

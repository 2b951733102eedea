/**
 * The one objective of the default method, and the search that raises it on a graph of aggregates
 * that one rank holds whole.
 *
 * <ul>
 *   <li>{@link org.crosscut.spectral.search.Search}: the passes, and the moves of single nodes.
 *   <li>{@code Objective}: what a cluster is worth, from the totals in its {@code Body}.
 *   <li>{@code Dendrogram}: joins nodes, closest first. {@code BestSets} chooses among the unions.
 *   <li>{@code Nodes} and {@code Links}: the graph, with votes and money on each link.
 * </ul>
 */
package org.crosscut.spectral.search;

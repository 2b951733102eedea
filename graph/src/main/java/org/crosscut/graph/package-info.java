/**
 * Graphs partitioned over the ranks of a team.
 *
 * <p>To build a {@link org.crosscut.graph.Graph}, {@code EdgeRouter} sends each {@code EdgeSlice}
 * of an {@link org.crosscut.graph.EdgeList} to its ranks, {@code Rows} and {@code BucketSorter}
 * sort the rows, and {@code Halo} numbers the {@code Distinct} neighbours. {@link
 * org.crosscut.graph.Tables} reads and moves numbers that are spread over ranks.
 */
package org.crosscut.graph;

/**
 * Graphs partitioned over the ranks of a team.
 *
 * <p>To build a {@link org.crosscut.graph.Graph}, {@code EdgeRouter} sends each {@code EdgeSlice}
 * of an {@link org.crosscut.graph.EdgeList} to its ranks in {@code EdgeBatch}es. {@code Rows},
 * {@code Buckets} and {@code BucketSorter} sort either {@code EdgeSource} into rows, and {@code
 * HaloLayout} numbers the {@code Distinct} neighbours on other ranks. The {@link
 * org.crosscut.graph.Halo} then fetches their values, by {@code RowCodecs}. {@link
 * org.crosscut.graph.Tables} reads and moves numbers that are spread over ranks.
 */
package org.crosscut.graph;

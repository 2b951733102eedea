/**
 * Graphs partitioned over the ranks of a team.
 *
 * <ul>
 *   <li>A {@link org.crosscut.graph.Graph} is read through {@link org.crosscut.graph.Rows}. Its
 *       {@code Entries} lie in arrays, or as packed {@link org.crosscut.graph.Column}s of {@code
 *       Lanes} on a {@link org.crosscut.graph.Shelf}, where a weight is mostly an {@link
 *       org.crosscut.graph.EntryCode}. A {@link org.crosscut.graph.GraphWriter} packs rows as they
 *       are made, and a {@link org.crosscut.graph.GraphPatch} changes a few afterwards. {@link
 *       org.crosscut.graph.Slabs} keep columns in the heap.
 *   <li>To build one from an {@link org.crosscut.graph.EdgeList}, {@code RowSort} deals each {@code
 *       EdgeSlice} into {@code Buckets}, for a {@code BucketSorter}.
 *   <li>The {@link org.crosscut.graph.Halo} numbers the {@link org.crosscut.graph.Distinct}
 *       neighbours on other ranks, and fetches their values {@code BySlot}, without {@code
 *       Repeats}.
 *   <li>{@link org.crosscut.graph.Tables} reads and moves numbers that are spread over ranks.
 * </ul>
 */
package org.crosscut.graph;

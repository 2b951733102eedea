/**
 * Partitioned graphs and the bulk-synchronous layer that banks and hub share.
 *
 * <p>Every algorithm is written once, as the program of one rank of a {@link
 * org.crosscut.bsp.Team}. A team of one copies nothing.
 *
 * <ul>
 *   <li>{@link org.crosscut.base.Parallel}: loops over one machine's cores, with results that do
 *       not depend on their number. {@link org.crosscut.base.Indices} has the commonest.
 *   <li>{@link org.crosscut.base.Background}: threads that give way to clients.
 *   <li>{@link org.crosscut.bsp.Team} and {@link org.crosscut.bsp.Collectives}: supersteps between
 *       machines. {@code LocalTeams} are threads, and a {@code LastingTeam} outlives an attempt.
 *   <li>{@link org.crosscut.bsp.Partition}, {@link org.crosscut.graph.Graph} and {@link
 *       org.crosscut.bsp.Remote}: who owns a vertex, its edges, and values owned elsewhere. To
 *       build a graph, {@code EdgeRouter} sends each {@code EdgeSlice} of an {@code EdgeList} to
 *       its ranks, {@code Rows} and {@code BucketSorter} sort the rows, and {@code Halo} numbers
 *       the {@code Distinct} neighbours.
 *   <li>{@link org.crosscut.base.HashOrder} and {@link org.crosscut.base.Counts}: sorting in linear
 *       time.
 *   <li>{@link org.crosscut.base.Depot} and {@link org.crosscut.base.Column}: lists that need not
 *       stay in memory.
 *   <li>{@link org.crosscut.base.Aside}: work beside a rank's own thread.
 *   <li>{@code Method}, {@code Weighting}, {@code Progress}, {@code Refusal} and {@code Aborted}:
 *       what a computation is asked, how far it is, and how it fails. {@code Hashing} draws its
 *       random numbers.
 * </ul>
 */
package org.crosscut.graph;

/**
 * Partitioned graphs and the bulk-synchronous layer that banks and hub share.
 *
 * <p>Every algorithm is written once, as the program of one rank of a {@link
 * org.crosscut.graph.Team}. A team of one copies nothing.
 *
 * <ul>
 *   <li>{@link org.crosscut.graph.Parallel}: loops over one machine's cores, with results that do
 *       not depend on their number. {@link org.crosscut.graph.Indices} has the commonest.
 *   <li>{@link org.crosscut.graph.Background}: threads that give way to clients.
 *   <li>{@link org.crosscut.graph.Team} and {@link org.crosscut.graph.Collectives}: supersteps
 *       between machines.
 *   <li>{@link org.crosscut.graph.Partition}, {@link org.crosscut.graph.Graph} and {@link
 *       org.crosscut.graph.Remote}: who owns a vertex, its edges, and values owned elsewhere.
 *   <li>{@link org.crosscut.graph.HashOrder} and {@link org.crosscut.graph.Counts}: sorting in
 *       linear time.
 *   <li>{@link org.crosscut.graph.Aside}: work beside a rank's own thread.
 * </ul>
 */
package org.crosscut.graph;

/**
 * Bulk-synchronous computing, which banks and hub share. Every algorithm is written once, as the
 * program of one rank of a {@link org.crosscut.bsp.Team}. A team of one copies nothing.
 *
 * <p>{@link org.crosscut.bsp.Collectives} are the usual supersteps. A {@link
 * org.crosscut.bsp.Partition} says which rank owns an index, and {@link org.crosscut.bsp.Remote}
 * reaches values owned elsewhere. {@link org.crosscut.bsp.LocalTeams} are threads in one process.
 *
 * <p>{@link org.crosscut.bsp.Kept} holds a stage's result from one attempt to the next, and a
 * {@link org.crosscut.bsp.LastingTeam} lets it outlive its team. {@link org.crosscut.bsp.Relay}
 * moves coded messages between rank 0 and the other ranks.
 */
package org.crosscut.bsp;

/**
 * Bulk-synchronous computation: one program, run by every rank of a team.
 *
 * <ul>
 *   <li>A {@link org.crosscut.bsp.Team} exchanges messages, and {@link
 *       org.crosscut.bsp.Collectives} builds reductions, gathers and broadcasts on it.
 *   <li>{@link org.crosscut.bsp.SteppedTeam} makes a team of any {@link org.crosscut.bsp.Wires},
 *       such as the threads of {@link org.crosscut.bsp.LocalTeams}. It numbers the steps, counts
 *       their {@link org.crosscut.bsp.Effort}, and sends short messages through a {@code Grid}.
 *   <li>A {@link org.crosscut.bsp.Partition} deals numbers to ranks, and {@link
 *       org.crosscut.bsp.Remote} fetches values from their {@link org.crosscut.bsp.Owners}.
 *   <li>{@link org.crosscut.bsp.Kept} holds a stage's result from one attempt to the next, and
 *       {@link org.crosscut.bsp.LastingTeam} lets it outlive its team.
 * </ul>
 */
package org.crosscut.bsp;

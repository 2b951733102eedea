/**
 * What the stages of a round share, at a bank and at the hub.
 *
 * <ul>
 *   <li>{@link org.crosscut.bsp.Kept} holds a stage's result from one attempt to the next, and
 *       {@link org.crosscut.bsp.LastingTeam} lets it outlive its team.
 *   <li>{@link org.crosscut.bsp.Relay} moves coded messages between rank 0, which has the courier,
 *       and the workers, which read and write them.
 *   <li>{@code Tables} reads and moves numbers that are spread over ranks.
 * </ul>
 */
package org.crosscut.bsp;

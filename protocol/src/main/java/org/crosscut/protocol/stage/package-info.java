/**
 * What the stages of a round share, at a bank and at the hub.
 *
 * <ul>
 *   <li>{@link org.crosscut.protocol.stage.Kept} holds a stage's result from one attempt to the
 *       next, and {@link org.crosscut.graph.LastingTeam} lets it outlive its team.
 *   <li>{@link org.crosscut.protocol.stage.Relay} moves coded messages between rank 0, which has
 *       the courier, and the workers, which read and write them.
 *   <li>{@link org.crosscut.protocol.stage.Tables} reads and moves numbers that are spread over
 *       ranks.
 * </ul>
 */
package org.crosscut.protocol.stage;

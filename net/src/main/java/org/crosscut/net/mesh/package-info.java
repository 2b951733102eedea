/**
 * The {@link org.crosscut.bsp.Wires} between the nodes of one site, on which any rank can be run
 * again elsewhere while the others wait.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.mesh.Mesh} is a node's entry point, and routes what arrives.
 *   <li>A {@link org.crosscut.net.mesh.Seat} is a rank at a node, and {@link
 *       org.crosscut.net.mesh.MeshWires} its end of the team.
 *   <li>What it sends goes into its {@code SentLog}, which a {@code Feeder} for each other seat
 *       reads out. What it receives waits in its {@code Mailbox}.
 *   <li>{@link org.crosscut.net.mesh.Headway} is what a supervisor needs to know of it.
 * </ul>
 */
package org.crosscut.net.mesh;

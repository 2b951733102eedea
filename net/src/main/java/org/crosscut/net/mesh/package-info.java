/**
 * A {@link org.crosscut.bsp.Team} whose ranks are the nodes of one site.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.mesh.Mesh} is a node's entry point, and routes what arrives.
 *   <li>{@link org.crosscut.net.mesh.MeshTeam} sends, and {@code Mailbox} receives.
 * </ul>
 */
package org.crosscut.net.mesh;

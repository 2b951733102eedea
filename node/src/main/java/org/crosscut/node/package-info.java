/**
 * A node's process. It enters through {@link org.crosscut.node.ProcessMain}, with the JVM options
 * in {@code node.options}, and begins its {@link org.crosscut.node.Preparation} for rounds. Its
 * {@link org.crosscut.node.RoomLoader} makes all code ask before it allocates.
 */
package org.crosscut.node;

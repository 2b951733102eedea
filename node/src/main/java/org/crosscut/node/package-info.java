/**
 * A node's process. It enters through {@link org.crosscut.node.ProcessMain}, with the JVM options
 * in {@code node.options}, and begins its {@link org.crosscut.node.Preparation} for rounds. Its
 * engine enters through {@link org.crosscut.node.EngineMain}, by a command that {@link
 * org.crosscut.node.JvmOptions} makes from {@code engine.options}.
 */
package org.crosscut.node;

/**
 * The table of hard graphs: each goes through a real local cluster, and is then verified.
 *
 * <ul>
 *   <li>{@link org.crosscut.lab.table.TableRun}: runs one graph.
 *   <li>{@link org.crosscut.lab.table.Row}: its result, against the promises and the targets.
 * </ul>
 */
package org.crosscut.lab.table;

/**
 * Files that outlast a power cut and travel between nodes.
 *
 * <ul>
 *   <li>{@link org.crosscut.base.files.Disk}: durable writes, and folder chores.
 *   <li>{@link org.crosscut.base.files.ContentName}: a file's name by its SHA-256.
 *   <li>{@link org.crosscut.base.files.Spill}: working files, for what a heap has no room for.
 * </ul>
 */
package org.crosscut.base.files;

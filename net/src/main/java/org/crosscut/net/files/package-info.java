/**
 * Files that outlast a power cut and travel between nodes.
 *
 * <ul>
 *   <li>{@link org.crosscut.net.files.Disk}: durable writes, and folder chores.
 *   <li>{@link org.crosscut.net.files.ContentName}: a file's name by its SHA-256.
 *   <li>{@link org.crosscut.net.files.FileCopy}: verified, resumable copies by that name.
 *   <li>{@link org.crosscut.net.files.Spill}: working files, for what a heap has no room for.
 * </ul>
 */
package org.crosscut.net.files;

/**
 * Files that outlast a power cut. {@link org.crosscut.base.files.Disk} has durable writes and
 * folder chores, and {@link org.crosscut.base.files.ContentName} names a file by its SHA-256.
 *
 * <p>A {@link org.crosscut.base.files.Spill} is a temporary file instead, and a {@code MemorySpill}
 * is one that stays in {@code SpareMemory} as far as it can.
 */
package org.crosscut.base.files;

/**
 * Files that outlast a power cut. {@link org.crosscut.base.files.Disk} has durable writes and
 * folder chores, {@link org.crosscut.base.files.ContentName} names a file by its SHA-256, and
 * {@link org.crosscut.base.files.Spill} keeps working files for what a heap has no room for.
 */
package org.crosscut.base.files;

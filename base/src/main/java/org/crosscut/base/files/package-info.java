/**
 * Files that outlast a power cut. {@link org.crosscut.base.files.Disk} has durable writes and
 * folder chores, and {@link org.crosscut.base.files.ContentName} names a file by its SHA-256.
 */
package org.crosscut.base.files;

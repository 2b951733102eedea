/**
 * Results too large for the log. {@link org.crosscut.net.store.FileStore} keeps them on a majority
 * of a site's voters, and the log holds only their names. {@link org.crosscut.net.store.FileCopy}
 * makes verified, resumable copies by those names.
 */
package org.crosscut.net.store;

package org.crosscut.net.raft;

/**
 * Goes with every call that elects or replicates, so that only voters with the same log and the
 * same {@link Machine#premise} elect or follow each other.
 *
 * @param generation the id of the last in the log's {@link Lineage}
 */
record Stamp(String generation, String premise) {}

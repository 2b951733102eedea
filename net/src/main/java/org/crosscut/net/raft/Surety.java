package org.crosscut.net.raft;

/**
 * Bounds all that a voter had promised anyone when it entered a {@link Bonds bond}.
 *
 * @param term the highest that it had known
 * @param last the end of its log, or its floor if that is later
 */
record Surety(long term, Position last) {}

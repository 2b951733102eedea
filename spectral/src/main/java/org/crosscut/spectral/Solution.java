package org.crosscut.spectral;

/**
 * One rank's part of a clustering.
 *
 * @param label by slot: a cluster from 0 to k - 1, or k plus an island's number
 * @param islands the number of islands in the whole graph
 */
@SuppressWarnings("ArrayRecordComponent")
public record Solution(int[] label, int islands) {}

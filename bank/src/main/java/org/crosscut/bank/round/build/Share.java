package org.crosscut.bank.round.build;

import org.crosscut.graph.pairs.Pairs;

/**
 * The pairs that a bank owns at its cut.
 *
 * @param blockStarts each block's first own vertex, and then their number
 * @param ghostBank by ghost, counted from the first, its bank's place as an unsigned byte
 */
@SuppressWarnings("ArrayRecordComponent")
public record Share(Pairs pairs, int[] blockStarts, byte[] ghostBank) {}

package org.crosscut.bank.round.build;

import org.crosscut.graph.pairs.Pairs;

/**
 * The pairs that a bank owns at its cut. All but the pairs and the residue is the same at each
 * range.
 *
 * @param pieceStarts each piece's first vertex, and then the number of own vertices. A piece is a
 *     block's part of one tile.
 * @param ghostBank by ghost, counted from the first, its bank's place as an unsigned byte
 * @param vertexOfId by ledger id, or -1. An account with no pair may have one.
 * @param live by vertex, a {@linkplain Bits bit} that says whether it has a pair
 * @param residue this range's part; the parts add up
 */
@SuppressWarnings("ArrayRecordComponent")
public record Share(
    Pairs pairs,
    int[] pieceStarts,
    byte[] ghostBank,
    int[] vertexOfId,
    long[] live,
    Residue residue)
    implements AutoCloseable {
  @Override
  public void close() {
    pairs.close();
  }
}

package org.crosscut.bank.round.names;

import org.crosscut.bank.round.build.Bits;

/**
 * How a share numbers its vertices. That order is private, and may last for many rounds.
 *
 * @param vertexOfId by the ledger's id; -1 for an account that has none
 * @param live a bit for each vertex that has a pair
 * @param pieceStarts rising from 0, and then the number of own vertices. No piece is in two tiles.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Numbers(int[] vertexOfId, long[] live, int[] pieceStarts, int vertices) {
  int own() {
    return pieceStarts[pieceStarts.length - 1];
  }

  /** -1 for an account with no pair, and for an id beyond the ledger's. */
  int liveVertexOf(int id) {
    return id < vertexOfId.length ? ifLive(vertexOfId[id]) : -1;
  }

  /** The same, or else -1. */
  int ifLive(int vertex) {
    return vertex >= 0 && Bits.has(live, vertex) ? vertex : -1;
  }
}

package org.crosscut.bank.round.names;

import org.crosscut.bank.round.build.Bits;
import org.crosscut.base.Parallel;

/**
 * How a share numbers its vertices. That order is private, and may last for many rounds.
 *
 * @param vertexOfId by the ledger's id; -1 for an account that has none
 * @param live a bit for each vertex that has a pair
 * @param pieceStarts rising from 0, and then the number of own vertices. No piece is in two tiles.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Numbers(int[] vertexOfId, long[] live, int[] pieceStarts, int vertices) {
  /** In words of 64 ids. */
  private static final int WORDS_A_GRAIN = 1 << 12;

  /** A bit for each id that has a pair. */
  long[] liveIds() {
    int ids = vertexOfId.length;
    long[] live = new long[Math.ceilDiv(ids, Long.SIZE)];
    Parallel.forRange(
        live.length,
        WORDS_A_GRAIN,
        (from, to) -> {
          for (int id = from * Long.SIZE, end = (int) Math.min(ids, (long) to * Long.SIZE);
              id < end;
              id++) {
            live[id >>> 6] |= (long) (~liveVertexOf(id) >>> 31) << id;
          }
        });
    return live;
  }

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

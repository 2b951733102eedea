package org.crosscut.bank.round.build;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.graph.EdgeList;

/**
 * The pairs that one rank read from the ledger, between the share's vertices.
 *
 * @param payer by row; a row with no pairs may have -1
 * @param start row r is the pairs from {@code start[r]} to {@code start[r + 1]}
 */
record Payments(int[] payer, int[] start, int[] payee, float[] weight) {
  private static final int GRAIN = 1 << 13;

  /** The pairs as a list, which shares two of its arrays with this. */
  EdgeList edges() {
    int[] from = new int[payee.length];
    Parallel.forRange(
        payer.length,
        GRAIN,
        (first, end) -> {
          for (int row = first; row < end; row++) {
            Arrays.fill(from, start[row], start[row + 1], payer[row]);
          }
        });
    return new EdgeList(from, payee, weight, payee.length);
  }
}

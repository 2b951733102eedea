package org.crosscut.bank.round;

import java.util.List;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Roster;

/**
 * Joins the share's private numbering to the one agreed with the peers. Only rank 0 holds it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. Every vertex of the share has one. So has an account that is only paid by other
 * banks, although the share lacks it.
 *
 * @param roster the pages of the {@link Roster}
 * @param ghostStarts each bank's first seat for ghosts, then the number of seats
 * @param paidRows by peer, the rows of its ghosts in the order of its list
 */
record Seating(
    List<byte[]> roster,
    int[] blockStarts,
    int[] ghostStarts,
    int[] seatOfVertex,
    int[][] paidRows) {
  /** {@code rows} are the roster's. */
  static Seating of(Roster roster, int[] rows, int[] ghostStarts, int[] seatOfVertex) {
    return new Seating(
        roster.encode(rows),
        roster.blockStarts(),
        ghostStarts,
        seatOfVertex,
        roster.paidRows(rows));
  }

  int rows() {
    return ghostStarts[0];
  }

  int seats() {
    return ghostStarts[ghostStarts.length - 1];
  }

  /** By vertex, the values that are given by seat. */
  int[] toVertices(int[] bySeat) {
    return Tables.select(bySeat, seatOfVertex);
  }

  /** Overwrites the seats of the share's vertices, and leaves the others. */
  void toSeatsInPlace(int[] byVertex, int[] bySeat) {
    for (int v = 0; v < seatOfVertex.length; v++) {
      bySeat[seatOfVertex[v]] = byVertex[v];
    }
  }
}

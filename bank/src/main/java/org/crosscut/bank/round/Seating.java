package org.crosscut.bank.round;

import java.util.Arrays;
import org.crosscut.bank.align.Alignment;
import org.crosscut.ledger.Accounts;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Roster;

/**
 * Joins the share's private numbering to the one agreed with the peers. Only rank 0 holds it.
 *
 * <p>A <em>seat</em> is a row of the bank's roster or, from the number of rows on, a place in its
 * lists of ghosts. Every vertex of the share has one. So has an account that is only paid by other
 * banks, although the share lacks it.
 *
 * @param ghostStarts each bank's first seat for ghosts, then the number of seats
 * @param paidRows by peer, the rows of its ghosts in the order of its list
 */
record Seating(
    Alignment alignment,
    Roster roster,
    int[] blockStarts,
    int[] ghostStarts,
    int[] seatOfVertex,
    int[] pseudonymOfRow,
    int[][] paidRows) {

  static Seating of(Numbering numbering, Alignment alignment, int dictionarySize) {
    int[] vertexOfAccount = numbering.vertexOfAccount(dictionarySize);
    int[] own = alignment.own();
    int[] vertexOfPseudonym = new int[own.length];
    Arrays.parallelSetAll(vertexOfPseudonym, p -> own[p] < 0 ? -1 : vertexOfAccount[own[p]]);
    Roster roster = roster(numbering.blockStarts(), vertexOfPseudonym, alignment.paidBy());
    int[] rows = roster.rows();
    int[] pseudonymOfRow = new int[rows.length];
    int[] seatOfVertex = new int[numbering.account().length];
    Arrays.fill(seatOfVertex, -1);
    for (int pseudonym = 0; pseudonym < rows.length; pseudonym++) {
      pseudonymOfRow[rows[pseudonym]] = pseudonym;
      if (vertexOfPseudonym[pseudonym] >= 0) {
        seatOfVertex[vertexOfPseudonym[pseudonym]] = rows[pseudonym];
      }
    }
    int[] ghostStarts = new int[alignment.ghosts().length + 1];
    int seat = rows.length;
    for (int peer = 0; peer < alignment.ghosts().length; peer++) {
      ghostStarts[peer] = seat;
      for (int id : alignment.ghosts()[peer]) {
        seatOfVertex[vertexOfAccount[id]] = seat++;
      }
    }
    ghostStarts[alignment.ghosts().length] = seat;
    if (Arrays.stream(seatOfVertex).anyMatch(found -> found < 0)) {
      throw new IllegalStateException("the alignment lacks a vertex of the share");
    }
    return new Seating(
        alignment,
        roster,
        roster.blockStarts(),
        ghostStarts,
        seatOfVertex,
        pseudonymOfRow,
        roster.paidRows(rows));
  }

  private static Roster roster(int[] blockStarts, int[] vertexOfPseudonym, int[][] paidBy) {
    int blocks = blockStarts.length - 1;
    int[] blockOfVertex = new int[blockStarts[blocks]];
    for (int block = 0; block < blocks; block++) {
      Arrays.fill(blockOfVertex, blockStarts[block], blockStarts[block + 1], block);
    }
    int[] block = new int[vertexOfPseudonym.length];
    Arrays.parallelSetAll(
        block, p -> vertexOfPseudonym[p] < 0 ? 0 : blockOfVertex[vertexOfPseudonym[p]]);
    return new Roster(blocks, block, paidBy);
  }

  int rows() {
    return ghostStarts[0];
  }

  int seats() {
    return ghostStarts[ghostStarts.length - 1];
  }

  byte[] name(Accounts accounts, int row) {
    return alignment.name(accounts, pseudonymOfRow[row]);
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

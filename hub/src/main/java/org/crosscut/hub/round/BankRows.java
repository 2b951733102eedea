package org.crosscut.hub.round;

import java.util.Arrays;
import java.util.List;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.Roster;

/**
 * What a keeper retains of one bank's roster.
 *
 * @param paidRows by peer, the rows of its ghosts in the order of its list
 */
record BankRows(int bank, int[] blockStarts, int[][] paidRows) {

  static BankRows read(Layout layout, int bank, byte[] part) {
    Roster roster = layout.upload(bank).roster(part);
    return new BankRows(bank, roster.blockStarts(), roster.paidRows(roster.rows()));
  }

  /** The vertex of each ticket of these banks, which must be consecutive. */
  static int[] vertexOfTicket(Layout layout, List<BankRows> banks) {
    int[] vertices =
        Tables.join(banks.stream().flatMap(rows -> Arrays.stream(rows.paidRows)).toList());
    int ticket = 0;
    for (BankRows rows : banks) {
      int first = layout.firstVertex(rows.bank);
      int tickets = layout.firstTicket(rows.bank + 1, 0) - layout.firstTicket(rows.bank, 0);
      for (int end = ticket + tickets; ticket < end; ticket++) {
        vertices[ticket] += first;
      }
    }
    return vertices;
  }
}

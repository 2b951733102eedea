package org.crosscut.hub.round;

import java.util.Arrays;
import org.crosscut.bsp.Partition;
import org.crosscut.hub.round.Tiling.Strip;
import org.crosscut.protocol.wire.EdgePage;

/**
 * The uploaded edges that stand at the rows of one strip. A row has its edges to later rows of its
 * bank, and then those to ghosts.
 *
 * @param bankRows a target from this one on is a ghost
 * @param payees for each edge to a ghost, in order: its ticket, until the caller looks that up
 */
@SuppressWarnings("ArrayRecordComponent")
record StripEdges(Strip strip, EdgePage page, int bankRows, int[] payees) {
  /** Takes an edge between two global ids, with its weight as a step. */
  @FunctionalInterface
  interface Visitor {
    void edge(int from, int to, int step);
  }

  static StripEdges of(Layout layout, Strip strip, EdgePage page) {
    int[] ghostStarts = layout.header(strip.bank()).ghostStarts();
    int[] target = page.target();
    int from = page.start()[strip.firstRow() - page.firstRow()];
    int to = page.start()[strip.firstRow() - page.firstRow() + strip.rows()];
    int ghosts = 0;
    for (int e = from; e < to; e++) {
      ghosts += (ghostStarts[0] - 1 - target[e]) >>> 31;
    }
    int[] tickets = new int[ghosts];
    // Every target is written and only a ghost is kept, as a branch would be a guess.
    for (int e = from, next = 0; next < ghosts; e++) {
      tickets[next] = target[e];
      next += (ghostStarts[0] - 1 - target[e]) >>> 31;
    }
    Partition lists =
        new Partition(Arrays.stream(ghostStarts).map(s -> s - ghostStarts[0]).toArray());
    for (int i = 0; i < ghosts; i++) {
      int payee = lists.owner(tickets[i] - ghostStarts[0]);
      tickets[i] += layout.firstTicket(payee, strip.bank()) - ghostStarts[payee];
    }
    return new StripEdges(strip, page, ghostStarts[0], tickets);
  }

  /** Where the edges of the strip's i-th row begin in its page. */
  int start(int i) {
    return page.start()[strip.firstRow() - page.firstRow() + i];
  }

  void forEach(Visitor visitor) {
    int bankVertex = strip.firstVertex() - strip.firstRow();
    for (int i = 0, ghost = 0; i < strip.rows(); i++) {
      for (int e = start(i); e < start(i + 1); e++) {
        int far = page.target()[e];
        int to = far >= bankRows ? payees[ghost++] : bankVertex + far;
        visitor.edge(strip.firstVertex() + i, to, page.step()[e]);
      }
    }
  }
}

package org.crosscut.hub.round;

import org.crosscut.graph.EdgeList;
import org.crosscut.graph.codec.WeightCode;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Upload;

/**
 * The edges of one page, in the merged graph's ids.
 *
 * @param boundary from the payer to the payee's ticket, until the caller looks that up
 */
record PageEdges(EdgeList inner, EdgeList boundary) {

  static PageEdges read(Layout layout, int bank, int number, byte[] part) {
    Upload upload = layout.upload(bank);
    EdgePage page = upload.page(number, part);
    int[] ghostStarts = upload.header().ghostStarts();
    int[] start = page.start();
    int[] target = page.target();
    int crossing = 0;
    for (int far : target) {
      crossing += far >= ghostStarts[0] ? 1 : 0;
    }
    PageEdges edges = new PageEdges(new EdgeList(target.length - crossing), new EdgeList(crossing));
    int first = layout.firstVertex(bank);
    for (int i = 0; i < page.rows(); i++) {
      int vertex = first + page.firstRow() + i;
      for (int e = start[i], payee = 0; e < start[i + 1]; e++) {
        float weight = WeightCode.weight(page.step()[e]);
        if (target[e] < ghostStarts[0]) {
          edges.inner.add(vertex, first + target[e], weight);
        } else {
          while (ghostStarts[payee + 1] <= target[e]) {
            payee++;
          }
          int ticket = layout.firstTicket(payee, bank) + target[e] - ghostStarts[payee];
          edges.boundary.add(vertex, ticket, weight);
        }
      }
    }
    return edges;
  }
}

package org.crosscut.hub.round;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Column;
import org.crosscut.graph.Slabs;
import org.crosscut.hub.round.Listed.Edges;

/**
 * A near part that has come while the far edges were still awaited. It is a third larger than it
 * came, and read ten times as fast.
 *
 * @param rowGaps from each edge's row to the next one's
 */
record Decoded(Column rowGaps, Column targets, Column codes) {
  static Decoded of(Edges edges, Slabs slabs) {
    int[] row = edges.row;
    int[] gap = edges.spare();
    Hoist.arrays(row, gap);
    for (int e = 0, size = edges.size, last = 0; e < size; last = row[e++]) {
      gap[e] = row[e] - last;
    }
    return new Decoded(
        slabs.keep(edges.coder.write(gap, 0, edges.size)),
        slabs.keep(edges.coder.write(edges.target, 0, edges.size)),
        slabs.keep(edges.coder.write(edges.code, 0, edges.size)));
  }

  void read(Edges into) {
    into.read(rowGaps, targets, codes);
    int[] row = into.row;
    Hoist.arrays(row, row);
    for (int e = 0, size = into.size, sum = 0; e < size; e++) {
      sum += row[e];
      row[e] = sum;
    }
  }
}

package org.crosscut.spectral.refine;

import java.util.Arrays;
import org.crosscut.base.Pool;
import org.crosscut.bsp.Team;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Neighbours;

/** A graph's owned rows, in parts of one length. */
record GraphRows(Graph graph, Pool<Neighbours> readers) implements RowSource {
  private static final int ROWS_A_PART = 1 << 14;

  @Override
  public Team team() {
    return graph.team();
  }

  @Override
  public int parts() {
    return Math.ceilDiv(graph.owned(), ROWS_A_PART);
  }

  @Override
  public void read(int part, long[] wanted, Sink sink) {
    int from = part * ROWS_A_PART;
    int to = from + Math.min(ROWS_A_PART, graph.owned() - from);
    readers.use(rows ->
        rows.visit(
            wanted,
            from,
            to,
            () ->
                sink.rows(
                    rows.vertices(), rows.count(), rows.start(), rows.target(), rows.weight())));
  }

  @Override
  public void share(int[] label, int[] moved) {
    graph.refreshChanged(label, mark -> Arrays.stream(moved).forEach(mark));
  }

  @Override
  public int first() {
    return graph.first();
  }
}

package org.crosscut.lab.central;

import java.math.BigDecimal;
import java.util.List;
import org.crosscut.client.input.TransferInput;
import org.crosscut.graph.Graph;

/**
 * The graph of all an input's transfers, weighted by amount.
 *
 * @param owned for each bank, what it owns of them
 */
public record WholeGraph(Graph graph, Vertices vertices, List<Owned> owned) {
  /** A count of rows, and their exact sum. */
  public record Owned(long transfers, BigDecimal amount) {}

  public static WholeGraph read(TransferInput input) {
    return new GraphReader(input).read();
  }
}

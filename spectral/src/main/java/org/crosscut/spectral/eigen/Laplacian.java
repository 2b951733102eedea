package org.crosscut.spectral.eigen;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.dense.DoubleKernel;
import org.crosscut.spectral.dense.DoubleKernel.Recurrence;
import org.crosscut.spectral.dense.Matrix;

/**
 * The normalized Laplacian M = I - D^-1/2 A D^-1/2, whose eigenvalues lie in [0, 2]. It acts on
 * panels: a few columns with a row for each slot, narrow enough to stay in cache.
 */
final class Laplacian {

  private static final int PANEL_COLUMNS = Matrix.FAST_WIDTH;
  private static final int ROWS_PER_TASK = 1024;

  private final Graph graph;

  /** The entries off the diagonal, in the order of the graph's edges. */
  private final double[] entries;

  /** {@code addedDegree} is added to every entry of D. */
  Laplacian(Graph graph, double addedDegree) {
    this.graph = graph;
    double[] degrees = graph.degrees();
    graph.refresh(degrees);
    Arrays.setAll(degrees, slot -> degrees[slot] + addedDegree);
    entries = new double[graph.entries()];
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      if (!(degrees[vertex] > 0)) {
        throw new IllegalArgumentException("vertex " + graph.globalId(vertex) + " has no edge");
      }
      for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
        double scale = Math.sqrt(degrees[vertex] * degrees[graph.target()[edge]]);
        entries[edge] = -graph.weight()[edge] / scale;
      }
    }
  }

  /** Computes a panel from the panel it is given, which it may overwrite, and a panel of zeros. */
  interface PanelFunction {
    Matrix apply(Matrix panel, Matrix zeros);
  }

  /** Applies {@code function} to {@code block}, panel by panel, into {@code result}. */
  void byPanels(Matrix block, Matrix result, PanelFunction function) {
    for (int first = 0; first < block.columns(); first += PANEL_COLUMNS) {
      int count = Math.min(PANEL_COLUMNS, block.columns() - first);
      Matrix panel = new Matrix(graph.slots(), PANEL_COLUMNS);
      block.copyColumns(first, panel, 0, count);
      Matrix zeros = new Matrix(graph.slots(), PANEL_COLUMNS);
      function.apply(panel, zeros).copyColumns(0, result, first, count);
    }
  }

  /** M times a block that has a row for each owned vertex. Collective. */
  Matrix times(Matrix block) {
    Matrix image = new Matrix(block.rows(), block.columns());
    byPanels(
        block,
        image,
        (panel, zeros) -> {
          recur(1, 0, panel, zeros);
          return zeros;
        });
    return image;
  }

  /** Sets {@code other} to scale (M - shift) {@code panel} - {@code other}. Collective. */
  void recur(double scale, double shift, Matrix panel, Matrix other) {
    graph.refresh(panel.data(), PANEL_COLUMNS);
    Recurrence step =
        new Recurrence(
            graph.start(), graph.target(), entries, 1 - shift, scale, panel.data(), other.data());
    Parallel.forRange(
        graph.owned(),
        ROWS_PER_TASK,
        (from, to) -> {
          for (int vertex = from; vertex < to; vertex++) {
            DoubleKernel.advance(step, vertex);
          }
        });
  }
}

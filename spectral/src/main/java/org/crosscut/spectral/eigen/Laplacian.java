package org.crosscut.spectral.eigen;

import java.util.Arrays;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.spectral.dense.Matrix;

/**
 * The normalized Laplacian M = I - D^-1/2 A D^-1/2, whose eigenvalues lie in [0, 2]. It acts on
 * panels: a few columns with a row for each slot, narrow enough to stay in cache.
 */
final class Laplacian {
  private static final int PANEL_COLUMNS = 16;
  private static final int ROWS_PER_TASK = 1024;

  private final Graph graph;
  private final double[] inverseRootDegree;

  Laplacian(Graph graph) {
    this.graph = graph;
    double[] degrees = graph.degrees();
    inverseRootDegree = new double[graph.slots()];
    for (int vertex = 0; vertex < graph.owned(); vertex++) {
      if (!(degrees[vertex] > 0)) {
        throw new IllegalArgumentException("vertex " + graph.globalId(vertex) + " has no edge");
      }
      inverseRootDegree[vertex] = 1 / Math.sqrt(degrees[vertex]);
    }
    graph.refresh(inverseRootDegree);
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
    refresh(panel);
    Parallel.forRange(
        graph.owned(),
        ROWS_PER_TASK,
        (from, to) -> {
          double[] sum = new double[PANEL_COLUMNS];
          double[] in = panel.data();
          double[] out = other.data();
          for (int vertex = from; vertex < to; vertex++) {
            sumNeighbours(vertex, in, sum);
            for (int column = 0; column < PANEL_COLUMNS; column++) {
              int at = vertex * PANEL_COLUMNS + column;
              double image = (1 - shift) * in[at] - inverseRootDegree[vertex] * sum[column];
              out[at] = scale * image - out[at];
            }
          }
        });
  }

  private void refresh(Matrix panel) {
    double[] values = new double[graph.team().size() == 1 ? 0 : graph.slots()];
    for (int column = 0; column < PANEL_COLUMNS && graph.team().size() > 1; column++) {
      for (int slot = 0; slot < graph.owned(); slot++) {
        values[slot] = panel.get(slot, column);
      }
      graph.refresh(values);
      for (int slot = graph.owned(); slot < graph.slots(); slot++) {
        panel.set(slot, column, values[slot]);
      }
    }
  }

  private void sumNeighbours(int vertex, double[] panel, double[] sum) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    Arrays.fill(sum, 0);
    for (int edge = graph.start()[vertex]; edge < graph.start()[vertex + 1]; edge++) {
      double factor = weight[edge] * inverseRootDegree[target[edge]];
      int row = target[edge] * PANEL_COLUMNS;
      for (int column = 0; column < PANEL_COLUMNS; column++) {
        sum[column] += factor * panel[row + column];
      }
    }
  }
}

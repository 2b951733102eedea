package org.crosscut.spectral.kernel;

import org.crosscut.graph.Graph;

/** Plain loops that say what each operation means. */
final class ScalarKernel implements Kernel {
  @Override
  public void stepRowInPlace(Graph graph, int v, float scale, Step step, float[] x, float[] y) {
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int column = 0; column < WIDTH; column++) {
      float sum = 0;
      for (int e = graph.start()[v]; e < graph.start()[v + 1]; e++) {
        sum += weight[e] * x[target[e] * WIDTH + column];
      }
      int at = v * WIDTH + column;
      y[at] = step.neighbours() * scale * sum + step.current() * x[at] + step.previous() * y[at];
    }
  }

  @Override
  public float squareDistance(float[] a, int aRow, float[] b, int bRow) {
    float sum = 0;
    for (int column = 0; column < WIDTH; column++) {
      float difference = a[aRow * WIDTH + column] - b[bRow * WIDTH + column];
      sum += difference * difference;
    }
    return sum;
  }
}

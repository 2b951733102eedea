package org.crosscut.spectral.kernel;

import org.crosscut.graph.Graph;

/** Plain loops that say what each operation means. */
final class ScalarKernel implements Kernel {
  @Override
  public void stepRowsInPlace(
      Graph graph, float[] rowScale, Step step, float[] x, float[] y, int width, int from, int to) {
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    for (int v = from; v < to; v++) {
      for (int column = 0; column < width; column++) {
        float sum = 0;
        for (int e = start[v]; e < start[v + 1]; e++) {
          sum += weight[e] * x[target[e] * width + column];
        }
        int at = v * width + column;
        y[at] =
            step.neighbours() * rowScale[v] * sum
                + step.current() * x[at]
                + step.previous() * y[at];
      }
    }
  }

  @Override
  public float squareDistance(float[] a, int aOffset, float[] b, int bOffset, int length) {
    float sum = 0;
    for (int i = 0; i < length; i++) {
      float difference = a[aOffset + i] - b[bOffset + i];
      sum += difference * difference;
    }
    return sum;
  }
}

package org.crosscut.spectral.dense;

/** Plain loops: the oracle for the vector kernel. */
final class PlainKernel {
  private PlainKernel() {}

  static void add(
      DoubleKernel.Product product, int rowFrom, int rowTo, int depthFrom, int depthTo) {
    for (int row = rowFrom; row < rowTo; row++) {
      addRow(product, row, depthFrom, depthTo);
    }
  }

  static void advance(DoubleKernel.Recurrence step, int row) {
    for (int column = 0; column < Matrix.FAST_WIDTH; column++) {
      int at = row * Matrix.FAST_WIDTH + column;
      double sum = step.in()[at] * step.diagonal();
      for (int entry = step.start()[row]; entry < step.start()[row + 1]; entry++) {
        double value = step.in()[step.target()[entry] * Matrix.FAST_WIDTH + column];
        sum += value * step.entries()[entry];
      }
      step.out()[at] = sum * step.scale() - step.out()[at];
    }
  }

  private static void addRow(DoubleKernel.Product product, int row, int depthFrom, int depthTo) {
    int width = product.width();
    for (int column = 0; column < width; column++) {
      double sum = product.c()[row * width + column];
      for (int depth = depthFrom; depth < depthTo; depth++) {
        double factor = product.a()[row * product.rowStride() + depth * product.depthStride()];
        sum += factor * product.b()[depth * width + column];
      }
      product.c()[row * width + column] = sum;
    }
  }
}

package org.crosscut.spectral.dense;

/**
 * The two inner loops of the eigensolver and k-means. Each result is one chain of fused
 * multiply-adds in a fixed order, so every implementation gives the same bits.
 */
public interface DoubleKernel {
  /** The Vector API kernel, or the scalar one in a JVM started without that module. */
  DoubleKernel FASTEST =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          ? new VectorDoubleKernel()
          : new ScalarDoubleKernel();

  /**
   * C += A B, where B and C are row-major with the same width. Entry (i, p) of A is {@code a[i *
   * rowStride + p * depthStride]}, so A may be a transpose.
   */
  record Product(double[] a, int rowStride, int depthStride, double[] b, double[] c, int width) {}

  /**
   * out = scale (S + diagonal) in - out. The sparse S is in compressed rows; the two panels are
   * row-major and {@link Matrix#FAST_WIDTH} wide.
   */
  record Recurrence(
      int[] start,
      int[] target,
      double[] entries,
      double diagonal,
      double scale,
      double[] in,
      double[] out) {}

  /** Adds to rows [rowFrom, rowTo) of C the terms at depths [depthFrom, depthTo). */
  void add(Product product, int rowFrom, int rowTo, int depthFrom, int depthTo);

  /** Computes one row of {@code out}. */
  void advance(Recurrence step, int row);
}

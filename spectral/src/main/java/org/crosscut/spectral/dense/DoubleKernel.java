package org.crosscut.spectral.dense;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The two inner loops of the eigensolver and k-means. Each result is one chain of products and sums
 * in a fixed order. They are never fused: a processor without that instruction would compute it in
 * {@code BigDecimal}, and using it only where it exists would give ranks unlike results.
 *
 * <p>It works on two vectors of columns at a time. Lanes never mix, so their number changes no
 * result.
 */
public final class DoubleKernel {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  private static final int TILE_ROWS = 4;

  /** A strip of B this deep and one tile wide stays in the first-level cache. */
  private static final int STRIP_DEPTH = 128;

  /**
   * C += A B, where B and C are row-major with the same width. Entry (i, p) of A is {@code a[i *
   * rowStride + p * depthStride]}, so A may be a transpose.
   */
  public record Product(
      double[] a, int rowStride, int depthStride, double[] b, double[] c, int width) {}

  /**
   * out = scale (S + diagonal) in - out. The sparse S is in compressed rows; the two panels are
   * row-major and {@link Matrix#FAST_WIDTH} wide.
   */
  public record Recurrence(
      int[] start,
      int[] target,
      double[] entries,
      double diagonal,
      double scale,
      double[] in,
      double[] out) {}

  private DoubleKernel() {}

  /** Adds to rows [rowFrom, rowTo) of C the terms at depths [depthFrom, depthTo). */
  public static void add(Product product, int rowFrom, int rowTo, int depthFrom, int depthTo) {
    int width = product.width();
    int tileWidth = 2 * SPECIES.length();
    int tiledColumns = width - width % tileWidth;
    int tiledRows = rowTo - (rowTo - rowFrom) % TILE_ROWS;
    for (int from = depthFrom; from < depthTo; from += STRIP_DEPTH) {
      int to = Math.min(depthTo, from + STRIP_DEPTH);
      for (int column = 0; column < tiledColumns; column += tileWidth) {
        for (int row = rowFrom; row < tiledRows; row += TILE_ROWS) {
          addTile(product, row, column, from, to);
        }
      }
      for (int row = rowFrom; row < rowTo; row++) {
        addRow(product, row, row < tiledRows ? tiledColumns : 0, from, to);
      }
    }
  }

  /** Computes one row of {@code out}. */
  public static void advance(Recurrence step, int row) {
    int lanes = SPECIES.length();
    double[] in = step.in();
    double[] out = step.out();
    for (int column = 0; column < Matrix.FAST_WIDTH; column += 2 * lanes) {
      int at = row * Matrix.FAST_WIDTH + column;
      DoubleVector left = DoubleVector.fromArray(SPECIES, in, at).mul(step.diagonal());
      DoubleVector right = DoubleVector.fromArray(SPECIES, in, at + lanes).mul(step.diagonal());
      for (int entry = step.start()[row], end = step.start()[row + 1]; entry < end; entry++) {
        DoubleVector factor = DoubleVector.broadcast(SPECIES, step.entries()[entry]);
        int from = step.target()[entry] * Matrix.FAST_WIDTH + column;
        left = DoubleVector.fromArray(SPECIES, in, from).mul(factor).add(left);
        right = DoubleVector.fromArray(SPECIES, in, from + lanes).mul(factor).add(right);
      }
      left.mul(step.scale()).sub(DoubleVector.fromArray(SPECIES, out, at)).intoArray(out, at);
      right
          .mul(step.scale())
          .sub(DoubleVector.fromArray(SPECIES, out, at + lanes))
          .intoArray(out, at + lanes);
    }
  }

  private static void addTile(Product product, int row, int column, int depthFrom, int depthTo) {
    double[] a = product.a();
    double[] b = product.b();
    double[] c = product.c();
    int width = product.width();
    int rowStride = product.rowStride();
    int lanes = SPECIES.length();
    int at = row * width + column;
    DoubleVector left0 = DoubleVector.fromArray(SPECIES, c, at);
    DoubleVector right0 = DoubleVector.fromArray(SPECIES, c, at + lanes);
    DoubleVector left1 = DoubleVector.fromArray(SPECIES, c, at + width);
    DoubleVector right1 = DoubleVector.fromArray(SPECIES, c, at + width + lanes);
    DoubleVector left2 = DoubleVector.fromArray(SPECIES, c, at + 2 * width);
    DoubleVector right2 = DoubleVector.fromArray(SPECIES, c, at + 2 * width + lanes);
    DoubleVector left3 = DoubleVector.fromArray(SPECIES, c, at + 3 * width);
    DoubleVector right3 = DoubleVector.fromArray(SPECIES, c, at + 3 * width + lanes);
    for (int depth = depthFrom; depth < depthTo; depth++) {
      DoubleVector left = DoubleVector.fromArray(SPECIES, b, depth * width + column);
      DoubleVector right = DoubleVector.fromArray(SPECIES, b, depth * width + column + lanes);
      int entry = row * rowStride + depth * product.depthStride();
      DoubleVector factor0 = DoubleVector.broadcast(SPECIES, a[entry]);
      DoubleVector factor1 = DoubleVector.broadcast(SPECIES, a[entry + rowStride]);
      DoubleVector factor2 = DoubleVector.broadcast(SPECIES, a[entry + 2 * rowStride]);
      DoubleVector factor3 = DoubleVector.broadcast(SPECIES, a[entry + 3 * rowStride]);
      left0 = factor0.mul(left).add(left0);
      right0 = factor0.mul(right).add(right0);
      left1 = factor1.mul(left).add(left1);
      right1 = factor1.mul(right).add(right1);
      left2 = factor2.mul(left).add(left2);
      right2 = factor2.mul(right).add(right2);
      left3 = factor3.mul(left).add(left3);
      right3 = factor3.mul(right).add(right3);
    }
    left0.intoArray(c, at);
    right0.intoArray(c, at + lanes);
    left1.intoArray(c, at + width);
    right1.intoArray(c, at + width + lanes);
    left2.intoArray(c, at + 2 * width);
    right2.intoArray(c, at + 2 * width + lanes);
    left3.intoArray(c, at + 3 * width);
    right3.intoArray(c, at + 3 * width + lanes);
  }

  /** One row of a product, from {@code columnFrom} on. */
  private static void addRow(Product product, int row, int columnFrom, int depthFrom, int depthTo) {
    int width = product.width();
    for (int column = columnFrom; column < width; column++) {
      double sum = product.c()[row * width + column];
      for (int depth = depthFrom; depth < depthTo; depth++) {
        double factor = product.a()[row * product.rowStride() + depth * product.depthStride()];
        sum += factor * product.b()[depth * width + column];
      }
      product.c()[row * width + column] = sum;
    }
  }
}

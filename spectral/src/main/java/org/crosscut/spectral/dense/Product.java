package org.crosscut.spectral.dense;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernel for C += A B, where B and C are row-major with the same width, and A has any strides,
 * so that it may be a transpose. Lanes never mix: each entry of C is one chain of fused
 * multiply-adds in order of depth, whatever the vector width.
 */
final class Product {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  private static final int TILE_ROWS = 4;

  /** A strip of B this deep and one tile wide stays in the first-level cache. */
  private static final int STRIP_DEPTH = 128;

  private final double[] a;
  private final int rowStride;
  private final int depthStride;
  private final double[] b;
  private final double[] c;
  private final int width;

  /** Entry (i, p) of A is {@code a[i * rowStride + p * depthStride]}. */
  Product(double[] a, int rowStride, int depthStride, double[] b, double[] c, int width) {
    this.a = a;
    this.rowStride = rowStride;
    this.depthStride = depthStride;
    this.b = b;
    this.c = c;
    this.width = width;
  }

  /** Adds to rows [rowFrom, rowTo) of C the terms at depths [depthFrom, depthTo). */
  void add(int rowFrom, int rowTo, int depthFrom, int depthTo) {
    int tileWidth = 2 * SPECIES.length();
    int tiledColumns = width - width % tileWidth;
    int tiledRows = rowTo - (rowTo - rowFrom) % TILE_ROWS;
    for (int from = depthFrom; from < depthTo; from += STRIP_DEPTH) {
      int to = Math.min(depthTo, from + STRIP_DEPTH);
      for (int column = 0; column < tiledColumns; column += tileWidth) {
        for (int row = rowFrom; row < tiledRows; row += TILE_ROWS) {
          addTile(row, column, from, to);
        }
      }
      for (int row = rowFrom; row < rowTo; row++) {
        addRowTail(row, row < tiledRows ? tiledColumns : 0, from, to);
      }
    }
  }

  private void addTile(int row, int column, int depthFrom, int depthTo) {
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
      int entry = row * rowStride + depth * depthStride;
      DoubleVector factor0 = DoubleVector.broadcast(SPECIES, a[entry]);
      DoubleVector factor1 = DoubleVector.broadcast(SPECIES, a[entry + rowStride]);
      DoubleVector factor2 = DoubleVector.broadcast(SPECIES, a[entry + 2 * rowStride]);
      DoubleVector factor3 = DoubleVector.broadcast(SPECIES, a[entry + 3 * rowStride]);
      left0 = factor0.fma(left, left0);
      right0 = factor0.fma(right, right0);
      left1 = factor1.fma(left, left1);
      right1 = factor1.fma(right, right1);
      left2 = factor2.fma(left, left2);
      right2 = factor2.fma(right, right2);
      left3 = factor3.fma(left, left3);
      right3 = factor3.fma(right, right3);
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

  private void addRowTail(int row, int columnFrom, int depthFrom, int depthTo) {
    for (int column = columnFrom; column < width; column++) {
      double sum = c[row * width + column];
      for (int depth = depthFrom; depth < depthTo; depth++) {
        sum = Math.fma(a[row * rowStride + depth * depthStride], b[depth * width + column], sum);
      }
      c[row * width + column] = sum;
    }
  }
}

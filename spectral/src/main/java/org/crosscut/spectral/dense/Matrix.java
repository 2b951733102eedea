package org.crosscut.spectral.dense;

import java.util.Arrays;
import org.crosscut.base.Parallel;
import org.crosscut.spectral.dense.DoubleKernel.Product;

/** A row-major matrix over one flat array, which callers may read and write. */
public record Matrix(int rows, int columns, double[] data) {
  /** Widths that are a multiple of this run wholly in the vector kernel, on any processor. */
  public static final int FAST_WIDTH = 16;

  private static final int ROWS_PER_TASK = 128;

  /** Bounds the partial sums that {@link #transposeTimes} holds at once, in entries. */
  private static final int PARTIAL_SUM_ENTRIES = 1 << 22;

  public Matrix {
    if ((long) rows * columns != data.length) {
      throw new IllegalArgumentException(
          "a " + rows + " x " + columns + " matrix cannot have " + data.length + " entries");
    }
  }

  /** A matrix of zeros. */
  public Matrix(int rows, int columns) {
    this(rows, columns, new double[Math.multiplyExact(rows, columns)]);
  }

  public double get(int row, int column) {
    return data[row * columns + column];
  }

  public void set(int row, int column, double value) {
    data[row * columns + column] = value;
  }

  public double[] row(int row) {
    return Arrays.copyOfRange(data, row * columns, (row + 1) * columns);
  }

  /** A copy of rows [from, to). */
  public Matrix rowRange(int from, int to) {
    return new Matrix(to - from, columns, Arrays.copyOfRange(data, from * columns, to * columns));
  }

  /** The inner product of one row with {@code vector}. */
  public double dot(int row, double[] vector) {
    double sum = 0;
    for (int column = 0; column < columns; column++) {
      sum += data[row * columns + column] * vector[column];
    }
    return sum;
  }

  public double squaredLength(int row) {
    double sum = 0;
    for (int at = row * columns; at < (row + 1) * columns; at++) {
      sum += data[at] * data[at];
    }
    return sum;
  }

  public Matrix transposed() {
    Matrix result = new Matrix(columns, rows);
    for (int row = 0; row < rows; row++) {
      for (int column = 0; column < columns; column++) {
        result.set(column, row, get(row, column));
      }
    }
    return result;
  }

  /** A copy of the first {@code count} columns. */
  public Matrix leftColumns(int count) {
    Matrix result = new Matrix(rows, count);
    copyColumns(0, result, 0, count);
    return result;
  }

  /** Copies {@code count} columns into {@code target}, for the rows that both matrices have. */
  public void copyColumns(int from, Matrix target, int targetFrom, int count) {
    Parallel.forRange(
        Math.min(rows, target.rows),
        4096,
        (first, last) -> {
          for (int row = first; row < last; row++) {
            System.arraycopy(
                data, row * columns + from, target.data, row * target.columns + targetFrom, count);
          }
        });
  }

  /** A copy with each row multiplied by its factor. */
  public Matrix scaledRows(double[] factor) {
    Matrix result = new Matrix(rows, columns);
    Parallel.forRange(
        rows,
        4096,
        (from, to) -> {
          for (int row = from; row < to; row++) {
            for (int at = row * columns; at < (row + 1) * columns; at++) {
              result.data[at] = data[at] * factor[row];
            }
          }
        });
    return result;
  }

  /** A copy with each row scaled to length 1. A row of zeros stays one. */
  public Matrix unitRows() {
    double[] factor = new double[rows];
    Arrays.setAll(factor, row -> 1 / Math.sqrt(Math.max(squaredLength(row), Double.MIN_NORMAL)));
    return scaledRows(factor);
  }

  public Matrix times(Matrix right) {
    requireEqual(columns, right.rows);
    Matrix result = new Matrix(rows, right.columns);
    Product product = new Product(data, columns, 1, right.data, result.data, right.columns);
    Parallel.forRange(
        rows, ROWS_PER_TASK, (from, to) -> DoubleKernel.add(product, from, to, 0, columns));
    return result;
  }

  /** The transpose of this matrix times {@code right}: inner products of their columns. */
  public Matrix transposeTimes(Matrix right) {
    requireEqual(rows, right.rows);
    int entries = columns * right.columns;
    int parts = Math.clamp(PARTIAL_SUM_ENTRIES / Math.max(1, entries), 1, 64);
    double[] sums =
        Parallel.sums(
            rows,
            Math.max(ROWS_PER_TASK, Math.ceilDiv(rows, parts)),
            entries,
            (from, to, into) -> {
              Product product = new Product(data, 1, columns, right.data, into, right.columns);
              Parallel.forRange(
                  columns,
                  ROWS_PER_TASK,
                  (first, last) -> DoubleKernel.add(product, first, last, from, to));
            });
    return new Matrix(columns, right.columns, sums);
  }

  private static void requireEqual(int left, int right) {
    if (left != right) {
      throw new IllegalArgumentException("inner sizes differ: " + left + " and " + right);
    }
  }
}

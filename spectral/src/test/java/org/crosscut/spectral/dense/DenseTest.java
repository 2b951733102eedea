package org.crosscut.spectral.dense;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DenseTest {
  @Test
  void theVectorKernelMatchesScalarCodeToTheBitAtPrimeSizes() {
    Matrix left = random(137, 263, 1);
    Matrix right = random(263, 37, 2);
    Matrix expected = new Matrix(137, 37);
    PlainKernel.add(
        new DoubleKernel.Product(left.data(), 263, 1, right.data(), expected.data(), 37),
        0,
        137,
        0,
        263);
    assertArrayEquals(expected.data(), left.times(right).data());
    assertArrayEquals(expected.data(), left.transposed().transposeTimes(right).data(), 1e-11);
  }

  @Test
  void bothKernelsAdvanceARecurrenceToTheSameBits() {
    int[] start = {0, 0, 3, 4};
    int[] target = {0, 2, 1, 0};
    double[] entries = random(1, 4, 1).data();
    double[] in = random(3, Matrix.FAST_WIDTH, 2).data();
    double[] scalar = random(3, Matrix.FAST_WIDTH, 3).data();
    double[] vector = scalar.clone();
    for (int row = 0; row < 3; row++) {
      PlainKernel.advance(
          new DoubleKernel.Recurrence(start, target, entries, 0.3, 1.7, in, scalar), row);
      DoubleKernel.advance(
          new DoubleKernel.Recurrence(start, target, entries, 0.3, 1.7, in, vector), row);
    }
    assertArrayEquals(scalar, vector);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 17, 211})
  void decomposesARandomMatrix(int size) {
    Matrix half = random(size, size, size);
    assertDecomposes(half.transposeTimes(half), 1e-13 * size * size);
  }

  @Test
  void decomposesRepeatedAndVanishingEntries() {
    Matrix ones = new Matrix(40, 40);
    Arrays.fill(ones.data(), 1);
    assertDecomposes(ones, 1e-12);
    assertDecomposes(new Matrix(5, 5), 1e-15);
    Matrix graded = new Matrix(60, 60);
    for (int row = 0; row < 60; row++) {
      for (int column = 0; column < 60; column++) {
        graded.set(row, column, row == column ? row % 2 : Math.pow(1e-3, row + column));
      }
    }
    assertDecomposes(graded, 1e-13);
  }

  @Test
  void refusesNotANumber() {
    Matrix matrix = random(4, 4, 1);
    matrix.set(1, 2, Double.NaN);
    assertThrows(ArithmeticException.class, () -> SymmetricEigen.of(matrix));
  }

  private static void assertDecomposes(Matrix matrix, double tolerance) {
    SymmetricEigen eigen = SymmetricEigen.of(matrix);
    Matrix vectors = eigen.vectors();
    Matrix rebuilt = vectors.transposeTimes(vectors.scaledRows(eigen.values()));
    assertArrayEquals(matrix.data(), rebuilt.data(), tolerance);
    Matrix products = vectors.transposeTimes(vectors);
    for (int row = 0; row < matrix.rows(); row++) {
      assertTrue(row == 0 || eigen.values()[row - 1] <= eigen.values()[row]);
      for (int column = 0; column < matrix.rows(); column++) {
        assertEquals(row == column ? 1 : 0, products.get(row, column), 1e-13);
      }
    }
  }

  private static Matrix random(int rows, int columns, long seed) {
    return new Matrix(rows, columns, new Random(seed).doubles(rows * columns, -1, 1).toArray());
  }
}

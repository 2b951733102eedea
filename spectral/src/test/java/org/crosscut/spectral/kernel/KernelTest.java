package org.crosscut.spectral.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KernelTest {
  private static final int ROWS = 101;

  private final Kernel scalar = new ScalarKernel();
  private final Kernel vector = new VectorKernel();
  private final Random random = new Random(1);

  @Test
  void theVectorKernelIsChosenWhenItsModuleIsThere() {
    assertInstanceOf(VectorKernel.class, Kernel.FASTEST);
  }

  @Test
  void aBlockKeepsEachColumnToItsStatedError() {
    float[] row = draw(Block.WIDTH);
    int[] block = Block.ofRows(2);
    Block.set(block, 1, row);
    float[] read = new float[Block.WIDTH];
    Block.get(block, 1, read);
    for (int column = 0; column < Block.WIDTH; column++) {
      assertEquals(1, read[column] / row[column], 0.004);
    }
  }

  @Test
  void aStepFollowsItsFormula() {
    Kernel.Matrix pair =
        new Kernel.Matrix(
            new int[] {1, 0}, new int[] {0, 1, 2}, new int[] {0, 1}, new float[] {1, 2});
    int[] y = rows(100, 200);
    for (int i = 0; i < 2; i++) {
      scalar.stepRowInPlace(pair, i, new Kernel.Step(3, 10, -1), rows(5, 7), y);
    }
    assertArrayEquals(rows(3 * 14 + 50 - 100, 3 * 5 + 70 - 200), y);
  }

  @Test
  void aDistanceFollowsItsFormula() {
    float[] parts = new float[Block.INTS];
    scalar.squareDistances(rows(5, 8), 0, new int[] {1}, 0, 1, parts);
    assertEquals(Block.WIDTH * 9, parts[0] + parts[1] + parts[2] + parts[3]);
  }

  @Test
  void stepsAgreeBitForBit() {
    int[] start = random.ints(ROWS + 1, 0, 600).sorted().toArray();
    int[] vertex = IntStream.range(0, ROWS).map(i -> 7 * i % ROWS).toArray();
    Kernel.Matrix matrix =
        new Kernel.Matrix(vertex, start, random.ints(600, 0, ROWS).toArray(), draw(600));
    int[] x = block();
    int[] expected = block();
    int[] found = expected.clone();
    Kernel.Step step = new Kernel.Step(1.7f, 0.3f, -0.9f);
    for (int i = 3; i < ROWS; i++) {
      scalar.stepRowInPlace(matrix, i, step, x, expected);
      vector.stepRowInPlace(matrix, i, step, x, found);
    }
    assertArrayEquals(expected, found);
  }

  @Test
  void distancesAgreeBitForBit() {
    int[] block = block();
    int[] others = random.ints(32, 0, ROWS).toArray();
    float[] expected = new float[others.length * Block.INTS];
    float[] found = expected.clone();
    scalar.squareDistances(block, 7, others, 3, 22, expected);
    vector.squareDistances(block, 7, others, 3, 22, found);
    assertArrayEquals(expected, found);
  }

  /** A block of two rows, each with one value throughout. */
  private static int[] rows(float... values) {
    int[] block = Block.ofRows(values.length);
    float[] row = new float[Block.WIDTH];
    for (int v = 0; v < values.length; v++) {
      Arrays.fill(row, values[v]);
      Block.set(block, v, row);
    }
    return block;
  }

  private int[] block() {
    int[] block = Block.ofRows(ROWS);
    IntStream.range(0, ROWS).forEach(v -> Block.set(block, v, draw(Block.WIDTH)));
    return block;
  }

  private float[] draw(int length) {
    float[] values = new float[length];
    for (int i = 0; i < length; i++) {
      values[i] = random.nextFloat(-1, 1);
    }
    return values;
  }
}

package org.crosscut.spectral.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KernelTest {

  private final Random random = new Random(1);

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
      Kernel.stepRowInPlace(pair, i, new Kernel.Step(3, 10, -1), rows(5, 7), y);
    }
    assertArrayEquals(rows(3 * 14 + 50 - 100, 3 * 5 + 70 - 200), y);
  }

  @Test
  void aDistanceFollowsItsFormula() {
    float[] parts = new float[Block.INTS];
    Kernel.squareDistances(rows(5, 8), 0, new int[] {1}, 0, 1, parts);
    assertEquals(Block.WIDTH * 9, parts[0] + parts[1] + parts[2] + parts[3]);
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

  private float[] draw(int length) {
    float[] values = new float[length];
    for (int i = 0; i < length; i++) {
      values[i] = random.nextFloat(-1, 1);
    }
    return values;
  }
}

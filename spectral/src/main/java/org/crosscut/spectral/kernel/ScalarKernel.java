package org.crosscut.spectral.kernel;

import static org.crosscut.spectral.kernel.Block.INTS;
import static org.crosscut.spectral.kernel.Block.WIDTH;

/** Plain loops that say what each operation means. */
final class ScalarKernel implements Kernel {
  @Override
  public void stepRowInPlace(Matrix matrix, int i, Step step, int[] x, int[] y) {
    float[] sum = new float[WIDTH];
    for (int e = matrix.start()[i]; e < matrix.start()[i + 1]; e++) {
      addRow(x, matrix.target()[e], matrix.weight()[e], sum);
    }
    for (int column = 0; column < WIDTH; column++) {
      sum[column] *= step.neighbours();
    }
    addRow(x, matrix.vertex()[i], step.current(), sum);
    addRow(y, matrix.vertex()[i], step.previous(), sum);
    Block.set(y, matrix.vertex()[i], sum);
  }

  private static void addRow(int[] block, int row, float factor, float[] sum) {
    float[] numbers = new float[WIDTH];
    Block.get(block, row, numbers);
    for (int column = 0; column < WIDTH; column++) {
      sum[column] += numbers[column] * factor;
    }
  }

  @Override
  public void squareDistances(int[] block, int row, int[] others, int from, int to, float[] parts) {
    float[] gap = new float[WIDTH];
    for (int place = from; place < to; place++) {
      Block.get(block, others[place], gap);
      addRow(block, row, -1, gap);
      for (int i = 0; i < INTS; i++) {
        parts[place * INTS + i] = gap[i] * gap[i] + gap[INTS + i] * gap[INTS + i];
      }
    }
  }
}

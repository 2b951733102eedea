package org.crosscut.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Refreshes a {@link Halo} with rows of floating-point numbers, {@code width} a slot. */
final class RowCodecs {
  private static final VarHandle SHORTS = view(short[].class);
  private static final VarHandle INTS = view(int[].class);
  private static final VarHandle FLOATS = view(float[].class);
  private static final VarHandle DOUBLES = view(double[].class);

  private RowCodecs() {}

  static void doubles(Halo halo, double[] rows, int width) {
    halo.refresh(
        width * Double.BYTES,
        (vertices, from, to, message) -> {
          for (int i = from; i < to; i++) {
            for (int j = 0; j < width; j++) {
              DOUBLES.set(message, (i * width + j) * Double.BYTES, rows[vertices[i] * width + j]);
            }
          }
        },
        (message, row, slot, count) -> {
          for (int i = 0; i < count * width; i++) {
            rows[slot * width + i] =
                (double) DOUBLES.get(message, (row * width + i) * Double.BYTES);
          }
        });
  }

  static void floats(Halo halo, float[] rows, int width) {
    halo.refresh(
        width * Float.BYTES,
        (vertices, from, to, message) -> {
          for (int j = 0; j < width; j++) {
            for (int i = from; i < to; i++) {
              FLOATS.set(message, (i * width + j) * Float.BYTES, rows[vertices[i] * width + j]);
            }
          }
        },
        (message, row, slot, count) -> {
          for (int i = 0; i < count * width; i++) {
            rows[slot * width + i] = (float) FLOATS.get(message, (row * width + i) * Float.BYTES);
          }
        });
  }

  /**
   * Sends the upper half of each number's bits. It packs two columns at a time, as a short inner
   * loop over a row is five times slower.
   */
  static void upperHalves(Halo halo, float[] rows, int width) {
    halo.refresh(
        width * Short.BYTES,
        (vertices, from, to, message) -> {
          for (int j = 0; j + 1 < width; j += 2) {
            for (int i = from; i < to; i++) {
              int at = vertices[i] * width + j;
              int pair = upperHalf(rows[at]) | upperHalf(rows[at + 1]) << Short.SIZE;
              INTS.set(message, (i * width + j) * Short.BYTES, pair);
            }
          }
          for (int i = from; width % 2 == 1 && i < to; i++) {
            short last = (short) upperHalf(rows[(vertices[i] + 1) * width - 1]);
            SHORTS.set(message, ((i + 1) * width - 1) * Short.BYTES, last);
          }
        },
        (message, row, slot, count) -> {
          for (int i = 0; i < count * width; i++) {
            short half = (short) SHORTS.get(message, (row * width + i) * Short.BYTES);
            rows[slot * width + i] = Float.intBitsToFloat(half << Short.SIZE);
          }
        });
  }

  private static int upperHalf(float number) {
    return Float.floatToRawIntBits(number) >>> Short.SIZE;
  }

  private static VarHandle view(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}

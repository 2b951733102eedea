package org.crosscut.graph;

import it.unimi.dsi.fastutil.ints.Int2IntMap;

/**
 * An array by slot, as a {@link Halo} sees it: so many ints for each slot, end to end. It is read
 * and written many places at a call, so that each type of array has flat loops of its own.
 */
record BySlot(int width, Reader reader, Writer writer) {
  /** Replaces each of the first so many places by the number there. */
  interface Reader {
    void readInPlace(int[] places, int count);
  }

  /** Puts the first so many numbers at their places. */
  interface Writer {
    void write(int[] places, int[] numbers, int count);
  }

  static BySlot of(int[] values) {
    return new BySlot(
        1,
        (places, count) -> {
          for (int i = 0; i < count; i++) {
            places[i] = values[places[i]];
          }
        },
        (places, numbers, count) -> {
          for (int i = 0; i < count; i++) {
            values[places[i]] = numbers[i];
          }
        });
  }

  /** Reads one map, and writes another. */
  static BySlot of(Int2IntMap from, Int2IntMap into) {
    return new BySlot(
        1,
        (places, count) -> {
          for (int i = 0; i < count; i++) {
            places[i] = from.get(places[i]);
          }
        },
        (places, numbers, count) -> {
          synchronized (into) {
            for (int i = 0; i < count; i++) {
              into.put(places[i], numbers[i]);
            }
          }
        });
  }

  static BySlot of(char[] values) {
    return new BySlot(
        1,
        (places, count) -> {
          for (int i = 0; i < count; i++) {
            places[i] = values[places[i]];
          }
        },
        (places, numbers, count) -> {
          for (int i = 0; i < count; i++) {
            values[places[i]] = (char) numbers[i];
          }
        });
  }

  static BySlot of(byte[] values) {
    return new BySlot(
        1,
        (places, count) -> {
          for (int i = 0; i < count; i++) {
            places[i] = values[places[i]];
          }
        },
        (places, numbers, count) -> {
          for (int i = 0; i < count; i++) {
            values[places[i]] = (byte) numbers[i];
          }
        });
  }

  static BySlot of(float[] values, int width) {
    return new BySlot(
        width,
        (places, count) -> {
          for (int i = 0; i < count; i++) {
            places[i] = Float.floatToRawIntBits(values[places[i]]);
          }
        },
        (places, numbers, count) -> {
          for (int i = 0; i < count; i++) {
            values[places[i]] = Float.intBitsToFloat(numbers[i]);
          }
        });
  }

  /** A double is two numbers, which are always asked for together. */
  static BySlot of(double[] values, int width) {
    return new BySlot(
        2 * width,
        (places, count) -> {
          for (int i = 0; i < count; i += 2) {
            long bits = Double.doubleToRawLongBits(values[places[i] >>> 1]);
            places[i] = (int) bits;
            places[i + 1] = (int) (bits >>> Integer.SIZE);
          }
        },
        (places, numbers, count) -> {
          for (int i = 0; i < count; i += 2) {
            long bits = (long) numbers[i + 1] << Integer.SIZE | Integer.toUnsignedLong(numbers[i]);
            values[places[i] >>> 1] = Double.longBitsToDouble(bits);
          }
        });
  }
}

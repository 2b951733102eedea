package org.crosscut.node;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Spliterator;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.crosscut.base.Room;

/** What the {@link Weaver} calls where the JDK would make arrays of unseen size. */
public final class Substitutes {
  private Substitutes() {}

  public static int[] toArray(IntStream stream) {
    Spliterator.OfInt source = stream.spliterator();
    IntArrayList list = new IntArrayList(capacity(source));
    source.forEachRemaining((IntConsumer) list::add);
    list.trim();
    return list.elements();
  }

  public static long[] toArray(LongStream stream) {
    Spliterator.OfLong source = stream.spliterator();
    LongArrayList list = new LongArrayList(capacity(source));
    source.forEachRemaining((LongConsumer) list::add);
    list.trim();
    return list.elements();
  }

  public static double[] toArray(DoubleStream stream) {
    Spliterator.OfDouble source = stream.spliterator();
    DoubleArrayList list = new DoubleArrayList(capacity(source));
    source.forEachRemaining((DoubleConsumer) list::add);
    list.trim();
    return list.elements();
  }

  /** It needs a second array while it sorts. */
  public static void parallelSort(long[] values) {
    long bytes = (long) Long.BYTES * values.length;
    Room.admit(bytes);
    Arrays.parallelSort(values);
    Room.made(new Object(), bytes);
  }

  public static byte[] readAllBytes(Path file) throws IOException {
    long bytes = Files.size(file);
    Object content = new Object();
    Room.admit(bytes);
    try {
      content = Files.readAllBytes(file);
      return (byte[]) content;
    } finally {
      Room.made(content, bytes);
    }
  }

  /** An array of arrays. */
  public static Object rows(int rows, int length, Class<?> element, int elementBytes) {
    Room.admit((long) Integer.BYTES * rows);
    Object[] table = (Object[]) Array.newInstance(element.arrayType(), rows);
    Room.made(table, (long) Integer.BYTES * rows);
    long rowBytes = (long) elementBytes * length;
    for (int row = 0; row < rows; row++) {
      Room.admit(rowBytes);
      table[row] = Array.newInstance(element, length);
      Room.made(table[row], rowBytes);
      Room.count(2 * Long.BYTES);
    }
    return table;
  }

  private static int capacity(Spliterator<?> source) {
    return Math.toIntExact(Math.max(0, source.getExactSizeIfKnown()));
  }
}

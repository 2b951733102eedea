package org.crosscut.base;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A long list of numbers in a {@link Depot}. It is written once, and read a slice at a time. */
public final class Column {
  public static final Column EMPTY = of(Depot.HEAP, new int[0], 0);

  private final List<int[]> slices;
  private final int sliceLength;
  private final int size;

  /** Takes a column's numbers in order. */
  public static final class Writer {
    private final Depot depot;
    private final int sliceLength;
    private final List<Supplier<int[]>> slices = new ArrayList<>();
    private final IntArrayList open = new IntArrayList();
    private int size;

    public Writer(Depot depot) {
      this.depot = depot;
      this.sliceLength = depot.sliceLength();
    }

    public void add(int value) {
      open.add(value);
      if (open.size() == sliceLength) {
        flush();
      }
    }

    public void addAll(int[] values) {
      addAll(values, values.length);
    }

    private void addAll(int[] values, int count) {
      for (int from = 0; from < count; ) {
        int taken = Math.min(count - from, sliceLength - open.size());
        open.addElements(open.size(), values, from, taken);
        from += taken;
        if (open.size() == sliceLength) {
          flush();
        }
      }
    }

    public Column finish() {
      if (!open.isEmpty()) {
        flush();
      }
      return new Column(Depot.view(slices), sliceLength, size);
    }

    private void flush() {
      size = Math.addExact(size, open.size());
      slices.add(depot.put(open.toIntArray()));
      open.clear();
    }
  }

  private Column(List<int[]> slices, int sliceLength, int size) {
    this.slices = slices;
    this.sliceLength = sliceLength;
    this.size = size;
  }

  /** A copy of the first {@code count} values. */
  public static Column of(Depot depot, int[] values, int count) {
    Writer writer = new Writer(depot);
    writer.addAll(values, count);
    return writer.finish();
  }

  /** The parts, end to end. */
  public static Column of(Depot depot, Stream<int[]> parts) {
    Writer writer = new Writer(depot);
    parts.forEachOrdered(writer::addAll);
    return writer.finish();
  }

  public int size() {
    return size;
  }

  /** In order. Columns of one size in one depot are sliced alike. */
  public List<int[]> slices() {
    return slices;
  }

  public int[] toArray() {
    return range(0, size);
  }

  /** The numbers from place {@code from} to before {@code to}. */
  public int[] range(int from, int to) {
    int[] values = new int[to - from];
    for (int next = from; next < to; ) {
      int[] slice = slices.get(next / sliceLength);
      int taken = Math.min(to - next, slice.length - next % sliceLength);
      System.arraycopy(slice, next % sliceLength, values, next - from, taken);
      next += taken;
    }
    return values;
  }

  /** The numbers at the given places, which should ascend. */
  public int[] at(int[] places) {
    int[] values = new int[places.length];
    for (int i = 0; i < places.length; ) {
      int number = places[i] / sliceLength;
      int[] slice = slices.get(number);
      for (; i < places.length && places[i] / sliceLength == number; i++) {
        values[i] = slice[places[i] % sliceLength];
      }
    }
    return values;
  }

  /** Some of a column's places, ascending, and the number at each. */
  public record Found(int[] places, int[] values) {}

  /** Where the column has members of the set. Its numbers must not be negative. */
  public Found find(BitSet set) {
    IntArrayList places = new IntArrayList();
    IntArrayList values = new IntArrayList();
    int first = 0;
    for (int[] slice : slices) {
      for (int i : Indices.where(slice.length, place -> set.get(slice[place]))) {
        places.add(first + i);
        values.add(slice[i]);
      }
      first += slice.length;
    }
    return new Found(places.toIntArray(), values.toIntArray());
  }
}

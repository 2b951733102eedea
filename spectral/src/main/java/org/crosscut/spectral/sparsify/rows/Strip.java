package org.crosscut.spectral.sparsify.rows;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;

/**
 * A cursor that cuts a run of rows into strips of entries, for arithmetic in columns.
 *
 * <p>A loop along a row takes 15 to 20 cycles an entry for a formula that vector instructions do in
 * one. So a strip's operands are first laid out in small arrays, one number an entry. A formula is
 * then a few short loops over those, which the JIT turns into vector instructions, and which give
 * the same bits if it does not. It does so only for loops of about twenty operations, with no
 * branch and no cast of bits, whose arrays of one type share their index.
 *
 * <p>A strip may begin or end within a row. One thread uses it.
 */
public final class Strip {
  /** Eight columns fit the first-level cache. */
  private static final int MOST_ENTRIES = 1 << 10;

  private final int[] start;
  private final int[] target;
  private final int capacity;
  private int end;
  private int first;
  private int size;
  private int firstRow;
  private int endRow;

  /** Stands before the first strip of these rows. */
  public Strip(Graph graph, int from, int to) {
    this.start = graph.start();
    this.target = graph.target();
    this.capacity = Math.min(MOST_ENTRIES, start[to] - start[from]);
    restart(from, to);
  }

  /** Stands before the first strip of some of the rows that it was made for. */
  public void restart(int from, int to) {
    first = start[from];
    end = start[to];
    size = 0;
    endRow = from;
  }

  /** Moves to the next strip, if there is one. */
  public boolean next() {
    first += size;
    size = Math.min(MOST_ENTRIES, end - first);
    firstRow = start[endRow] > first ? endRow - 1 : endRow;
    while (start[endRow] < first + size) {
      endRow++;
    }
    return size > 0;
  }

  /** The entry at place zero. */
  public int first() {
    return first;
  }

  public int size() {
    return size;
  }

  public int firstRow() {
    return firstRow;
  }

  public int endRow() {
    return endRow;
  }

  /** The place at which a row's part of the strip begins. */
  public int from(int row) {
    return Math.max(0, start[row] - first);
  }

  public int to(int row) {
    return Math.min(size, start[row + 1] - first);
  }

  /** Whether the row has no entry in an earlier strip. */
  public boolean begins(int row) {
    return start[row] >= first;
  }

  public int[] newInts() {
    return new int[capacity];
  }

  public float[] newFloats() {
    return new float[capacity];
  }

  /** Gives each entry the value of the vertex that it leads to. */
  public void far(int[] bySlot, int[] into) {
    Hoist.arrays(into, bySlot, target);
    for (int i = 0; i < size; i++) {
      into[i] = bySlot[target[first + i]];
    }
  }

  public void far(byte[] bySlot, float[] into) {
    Hoist.arrays(into, bySlot, target);
    for (int i = 0; i < size; i++) {
      into[i] = bySlot[target[first + i]];
    }
  }

  /** Gives each entry the value of its row's vertex. */
  public void near(int[] bySlot, int[] into) {
    for (int row = firstRow; row < endRow; row++) {
      Arrays.fill(into, from(row), to(row), bySlot[row]);
    }
  }

  public void near(byte[] bySlot, float[] into) {
    for (int row = firstRow; row < endRow; row++) {
      Arrays.fill(into, from(row), to(row), bySlot[row]);
    }
  }

  public void read(float[] byEntry, float[] into) {
    System.arraycopy(byEntry, first, into, 0, size);
  }

  public void read(int[] byEntry, int[] into) {
    System.arraycopy(byEntry, first, into, 0, size);
  }

  public void read(char[] byEntry, int[] into) {
    Hoist.arrays(into, byEntry);
    for (int i = 0; i < size; i++) {
      into[i] = byEntry[first + i];
    }
  }

  public void write(float[] column, float[] byEntry) {
    System.arraycopy(column, 0, byEntry, first, size);
  }

  public void write(int[] column, char[] byEntry) {
    Hoist.arrays(byEntry, column);
    for (int i = 0; i < size; i++) {
      byEntry[first + i] = (char) column[i];
    }
  }

  /** Copies the bits unchanged. */
  public void asFloats(int[] bits, float[] into) {
    MemorySegment.copy(MemorySegment.ofArray(bits), ValueLayout.JAVA_FLOAT, 0, into, 0, size);
  }

  public void asBits(float[] column, int[] into) {
    MemorySegment.copy(MemorySegment.ofArray(column), ValueLayout.JAVA_INT, 0, into, 0, size);
  }

  /** Adds each row's entries to its sum, which stands at the row's number less {@code offset}. */
  public void addByRow(float[] column, float[] sums, int offset) {
    Hoist.arrays(column, sums);
    for (int row = firstRow; row < endRow; row++) {
      float sum = 0;
      for (int i = from(row), to = to(row); i < to; i++) {
        sum += column[i];
      }
      sums[row - offset] += sum;
    }
  }

  /** Lists the places whose flag is one rather than zero, in place, and returns their number. */
  public int listInPlace(int[] flags) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      int flag = flags[i];
      flags[count] = i;
      count += flag;
    }
    return count;
  }

  /** Lists the places of a column's positive numbers, and returns how many there are. */
  public int listPositive(float[] column, int[] places) {
    asBits(column, places);
    for (int i = 0; i < size; i++) {
      places[i] = Math.min(Math.max(0, places[i]), 1);
    }
    return listInPlace(places);
  }

  /** The row of a place, which is no earlier than {@code row}. */
  public int rowOf(int place, int row) {
    int found = row;
    while (start[found + 1] <= first + place) {
      found++;
    }
    return found;
  }
}

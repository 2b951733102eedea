package org.crosscut.graph;

import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Where a graph's entries are kept. Each method reads the rows from {@code from} to before {@code
 * to}, which are on one page, to {@code into[at]} and on.
 */
sealed interface Entries {
  /** Where each row begins, and then where the last one ends, modulo 2^32. */
  int[] start();

  long count();

  void targets(Rows reader, int from, int to, int[] into, int at);

  void weights(Rows reader, int from, int to, float[] into, int at);

  void paid(Rows reader, int from, int to, float[] into, int at);

  /** Plain arrays, which may be longer than the entries. */
  @SuppressWarnings("ArrayRecordComponent")
  record InArrays(int[] start, int[] target, float[] weight) implements Entries {
    @Override
    public long count() {
      return start[start.length - 1];
    }

    @Override
    public void targets(Rows reader, int from, int to, int[] into, int at) {
      System.arraycopy(target, start[from], into, at, start[to] - start[from]);
    }

    @Override
    public void weights(Rows reader, int from, int to, float[] into, int at) {
      System.arraycopy(weight, start[from], into, at, start[to] - start[from]);
    }

    @Override
    public void paid(Rows reader, int from, int to, float[] into, int at) {
      Arrays.fill(into, at, at + start[to] - start[from], 0);
    }
  }

  /**
   * Two columns for each page of rows.
   *
   * @param isCoded by page, whether its weights are {@link EntryCode}s, and not the bits of floats
   */
  @SuppressWarnings("ArrayRecordComponent")
  record InColumns(int[] start, long count, Shelf target, Shelf weight, boolean[] isCoded)
      implements Entries {
    @Override
    public void targets(Rows reader, int from, int to, int[] into, int at) {
      read(target, reader, from, to, into, at);
    }

    @Override
    public void weights(Rows reader, int from, int to, float[] into, int at) {
      int[] code = reader.codes();
      int end = read(weight, reader, from, to, code, at);
      int page = from / Graph.PAGE_ROWS;
      if (isCoded[page]) {
        Column.Frame frame = weight.frame(page);
        EntryCode.weights(code, at, end, frame.bits() + frame.zeros() > EntryCode.BITS, into);
        return;
      }
      Hoist.arrays(code, into);
      for (int i = at; i < end; i++) {
        into[i] = Float.intBitsToFloat(code[i]);
      }
    }

    @Override
    public void paid(Rows reader, int from, int to, float[] into, int at) {
      if (isCoded[from / Graph.PAGE_ROWS]) {
        int[] code = reader.codes();
        EntryCode.paid(code, at, read(weight, reader, from, to, code, at), into);
      } else {
        Arrays.fill(into, at, at + start[to] - start[from], 0);
      }
    }

    private int read(Shelf shelf, Rows reader, int from, int to, int[] into, int at) {
      int first = start[from & -Graph.PAGE_ROWS];
      int page = from / Graph.PAGE_ROWS;
      shelf.read(page, reader.coder(), start[from] - first, start[to] - first, into, at);
      return at + start[to] - start[from];
    }
  }
}

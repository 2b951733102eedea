package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * One thread's means to read the parts of {@link SplitPage}s. It holds the edges of the last, run
 * after run, in arrays that may be longer and may be overwritten.
 *
 * <p>An edge's row is worked out from its cell. A loop for each row would mispredict its end, which
 * cost more than all else.
 */
public final class SplitReader {
  private final SymbolColumn column = new SymbolColumn();
  private int firstRow;
  private int[] runs = new int[1];
  private int reach;

  private int size;
  private int[] source = new int[0];
  private int[] target = new int[0];
  private int[] step = new int[0];
  private int[] earlySteps = new int[0];
  private int[] targetByRow = new int[0];
  private int[] stepByRow = new int[0];

  // Of the run that is being read: its next edge, and the cells of the blocks before.
  private int next;
  private long cellsBefore;

  /** Its edges have no steps. */
  public void readEarly(byte[] part, EdgeLayers of) {
    ByteReader in = begin(SplitPage.EARLY, part, of);
    readFarRuns(in, of, false);
    in.expectEnd();
  }

  public void readFar(byte[] part, EdgeLayers of) {
    ByteReader in = begin(SplitPage.FAR, part, of);
    readFarRuns(in, of, true);
    long usual = in.readSignedVarLong();
    earlySteps = new int[column.read(in, (long) rows() * of.targets())];
    toSteps(usual, earlySteps, 0, earlySteps.length);
    in.expectEnd();
  }

  public void readNear(byte[] part, EdgeLayers of) {
    ByteReader in = begin(SplitPage.NEAR, part, of);
    int count = readCells(in, (long) rows() * (reach - firstRow));
    for (int block = 0; block + 1 < runs.length; block++) {
      takeTriangle(runs[block], runs[block + 1], endOf(block), count);
    }
    endRun(in, count, true);
    in.expectEnd();
  }

  private void readFarRuns(ByteReader in, EdgeLayers of, boolean hasSteps) {
    int count = readCells(in, (long) rows() * of.rows());
    for (int block = 0; block + 1 < runs.length; block++) {
      takeRectangle(runs[block], runs[block + 1], endOf(block), of.rows());
    }
    endRun(in, count, hasSteps);
    count = readCells(in, (long) rows() * of.targets());
    takeRectangle(0, rows(), of.rows(), of.targets());
    endRun(in, count, hasSteps);
  }

  private ByteReader begin(String name, byte[] part, EdgeLayers of) {
    ByteReader in = Envelope.read(name, 1, part);
    size = 0;
    firstRow = of.index() << EdgePage.ROW_BITS;
    int rows = Math.min(EdgePage.ROWS, of.rows() - firstRow);
    runs = new int[column.read(in, rows) + 1];
    long end = 0;
    for (int block = 1; block < runs.length && end < rows; block++) {
      end += column.values[block - 1] + 1;
      runs[block] = (int) Math.min(rows, end);
    }
    if (rows() != rows || end > Math.min(rows + SplitPage.MOST_REACH, of.rows() - firstRow)) {
      throw new FormatException("the blocks of page " + of.index() + " do not fit its rows");
    }
    reach = firstRow + (int) end;
    return in;
  }

  private int endOf(int block) {
    return block + 2 == runs.length ? reach : firstRow + runs[block + 1];
  }

  private int rows() {
    return runs[runs.length - 1];
  }

  /** Begins a run, and returns its number of edges. */
  private int readCells(ByteReader in, long most) {
    int count = column.read(in, most);
    long[] cell = column.values;
    Hoist.arrays(cell, cell);
    long any = 0;
    long last = -1;
    for (int e = 0; e < count; e++) {
      last += cell[e] + 1;
      cell[e] = last;
      any |= last;
    }
    if (any < 0) throw new FormatException("an edge lies beyond its page");
    cell[count] = Long.MAX_VALUE;
    source = IntArrays.grow(source, Math.addExact(size, count));
    target = IntArrays.grow(target, size + count);
    step = IntArrays.grow(step, size + count);
    next = 0;
    cellsBefore = 0;
    return count;
  }

  /** Takes the edges of some rows that each have a cell for the same targets. */
  private void takeRectangle(int from, int to, int low, int high) {
    long[] cell = column.values;
    int[] sources = source;
    int[] targets = target;
    long room = (long) high - low;
    double inverse = 1.0 / room;
    long before = cellsBefore;
    long end = before + (to - from) * room;
    Hoist.arrays(cell, sources, targets);
    int e = next;
    for (int at = size; cell[e] < end; e++) {
      // Exact: the quotient is below 2^15, and at least 2^-32 from a whole number.
      int row = (int) ((cell[e] - before + 0.5) * inverse);
      sources[at + e] = from + row;
      targets[at + e] = low + (int) (cell[e] - before - row * room);
    }
    next = e;
    cellsBefore = end;
  }

  /**
   * The same, in a part's only run, for rows with a cell for each later row before {@code high}.
   */
  private void takeTriangle(int from, int to, int high, int count) {
    int lastRow = high - 1 - firstRow;
    long lastCell = cellsBefore + triangle(lastRow - from) - 1;
    cellsBefore = lastCell + 1 - triangle(lastRow - to);
    int found = Arrays.binarySearch(column.values, next, count, cellsBefore);
    int end = found < 0 ? -found - 1 : found;
    long[] cell = column.values;
    int[] sources = source;
    int[] targets = target;
    Hoist.arrays(cell, sources, targets);
    // Only short loops get vector instructions. The products may wrap around.
    for (int e = next; e < end; e++) {
      sources[e] = (int) Math.sqrt((double) (8 * (lastCell - cell[e]) + 1));
    }
    for (int e = next; e < end; e++) {
      targets[e] = (int) (lastCell - cell[e]);
    }
    for (int e = next; e < end; e++) {
      int room = (sources[e] + 1) >> 1;
      sources[e] = lastRow - room;
      targets[e] = high - 1 - targets[e] + (room >> 1) * ((room - 1) | 1);
    }
    next = end;
  }

  private static long triangle(long side) {
    return side * (side + 1) >> 1;
  }

  private void endRun(ByteReader in, int count, boolean hasSteps) {
    if (next < count) throw new FormatException("an edge lies beyond its page");
    if (hasSteps) {
      long usual = in.readSignedVarLong();
      requireSteps(count, column.read(in, count));
      toSteps(usual, step, size, count);
    }
    size += count;
  }

  /** Throws {@link FormatException} unless there is one for each edge. */
  public static void requireSteps(int edges, int steps) {
    if (steps != edges) {
      throw new FormatException("expected weights for %d edges, found %d".formatted(edges, steps));
    }
  }

  private void toSteps(long usual, int[] steps, int at, int count) {
    long[] zigzag = column.values;
    Hoist.arrays(zigzag, steps);
    long outside = 0;
    for (int e = 0; e < count; e++) {
      long value = usual + (zigzag[e] >>> 1 ^ -(zigzag[e] & 1));
      steps[at + e] = (int) value;
      outside |= StepCoder.outsideScale(value);
    }
    if (outside < 0) throw new FormatException("an edge has a step that no weight has");
  }

  /** The same edges, of which the next call overwrites all but the starts. */
  public EdgePage byRow() {
    int[] start = new int[rows() + 1];
    int[] sources = source;
    Hoist.arrays(start, sources);
    for (int e = 0, end = size; e < end; e++) {
      start[sources[e]]++;
    }
    Counts.toStartsInPlace(start);
    targetByRow = IntArrays.grow(targetByRow, size, 0);
    stepByRow = IntArrays.grow(stepByRow, size, 0);
    int[] place = start.clone();
    Hoist.arrays(place, target, step, targetByRow, stepByRow);
    for (int e = 0, end = size; e < end; e++) {
      int at = place[sources[e]]++;
      targetByRow[at] = target[e];
      stepByRow[at] = step[e];
    }
    return new EdgePage(firstRow, start, targetByRow, stepByRow);
  }

  /** The number of edges. */
  public int size() {
    return size;
  }

  /** By edge, its row's place on the page. It ascends within a run. */
  public int[] source() {
    return source;
  }

  public int[] target() {
    return target;
  }

  public int[] step() {
    return step;
  }

  /** Those that the last far part had for its page's early pairs, {@link #byRow}. */
  public int[] earlySteps() {
    return earlySteps;
  }

  /** The page's {@link LabelRuns#starts}, which are not overwritten. */
  public int[] runs() {
    return runs;
  }

  /** The row before which all of the page's near edges end. */
  public int reach() {
    return reach;
  }
}

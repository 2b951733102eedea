package org.crosscut.protocol.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;

/**
 * An {@link EdgePage} in two parts. The <em>near</em> one has the edges that stay in their block,
 * and the <em>far</em> one all others. A bank sends all far parts first. A row is then whole as
 * soon as the near parts of its own page and a few earlier ones have come, so the hub writes its
 * rows while the rest travels. See journal/hub-under-uploads.md.
 *
 * <pre>
 * Far    = Envelope("edge-far", 1, Blocks Run Run)       to later blocks, and to ghosts
 * Near   = Envelope("edge-near", 1, Blocks Run)
 * Blocks = {@link SymbolColumn Column}       for each block, the rows after its first on this page
 * Run    = gaps:Column usualStep:signedVarint steps:Column        steps less that, zigzagged
 * </pre>
 *
 * <p>A run has a <em>cell</em> for each target that it could have, row after row. A gap counts the
 * cells without an edge before one with an edge. The last block may end on a later page, and is
 * taken to end at most {@link #MOST_REACH} rows after this one.
 */
@SuppressWarnings("ArrayRecordComponent")
public record SplitPage(byte[] far, byte[] near) {
  public static final int MOST_REACH = 16 * EdgePage.ROWS;

  private static final String FAR = "edge-far";
  private static final String NEAR = "edge-near";

  /** {@code blockStarts} is the roster's, and {@code targets} counts the bank's rows and ghosts. */
  public static SplitPage of(EdgePage page, int[] blockStarts, int targets) {
    int rows = blockStarts[blockStarts.length - 1];
    int[] runs = LabelRuns.starts(blockStarts, page.firstRow(), page.firstRow() + page.rows());
    int end = page.firstRow() + page.rows();
    int found = Arrays.binarySearch(blockStarts, end);
    runs[runs.length - 1] += Math.min(MOST_REACH, found < 0 ? blockStarts[-found - 1] - end : 0);
    long[] later = new long[runs.length - 1];
    Arrays.setAll(later, block -> runs[block + 1] - runs[block] - 1);
    ByteWriter blocks = new ByteWriter();
    SymbolColumn.write(later, later.length, blocks);

    Writer writer = new Writer(page);
    int[] bound = new int[page.rows()];
    for (int block = 0; block < later.length; block++) {
      int to = Math.min(bound.length, runs[block + 1]);
      Arrays.fill(bound, runs[block], to, page.firstRow() + runs[block + 1]);
    }
    byte[] near = writer.runUpTo(bound);
    Arrays.fill(bound, rows);
    byte[] inBank = writer.runUpTo(bound);
    Arrays.fill(bound, targets);
    byte[] ghosts = writer.runUpTo(bound);
    writer.requireAllWritten();
    return new SplitPage(
        Envelope.seal(FAR, 1, blocks.toArray(), inBank, ghosts),
        Envelope.seal(NEAR, 1, blocks.toArray(), near));
  }

  /** Whether these bytes claim to be a far part. */
  public static boolean isFar(byte[] part) {
    return new ByteReader(part).readString().equals(FAR);
  }

  /** {@code blockStarts} is told what {@link EdgePage#decode} tells it. */
  EdgePage whole(EdgeLayers of, IntConsumer blockStarts) {
    Reader[] parts = {new Reader(), new Reader()};
    parts[0].readNear(near, of);
    parts[1].readFar(far, of);
    int[] start = new int[parts[0].start.length];
    IntArrayList target = new IntArrayList();
    IntArrayList step = new IntArrayList();
    for (int i = 0; i + 1 < start.length; start[++i] = target.size()) {
      for (Reader part : parts) {
        int count = part.start[i + 1] - part.start[i];
        target.addElements(target.size(), part.target, part.start[i], count);
        step.addElements(step.size(), part.step, part.start[i], count);
      }
    }
    int firstRow = parts[1].firstRow;
    Arrays.stream(parts[1].runs, 0, parts[1].runs.length - 1)
        .forEach(row -> blockStarts.accept(firstRow + row));
    return new EdgePage(firstRow, start, target.toIntArray(), step.toIntArray());
  }

  /** Writes a page's runs in turn. */
  private static final class Writer {
    private final EdgePage page;
    private final long[] gaps;
    private final long[] steps;

    // By row: its first edge and its first target that no run has had.
    private final int[] next;
    private final int[] low;

    Writer(EdgePage page) {
      this.page = page;
      this.gaps = new long[page.start()[page.rows()]];
      this.steps = new long[gaps.length];
      this.next = Arrays.copyOf(page.start(), page.rows());
      this.low = new int[page.rows()];
      Arrays.setAll(low, i -> page.firstRow() + i + 1);
    }

    byte[] runUpTo(int[] high) {
      int count = listCells(high);
      long sum = 0;
      long any = 0;
      for (int e = count - 1; e >= 0; e--) {
        gaps[e] -= e == 0 ? 0 : gaps[e - 1] + 1;
        any |= gaps[e];
        sum += steps[e];
      }
      if (any < 0) throw new IllegalArgumentException("a row's targets must ascend from the next");
      long usual = Math.round((double) sum / Math.max(1, count));
      for (int e = 0; e < count; e++) {
        steps[e] = (steps[e] - usual) << 1 ^ (steps[e] - usual) >> 63;
      }
      ByteWriter out = new ByteWriter(4 * count + 256);
      SymbolColumn.write(gaps, count, out);
      SymbolColumn.write(steps, count, out.writeSignedVarLong(usual));
      return out.toArray();
    }

    private int listCells(int[] high) {
      int[] start = page.start();
      int[] target = page.target();
      int[] step = page.step();
      Hoist.arrays(start, target, step, gaps, steps);
      int count = 0;
      long before = 0;
      for (int i = 0; i < next.length; i++) {
        int e = next[i];
        for (int end = start[i + 1]; e < end && target[e] < high[i]; e++) {
          gaps[count] = target[e] < low[i] ? -1 : before + target[e] - low[i];
          steps[count++] = step[e];
        }
        next[i] = e;
        before += high[i] - low[i];
        low[i] = high[i];
      }
      return count;
    }

    void requireAllWritten() {
      if (!Arrays.equals(next, 0, next.length, page.start(), 1, next.length + 1)) {
        throw new IllegalArgumentException("a target lies beyond the bank's ghosts");
      }
    }
  }

  /**
   * One thread's means to read parts, with the edges of the last. Its arrays may be longer than
   * they need be, and may be overwritten.
   */
  public static final class Reader {
    private final Run first = new Run();
    private final Run second = new Run();
    private int firstRow;
    private int[] runs = new int[1];
    private int reach;
    private int[] start = new int[1];
    private int[] source = new int[0];
    private int[] target = new int[0];
    private int[] step = new int[0];

    public void readFar(byte[] part, EdgeLayers of) {
      ByteReader in = begin(FAR, part, of);
      makeRoom(
          first.read(in, (long) rows() * of.rows())
              + second.read(in, (long) rows() * of.targets()));
      for (int block = 0, size = 0; block + 1 < runs.length; block++) {
        for (int i = runs[block], end = endOf(block); i < runs[block + 1]; start[++i] = size) {
          size = first.take(i, end, of.rows(), size);
          size = second.take(i, of.rows(), of.targets(), size);
        }
      }
      first.end(in);
      second.end(in);
    }

    public void readNear(byte[] part, EdgeLayers of) {
      ByteReader in = begin(NEAR, part, of);
      makeRoom(first.read(in, (long) rows() * (reach - firstRow)));
      for (int block = 0, size = 0; block + 1 < runs.length; block++) {
        for (int i = runs[block], end = endOf(block); i < runs[block + 1]; start[++i] = size) {
          size = first.take(i, firstRow + i + 1, end, size);
        }
      }
      first.end(in);
    }

    private ByteReader begin(String name, byte[] part, EdgeLayers of) {
      ByteReader in = Envelope.read(name, 1, part);
      firstRow = of.index() << EdgePage.ROW_BITS;
      int rows = Math.min(EdgePage.ROWS, of.rows() - firstRow);
      runs = new int[first.gaps.read(in, rows) + 1];
      long end = 0;
      for (int block = 1; block < runs.length && end < rows; block++) {
        end += first.gaps.values[block - 1] + 1;
        runs[block] = (int) Math.min(rows, end);
      }
      if (runs[runs.length - 1] != rows
          || end > Math.min(rows + MOST_REACH, of.rows() - firstRow)) {
        throw new FormatException("the blocks of page " + of.index() + " do not fit its rows");
      }
      reach = firstRow + (int) end;
      start = start.length == rows + 1 ? start : new int[rows + 1];
      return in;
    }

    private int endOf(int block) {
      return block + 2 == runs.length ? reach : firstRow + runs[block + 1];
    }

    private int rows() {
      return start.length - 1;
    }

    private void makeRoom(int edges) {
      source = IntArrays.grow(source, edges, 0);
      target = IntArrays.grow(target, edges, 0);
      step = IntArrays.grow(step, edges, 0);
    }

    public EdgePage page() {
      return new EdgePage(firstRow, start, target, step);
    }

    /** By edge, its row's place on the page. */
    public int[] source() {
      return source;
    }

    /** The page's {@link LabelRuns#starts}, which are not overwritten. */
    public int[] runs() {
      return runs;
    }

    /** The row before which all of the page's near edges end. */
    public int reach() {
      return reach;
    }

    /** The edges of one run that no row has taken yet. */
    private final class Run {
      private final SymbolColumn gaps = new SymbolColumn();
      private final SymbolColumn steps = new SymbolColumn();
      private int count;
      private int next;
      private long cellsBefore;

      int read(ByteReader in, long cells) {
        count = gaps.read(in, cells);
        long usual = in.readSignedVarLong();
        if (steps.read(in, count) != count) {
          throw new FormatException("expected a weight for each of " + count + " edges");
        }
        long[] cell = gaps.values;
        long[] itsStep = steps.values;
        Hoist.arrays(cell, itsStep);
        long outside = 0;
        long last = -1;
        for (int e = 0, end = count; e < end; e++) {
          last += cell[e] + 1;
          cell[e] = last;
          itsStep[e] = usual + (itsStep[e] >>> 1 ^ -(itsStep[e] & 1));
          outside |= last | StepCoder.outsideScale(itsStep[e]);
        }
        if (outside < 0) throw new FormatException("an edge has no such target or weight");
        cell[count] = Long.MAX_VALUE;
        next = 0;
        cellsBefore = 0;
        return count;
      }

      /** Appends the next row's edges to so many others, and returns how many there are then. */
      int take(int row, int low, int high, int size) {
        long[] cell = gaps.values;
        long[] itsStep = steps.values;
        long shift = low - cellsBefore;
        long end = cellsBefore + high - low;
        int e = next;
        int at = size;
        for (; cell[e] < end; e++, at++) {
          source[at] = row;
          target[at] = (int) (cell[e] + shift);
          step[at] = (int) itsStep[e];
        }
        next = e;
        cellsBefore = end;
        return at;
      }

      void end(ByteReader in) {
        in.expectEnd();
        if (next < count) throw new FormatException("an edge lies beyond its page");
      }
    }
  }
}

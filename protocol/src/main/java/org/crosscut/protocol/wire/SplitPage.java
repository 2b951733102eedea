package org.crosscut.protocol.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.crosscut.base.Counts;
import org.crosscut.base.Hoist;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;

/**
 * An {@link EdgePage} in two parts. The <em>near</em> one has the edges that stay in their block,
 * and the <em>far</em> one all others. A bank sends all far parts first. A row is then whole as
 * soon as the near parts of its own page and a few earlier ones have come, so the hub writes its
 * rows while the rest travels. See journal/hub-under-uploads.md.
 *
 * <p>Before all those, a bank may send an <em>early</em> part for each page, with any of its far
 * pairs, whose weights it does not know yet. The far part then has only the others.
 *
 * <pre>
 * Early  = Envelope("edge-early", 1, Blocks gaps:Column gaps:Column)
 * Far    = Envelope("edge-far", 1, Blocks Run Run Steps)    to later blocks, to ghosts; the early pairs'
 * Near   = Envelope("edge-near", 1, Blocks Run)
 * Blocks = {@link SymbolColumn Column}       for each block, the rows after its first on this page
 * Run    = gaps:Column Steps
 * Steps  = usual:signedVarint Column        each step less that, zigzagged, by row and target
 * </pre>
 *
 * <p>A run has a <em>cell</em> for each target that it could have, row after row. A gap counts the
 * cells without an edge before one with an edge. The last block may end on a later page, and is
 * taken to end at most {@link #MOST_REACH} rows after this one.
 *
 * @param nearEdges how many the near part has
 */
@SuppressWarnings("ArrayRecordComponent")
public record SplitPage(byte[] far, byte[] near, int nearEdges) {
  public static final int MOST_REACH = 16 * EdgePage.ROWS;

  static final String EARLY = "edge-early";
  static final String FAR = "edge-far";
  static final String NEAR = "edge-near";

  /** {@code blockStarts} is the roster's, and {@code targets} counts the bank's rows and ghosts. */
  public static SplitPage of(EdgePage page, int[] blockStarts, int targets) {
    return of(page, new long[0], blockStarts, targets);
  }

  private static SplitPage of(EdgePage page, long[] earlySteps, int[] blockStarts, int targets) {
    Writer writer = new Writer(page, blockStarts, targets);
    byte[] near = writer.nextRun(true);
    int nearEdges = writer.listed;
    ByteWriter early = new ByteWriter();
    Writer.writeSteps(earlySteps, earlySteps.length, early);
    return new SplitPage(
        Envelope.seal(
            FAR, 1, writer.blocks, writer.nextRun(true), writer.nextRun(true), early.toArray()),
        Envelope.seal(NEAR, 1, writer.blocks, near),
        nearEdges);
  }

  /** A row's near edges are those with targets below this. */
  public static int nearEnd(int row, int blockEnd) {
    return (int) Math.min(blockEnd, (row | EdgePage.ROWS - 1) + 1L + MOST_REACH);
  }

  /** The early part with these pairs, but for any near ones. */
  public static byte[] early(EdgePage pairs, int[] blockStarts, int targets) {
    Writer writer = new Writer(pairs, blockStarts, targets);
    var _ = writer.nextRun(false);
    return Envelope.seal(EARLY, 1, writer.blocks, writer.nextRun(false), writer.nextRun(false));
  }

  /** What is left to send of a page that has all pairs of its early part. */
  public static SplitPage after(byte[] early, EdgePage page, int[] blockStarts, int targets) {
    SplitReader reader = new SplitReader();
    int rows = blockStarts[blockStarts.length - 1];
    reader.readEarly(early, new EdgeLayers(page.firstRow() / EdgePage.ROWS, rows, targets));
    EdgePage sent = reader.byRow();
    long[] steps = new long[reader.size()];
    int[] start = new int[page.rows() + 1];
    int[] target = new int[page.target().length + 1];
    int[] step = new int[target.length];
    for (int i = 0, taken = 0; i < page.rows(); i++) {
      int last = sent.start()[i + 1];
      for (int e = page.start()[i], end = page.start()[i + 1]; e < end; e++) {
        target[e - taken] = page.target()[e];
        step[e - taken] = page.step()[e];
        if (taken < last && sent.target()[taken] == page.target()[e])
          steps[taken++] = page.step()[e];
      }
      if (taken < last) throw new IllegalArgumentException("a pair that has left was not kept");
      start[i + 1] = page.start()[i + 1] - taken;
    }
    return of(new EdgePage(page.firstRow(), start, target, step), steps, blockStarts, targets);
  }

  /** Whether these bytes claim to be an early part. */
  public static boolean isEarly(byte[] part) {
    return new ByteReader(part).readString().equals(EARLY);
  }

  /** Whether these bytes claim to be a far part. */
  public static boolean isFar(byte[] part) {
    return new ByteReader(part).readString().equals(FAR);
  }

  /** A page's two or three parts. {@code blockStarts} is as in {@link EdgePage#decode}. */
  static EdgePage whole(List<byte[]> parts, EdgeLayers of, IntConsumer blockStarts) {
    SplitReader reader = new SplitReader();
    List<Counts.Range> keys = new ArrayList<>();
    reader.readFar(parts.get(parts.size() - 2), of);
    keys.add(keys(reader.byRow()));
    int[] earlySteps = reader.earlySteps();
    if (parts.size() > 2) {
      reader.readEarly(parts.getFirst(), of);
      EdgePage pairs = reader.byRow();
      SplitReader.requireSteps(reader.size(), earlySteps.length);
      keys.add(keys(new EdgePage(pairs.firstRow(), pairs.start(), pairs.target(), earlySteps)));
    }
    reader.readNear(parts.getLast(), of);
    EdgePage near = reader.byRow();
    keys.add(keys(near));
    int[] runs = reader.runs();
    Arrays.stream(runs, 0, runs.length - 1)
        .forEach(row -> blockStarts.accept(near.firstRow() + row));
    int[] start = new int[near.rows() + 1];
    long[] all = Counts.sortByRow(keys, Integer.SIZE + Short.SIZE, start);
    return new EdgePage(
        near.firstRow(),
        start,
        Arrays.stream(all).mapToInt(key -> (int) (key >>> Short.SIZE)).toArray(),
        Arrays.stream(all).mapToInt(key -> (short) key).toArray());
  }

  private static Counts.Range keys(EdgePage page) {
    long[] keys = new long[page.start()[page.rows()]];
    for (int i = 0; i < page.rows(); i++) {
      for (int e = page.start()[i]; e < page.start()[i + 1]; e++) {
        keys[e] =
            ((long) i << Integer.SIZE | page.target()[e]) << Short.SIZE | (char) page.step()[e];
      }
    }
    return new Counts.Range(keys, 0, keys.length);
  }

  /** Writes a page's runs in turn. */
  private static final class Writer {
    private final byte[] blocks;
    private final EdgePage page;
    private final int rows;
    private final int targets;
    private final long[] gaps;
    private final long[] steps;

    /** By edge. */
    private final int[] row;

    /** By row, its first target that no run has had. */
    private final int[] low;

    /** By row, the cell that the target 0 would have in the present run. */
    private final long[] base;

    /** By row, where the next run ends. */
    private final int[] high;

    private int written;

    /** The edges of all runs so far. */
    private int listed;

    Writer(EdgePage page, int[] blockStarts, int targets) {
      int end = page.firstRow() + page.rows();
      int[] runs = LabelRuns.starts(blockStarts, page.firstRow(), end);
      int found = Arrays.binarySearch(blockStarts, end);
      runs[runs.length - 1] += Math.min(MOST_REACH, found < 0 ? blockStarts[-found - 1] - end : 0);
      long[] later = new long[runs.length - 1];
      this.high = new int[page.rows()];
      for (int block = 0; block < later.length; block++) {
        later[block] = runs[block + 1] - runs[block] - 1L;
        int to = Math.min(high.length, runs[block + 1]);
        Arrays.fill(high, runs[block], to, page.firstRow() + runs[block + 1]);
      }
      ByteWriter out = new ByteWriter();
      SymbolColumn.write(later, later.length, out);
      this.blocks = out.toArray();
      this.rows = blockStarts[blockStarts.length - 1];
      this.targets = targets;
      this.page = page;
      this.gaps = new long[page.start()[page.rows()] + 1];
      this.steps = new long[gaps.length];
      this.row = rowsOfEdges(page.start(), page.rows());
      this.base = new long[page.rows()];
      this.low = new int[page.rows()];
      Arrays.setAll(low, i -> page.firstRow() + i + 1);
    }

    byte[] nextRun(boolean withSteps) {
      int count = listCells();
      listed += count;
      Arrays.fill(high, ++written == 1 ? rows : targets);
      long any = 0;
      for (int e = count - 1; e >= 0; e--) {
        gaps[e] -= e == 0 ? 0 : gaps[e - 1] + 1;
        any |= gaps[e];
      }
      if (any < 0 || (written == RowCoder.RUNS && listed < page.start()[page.rows()])) {
        throw new IllegalArgumentException("a row's targets must ascend within the bank's");
      }
      ByteWriter out = new ByteWriter(4 * count + 256);
      SymbolColumn.write(gaps, count, out);
      if (withSteps) writeSteps(steps, count, out);
      return out.toArray();
    }

    /** Uses them up. */
    static void writeSteps(long[] steps, int count, ByteWriter out) {
      Hoist.arrays(steps, out);
      long sum = 0;
      for (int e = 0; e < count; e++) sum += steps[e];
      long usual = Math.round((double) sum / Math.max(1, count));
      for (int e = 0; e < count; e++) {
        steps[e] = (steps[e] - usual) << 1 ^ (steps[e] - usual) >> 63;
      }
      SymbolColumn.write(steps, count, out.writeSignedVarLong(usual));
    }

    private static int[] rowsOfEdges(int[] start, int rows) {
      int[] row = new int[start[rows] + 1];
      for (int i = 1; i < rows; i++) row[start[i]] = i;
      for (int e = 0, last = 0; e < row.length; e++) row[e] = last = Math.max(last, row[e]);
      return row;
    }

    /** Where a row or a run ends is a coin toss, so this looks at all edges, with no branch. */
    private int listCells() {
      int[] target = page.target();
      int[] step = page.step();
      int[] rowOf = row;
      int[] lows = low;
      int[] highs = high;
      long[] bases = base;
      long[] cells = gaps;
      long[] listedSteps = steps;
      Hoist.arrays(target, step, rowOf, cells, listedSteps);
      Hoist.arrays(lows, highs, bases);
      long before = 0;
      for (int i = 0; i < bases.length; i++) {
        bases[i] = before - lows[i];
        before += highs[i] - lows[i];
      }
      int count = 0;
      for (int e = 0, end = listed < rowOf.length - 1 ? rowOf.length - 1 : 0; e < end; e++) {
        int i = rowOf[e];
        cells[count] = bases[i] + target[e];
        listedSteps[count] = step[e];
        count += (target[e] - highs[i] & ~(target[e] - lows[i])) >>> 31;
      }
      System.arraycopy(highs, 0, lows, 0, lows.length);
      return count;
    }
  }
}

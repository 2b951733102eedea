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

  static final String FAR = "edge-far";
  static final String NEAR = "edge-near";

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
    SplitReader reader = new SplitReader();
    reader.readAll(this, of);
    int[] runs = reader.runs();
    EdgePage page = reader.byRow();
    Arrays.stream(runs, 0, runs.length - 1).forEach(row -> blockStarts.accept(page.firstRow() + row));
    int size = reader.size();
    return new EdgePage(
        page.firstRow(), page.start(), Arrays.copyOf(page.target(), size), Arrays.copyOf(page.step(), size));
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

}

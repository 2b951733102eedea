package org.crosscut.protocol.wire;

import java.util.function.IntConsumer;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.Envelope;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.WeightCode;

/**
 * The kept edges of up to {@link #ROWS} consecutive rows of one bank. Pages are coded apart from
 * each other, so that any worker can write or read any of them.
 *
 * <p>An edge stands at its lower end. Its target is a later row, or, from the bank's number of rows
 * on, a ghost: the peers' lists of ghosts follow each other in bank order.
 *
 * <pre>
 * Page  = Envelope("edge-page", 1, Symbols(edges usualStep Block*))
 * Block = laterRows Row*        laterRows follow the first in its block, on any page
 * Row   = Run Run Run step*     targets in the same block, in later blocks, and among ghosts
 * Run   = count target:ascending{count}
 * step  = the weight's step, less the mean of usualStep and the row's earlier steps
 * Pairs = Envelope("edge-pairs", 1, Symbols(edges Block*))        whose rows have no steps
 * </pre>
 *
 * @param start the edges of the page's i-th row are those from {@code start[i]} to {@code start[i +
 *     1]}
 * @param target strictly ascending within a row
 * @param step each edge's weight, as a step of {@link WeightCode}; empty if only pairs were read
 */
public record EdgePage(int firstRow, int[] start, int[] target, int[] step) {
  public static final int ROW_BITS = 15;
  public static final int ROWS = 1 << ROW_BITS;

  private static final String NAME = "edge-page";
  private static final String PAIRS = "edge-pairs";

  /** The number of pages of a bank with this many rows. */
  public static int count(int rows) {
    return Math.ceilDiv(rows, ROWS);
  }

  public int rows() {
    return start.length - 1;
  }

  /** {@code blockStarts} is the roster's, and {@code targets} counts the bank's rows and ghosts. */
  public byte[] encode(int[] blockStarts, int targets) {
    return write(blockStarts, targets, true).seal(NAME, 1);
  }

  /** The same without the weights, for one of the {@link EdgeLayers}. */
  public byte[] encodePairs(int[] blockStarts, int targets) {
    SymbolWriter out = write(blockStarts, targets, false);
    return Envelope.seal(PAIRS, 1, out.writeTo(new ByteWriter(), SymbolTables.TIGHT).toArray());
  }

  /** Whether these bytes claim to be from {@link #encodePairs}. */
  public static boolean hasOnlyPairs(byte[] bytes) {
    return new ByteReader(bytes).readString().equals(PAIRS);
  }

  private SymbolWriter write(int[] blockStarts, int targets, boolean hasSteps) {
    SymbolWriter out =
        new SymbolWriter((hasSteps ? 2 : 1) * target.length + RowCoder.RUNS * rows());
    int bankRows = blockStarts[blockStarts.length - 1];
    out.put(RowCoder.SIZES, target.length);
    StepCoder steps = hasSteps ? StepCoder.begin(this, bankRows, RowCoder.STEP, out) : null;
    RowCoder coder = new RowCoder(this, bankRows, targets);
    for (int i = 0, block = 0; i < rows(); i++) {
      int row = firstRow + i;
      if (row == coder.blockEnd()) {
        while (blockStarts[block] <= row) {
          block++;
        }
        out.put(RowCoder.SIZES, blockStarts[block] - row - 1);
        coder.enterBlock(blockStarts[block] - row);
      }
      coder.write(i, out);
      if (steps != null) steps.write(i, out);
    }
    return out;
  }

  /**
   * Reads page {@code index} of a bank with {@code rows} rows and {@code targets} with ghosts.
   *
   * @param blockStarts is given the page's first row, and each later one at which a block begins
   */
  public static EdgePage decode(
      byte[] bytes, int index, int rows, int targets, IntConsumer blockStarts) {
    return read(SymbolReader.open(NAME, 1, bytes), index, rows, targets, blockStarts, true);
  }

  /** The same for what {@link #encodePairs} wrote. */
  static EdgePage decodePairs(
      byte[] bytes, int index, int rows, int targets, IntConsumer blockStarts) {
    return read(SymbolReader.open(PAIRS, 1, bytes), index, rows, targets, blockStarts, false);
  }

  private static EdgePage read(
      SymbolReader in,
      int index,
      int rows,
      int targets,
      IntConsumer blockStarts,
      boolean hasSteps) {
    int firstRow = index << ROW_BITS;
    int[] start = new int[Math.min(ROWS, rows - firstRow) + 1];
    int edges = in.getCount(RowCoder.SIZES);
    EdgePage page = new EdgePage(firstRow, start, new int[edges], new int[hasSteps ? edges : 0]);
    StepCoder steps = hasSteps ? StepCoder.begin(page, rows, RowCoder.STEP, in) : null;
    RowCoder coder = new RowCoder(page, rows, targets);
    for (int i = 0; i < page.rows(); i++) {
      if (firstRow + i == coder.blockEnd()) {
        blockStarts.accept(firstRow + i);
        coder.enterBlock(in.getBelow(RowCoder.SIZES, rows - coder.blockEnd()) + 1);
      }
      coder.read(i, in);
      if (steps != null) steps.read(i, in);
    }
    in.expectEnd();
    if (start[page.rows()] != edges) {
      throw new FormatException(
          "expected " + edges + " edges in a page, found " + start[page.rows()]);
    }
    return page;
  }
}

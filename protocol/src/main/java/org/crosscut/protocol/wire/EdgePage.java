package org.crosscut.protocol.wire;

import java.util.function.IntConsumer;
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
 * </pre>
 *
 * @param start the edges of the page's i-th row are those from {@code start[i]} to {@code start[i +
 *     1]}
 * @param target strictly ascending within a row
 * @param step each edge's weight, as a step of {@link WeightCode}
 */
public record EdgePage(int firstRow, int[] start, int[] target, int[] step) {
  public static final int ROW_BITS = 15;
  public static final int ROWS = 1 << ROW_BITS;

  private static final String NAME = "edge-page";

  /** The number of pages of a bank with this many rows. */
  public static int count(int rows) {
    return Math.ceilDiv(rows, ROWS);
  }

  public int rows() {
    return start.length - 1;
  }

  /** {@code blockStarts} is the roster's, and {@code targets} counts the bank's rows and ghosts. */
  public byte[] encode(int[] blockStarts, int targets) {
    SymbolWriter out = new SymbolWriter(2 * target.length + RowCoder.RUNS * rows());
    int usualStep = StepCoder.usualStep(this);
    out.put(RowCoder.SIZES, target.length);
    out.putSigned(RowCoder.SIZES, usualStep);
    RowCoder coder = new RowCoder(this, usualStep, blockStarts[blockStarts.length - 1], targets);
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
    }
    return out.seal(NAME, 1);
  }

  /**
   * Reads page {@code index} of a bank with {@code rows} rows and {@code targets} with ghosts.
   *
   * @param blockStarts is given the page's first row, and each later one at which a block begins
   */
  public static EdgePage decode(
      byte[] bytes, int index, int rows, int targets, IntConsumer blockStarts) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    int firstRow = index << ROW_BITS;
    int[] start = new int[Math.min(ROWS, rows - firstRow) + 1];
    int edges = in.getCount(RowCoder.SIZES);
    EdgePage page = new EdgePage(firstRow, start, new int[edges], new int[edges]);
    RowCoder coder = new RowCoder(page, in.getSigned(RowCoder.SIZES), rows, targets);
    for (int i = 0; i < page.rows(); i++) {
      if (firstRow + i == coder.blockEnd()) {
        blockStarts.accept(firstRow + i);
        coder.enterBlock(in.getBelow(RowCoder.SIZES, rows - coder.blockEnd()) + 1);
      }
      coder.read(i, in);
    }
    in.expectEnd();
    if (start[page.rows()] != edges) {
      throw new FormatException(
          "expected " + edges + " edges in a page, found " + start[page.rows()]);
    }
    return page;
  }
}

package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.graph.codec.FormatException;
import org.crosscut.graph.codec.WeightCode;

/**
 * The kept edges of up to {@link #ROWS} consecutive rows of one bank. Pages are coded apart from
 * each other, so that any worker can write or read any of them.
 *
 * <p>An edge stands at its lower end. Its target is a later row, or, from the bank's number of rows
 * on, a ghost: the peers' lists of ghosts follow each other in bank order.
 *
 * <pre>
 * Page  = Envelope("edge-page", 1, Symbols(edges usualStep Block*))
 * Block = rowsLeft Row*         rowsLeft reaches the block's end, even beyond this page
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
  private static final int RUNS = 3;
  private static final int PLACES_IN_BLOCK = 8;
  private static final int EARLIER_STEPS = 4;

  private static final int GAP = 0;
  private static final int SIZES = GAP + RUNS * SymbolWriter.ASCENDING_CONTEXTS;
  private static final int COUNT = SIZES + 1;
  private static final int STEP = COUNT + RUNS * PLACES_IN_BLOCK;

  /** The number of pages of a bank with this many rows. */
  public static int count(int rows) {
    return Math.ceilDiv(rows, ROWS);
  }

  public int rows() {
    return start.length - 1;
  }

  /** {@code blockStarts} is the roster's, and {@code targets} counts the bank's rows and ghosts. */
  public byte[] encode(int[] blockStarts, int targets) {
    SymbolWriter out = new SymbolWriter();
    int usualStep = (int) Math.round(Arrays.stream(step).average().orElse(0));
    out.put(SIZES, target.length);
    out.putSigned(SIZES, usualStep);
    int[] bounds = {0, firstRow, blockStarts[blockStarts.length - 1], targets};
    for (int i = 0, block = 0, blockRows = 0; i < rows(); i++) {
      int row = firstRow + i;
      if (row == bounds[1]) {
        while (blockStarts[block] <= row) {
          block++;
        }
        bounds[1] = blockStarts[block];
        blockRows = bounds[1] - row;
        out.put(SIZES, blockRows);
      }
      bounds[0] = row + 1;
      int from = start[i];
      for (int run = 0; run < RUNS; run++) {
        int to = from;
        while (to < start[i + 1] && (run == RUNS - 1 || target[to] < bounds[run + 1])) {
          to++;
        }
        out.put(countContext(run, bounds, blockRows), to - from);
        out.putAscending(gapContext(run), target, from, to, bounds[run], bounds[run + 1]);
        from = to;
      }
      long sum = usualStep;
      for (int e = start[i]; e < start[i + 1]; sum += step[e++]) {
        int earlier = e - start[i];
        out.putSigned(stepContext(earlier, target[e], bounds), step[e] - mean(sum, earlier));
      }
    }
    return out.seal(NAME, 1);
  }

  /** Reads page {@code index} of a bank with {@code rows} rows and {@code targets} with ghosts. */
  public static EdgePage decode(byte[] bytes, int index, int rows, int targets) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    int firstRow = index << ROW_BITS;
    int[] start = new int[Math.min(ROWS, rows - firstRow) + 1];
    int[] target = new int[in.getCount(SIZES)];
    int[] step = new int[target.length];
    int usualStep = in.getSigned(SIZES);
    int[] bounds = {0, firstRow, rows, targets};
    int from = 0;
    for (int i = 0, blockRows = 0; i < start.length - 1; i++) {
      int row = firstRow + i;
      if (row == bounds[1]) {
        blockRows = Math.max(1, in.getBelow(SIZES, rows - row + 1L));
        bounds[1] = row + blockRows;
      }
      bounds[0] = row + 1;
      for (int run = 0; run < RUNS; run++) {
        int to =
            from + in.getBelow(countContext(run, bounds, blockRows), target.length - from + 1L);
        in.getAscending(gapContext(run), target, from, to, bounds[run], bounds[run + 1]);
        from = to;
      }
      start[i + 1] = from;
      long sum = usualStep;
      for (int e = start[i]; e < from; sum += step[e++]) {
        int earlier = e - start[i];
        step[e] = in.getSigned(stepContext(earlier, target[e], bounds)) + mean(sum, earlier);
        if (step[e] < WeightCode.MIN_STEP || step[e] > WeightCode.MAX_STEP) {
          throw new FormatException("no weight has step " + step[e]);
        }
      }
    }
    in.expectEnd();
    if (from != target.length) {
      throw new FormatException("expected " + target.length + " edges in a page, found " + from);
    }
    return new EdgePage(firstRow, start, target, step);
  }

  private static int gapContext(int run) {
    return GAP + run * SymbolWriter.ASCENDING_CONTEXTS;
  }

  /** The further on a row is in its block, the fewer of its edges there stand at it. */
  private static int countContext(int run, int[] bounds, int blockRows) {
    int place = run > 0 ? 0 : (int) ((long) (bounds[1] - bounds[0]) * PLACES_IN_BLOCK / blockRows);
    return COUNT + run * PLACES_IN_BLOCK + place;
  }

  private static int stepContext(int earlier, int target, int[] bounds) {
    return STEP + 2 * Math.min(earlier, EARLIER_STEPS) + (target < bounds[2] ? 0 : 1);
  }

  private static int mean(long sum, int earlier) {
    return (int) Math.floorDiv(sum, earlier + 1);
  }
}

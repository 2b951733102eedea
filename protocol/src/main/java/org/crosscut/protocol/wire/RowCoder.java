package org.crosscut.protocol.wire;

/**
 * Writes or reads the targets of one {@link EdgePage} in order, and holds the contexts that both
 * directions must choose alike.
 */
final class RowCoder {
  static final int RUNS = 3;
  private static final int PLACES_IN_BLOCK = 8;

  static final int SIZES = 0;
  private static final int GAP = SIZES + 1;
  private static final int COUNT = GAP + RUNS * SymbolWriter.ASCENDING_CONTEXTS;
  static final int STEP = COUNT + RUNS * PLACES_IN_BLOCK;

  private final int firstRow;
  private final int[] start;
  private final int[] target;

  /** Where each run's targets begin: the next row, the next block, the ghosts; then their end. */
  private final int[] bounds;

  private int blockRows;

  RowCoder(EdgePage page, int rows, int targets) {
    this.firstRow = page.firstRow();
    this.start = page.start();
    this.target = page.target();
    this.bounds = new int[] {firstRow, firstRow, rows, targets};
  }

  /** The row at which {@link #enterBlock} must next be called. */
  int blockEnd() {
    return bounds[1];
  }

  void enterBlock(int rowsLeft) {
    blockRows = rowsLeft;
    bounds[1] += rowsLeft;
  }

  void write(int i, SymbolWriter out) {
    bounds[0] = firstRow + i + 1;
    for (int run = 0, from = start[i], to = from; run < RUNS; run++, from = to) {
      while (to < start[i + 1] && (run == RUNS - 1 || target[to] < bounds[run + 1])) {
        to++;
      }
      out.put(countContext(run), to - from);
      out.putAscending(gapContext(run), target, from, to, bounds[run], bounds[run + 1]);
    }
  }

  void read(int i, SymbolReader in) {
    bounds[0] = firstRow + i + 1;
    int to = start[i];
    for (int run = 0, from = to; run < RUNS; run++, from = to) {
      to += in.getBelow(countContext(run), target.length - from + 1L);
      in.getAscending(gapContext(run), target, from, to, bounds[run], bounds[run + 1]);
    }
    start[i + 1] = to;
  }

  private static int gapContext(int run) {
    return GAP + run * SymbolWriter.ASCENDING_CONTEXTS;
  }

  /** The further on a row is in its block, the fewer of its edges there stand at it. */
  private int countContext(int run) {
    int place = run > 0 ? 0 : (int) ((long) (bounds[1] - bounds[0]) * PLACES_IN_BLOCK / blockRows);
    return COUNT + run * PLACES_IN_BLOCK + place;
  }
}

package org.crosscut.protocol.wire;

import java.util.Arrays;
import org.crosscut.base.codec.FormatException;

/**
 * Pairs that a repair has added to a sample, or given another weight, after its pages had left. A
 * patch travels as the last parts of an {@link Upload}.
 *
 * <pre>
 * Patch = Envelope("edge-patch", 1, Symbols(count Pair{count}))
 * Pair  = rowGap targetGap stepChange       each from the pair before, or from zero
 * </pre>
 *
 * <p>The gap to a row's first target counts from the row.
 *
 * @param row ascending
 * @param target as in an {@link EdgePage}, and strictly ascending within a row
 */
public record Patch(int[] row, int[] target, int[] step) {
  /** Of one part, which then has about half a megabyte. */
  public static final int MOST_PAIRS = 1 << 17;

  private static final String NAME = "edge-patch";

  // Contexts.
  private static final int COUNT = 0;
  private static final int ROW = 1;
  private static final int TARGET = 2;
  private static final int STEP = 3;

  public int size() {
    return row.length;
  }

  /** Its pairs in {@code [from, to)}. */
  public Patch slice(int from, int to) {
    return new Patch(
        Arrays.copyOfRange(row, from, to),
        Arrays.copyOfRange(target, from, to),
        Arrays.copyOfRange(step, from, to));
  }

  public byte[] encode() {
    SymbolWriter out = new SymbolWriter(3 * size());
    out.put(COUNT, size());
    for (int i = 0; i < size(); i++) {
      out.put(ROW, row[i] - before(row, i));
      out.put(TARGET, target[i] - leastTarget(i));
      out.putSigned(STEP, step[i] - before(step, i));
    }
    return out.seal(NAME, 1);
  }

  /** Of a bank with {@code rows} rows, and {@code targets} with its ghosts. */
  public static Patch decode(byte[] bytes, int rows, int targets) {
    SymbolReader in = SymbolReader.open(NAME, 1, bytes);
    int size = in.getCount(COUNT);
    if (size > MOST_PAIRS) {
      throw new FormatException("expected at most " + MOST_PAIRS + " pairs, found " + size);
    }
    Patch patch = new Patch(new int[size], new int[size], new int[size]);
    for (int i = 0; i < size; i++) {
      patch.row[i] = before(patch.row, i) + in.getBelow(ROW, rows - before(patch.row, i));
      patch.target[i] = patch.leastTarget(i) + in.getBelow(TARGET, targets - patch.leastTarget(i));
      patch.step[i] = StepCoder.checked(before(patch.step, i) + in.getSigned(STEP));
    }
    in.expectEnd();
    return patch;
  }

  private static int before(int[] values, int i) {
    return i == 0 ? 0 : values[i - 1];
  }

  private int leastTarget(int i) {
    return (i > 0 && row[i] == row[i - 1] ? target[i - 1] : row[i]) + 1;
  }

  /** The page with those of these pairs that are on it. */
  public EdgePage applyTo(EdgePage page) {
    int next = pairsBefore(page.firstRow());
    int end = pairsBefore(page.firstRow() + page.rows());
    if (next == end) return page;
    int[] start = new int[page.rows() + 1];
    int[] targets = new int[page.target().length + end - next];
    int[] steps = new int[targets.length];
    int size = 0;
    for (int i = 0; i < page.rows(); start[++i] = size) {
      for (int e = page.start()[i]; ; size++) {
        int old = e < page.start()[i + 1] ? page.target()[e] : Integer.MAX_VALUE;
        int patched =
            next < end && row[next] == page.firstRow() + i ? target[next] : Integer.MAX_VALUE;
        if (Math.min(old, patched) == Integer.MAX_VALUE) break;
        targets[size] = Math.min(old, patched);
        steps[size] = patched <= old ? step[next++] : page.step()[e];
        e += old <= patched ? 1 : 0;
      }
    }
    return new EdgePage(
        page.firstRow(), start, Arrays.copyOf(targets, size), Arrays.copyOf(steps, size));
  }

  private int pairsBefore(int firstRow) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (row[middle] < firstRow) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

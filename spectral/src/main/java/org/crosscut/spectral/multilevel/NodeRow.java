package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.crosscut.spectral.pass.Tally;

/**
 * One thread's running sums for one of the {@link Aggregates}, and their form as a row of longs:
 *
 * <pre>
 * Row = (node:i32 links:i32) total:f64{3} (neighbour:i32 weight:f32){links}
 * </pre>
 *
 * <p>The links of a finished row are sorted by neighbour.
 */
final class NodeRow implements AutoCloseable {
  static final int VOLUME = 0;
  static final int ACCOUNTS = 1;
  static final int FAINT = 2;
  static final int TOTALS = 3;

  /** A weight's bin is its exponent and the first two bits of its mantissa. */
  private static final int BIN_SHIFT = 21;

  /** The bins below the heaviest link's that are told apart: a factor of 65,536. */
  private static final int BINS = 64;

  private final int nodes;
  private final Tally weights;
  private final double[] totals = new double[TOTALS];
  private final int[] linksInBin = new int[BINS];

  NodeRow(Tally.Pool tallies, int nodes) {
    this.nodes = nodes;
    this.weights = tallies.take();
  }

  static int node(long[] rows, int row) {
    return (int) (rows[row] >> 32);
  }

  static double total(long[] rows, int row, int which) {
    return Double.longBitsToDouble(rows[row + 1 + which]);
  }

  static int firstLink(int row) {
    return row + 1 + TOTALS;
  }

  /** Where the next row starts. */
  static int end(long[] rows, int row) {
    return firstLink(row) + (int) rows[row];
  }

  static int neighbour(long link) {
    return (int) (link >> 32);
  }

  static float weight(long link) {
    return Float.intBitsToFloat((int) link);
  }

  /** Zero if the row has no such link. */
  static float weightTo(long[] rows, int row, int neighbour) {
    int end = end(rows, row);
    int found = Arrays.binarySearch(rows, firstLink(row), end, (long) neighbour << 32);
    int at = found < 0 ? -found - 1 : found;
    return at < end && neighbour(rows[at]) == neighbour ? weight(rows[at]) : 0;
  }

  /** Multiplies a row's totals and links. */
  static void scale(long[] rows, int row, double factor) {
    for (int which = 0; which < TOTALS; which++) {
      rows[row + 1 + which] = Double.doubleToRawLongBits(factor * total(rows, row, which));
    }
    for (int at = firstLink(row), end = end(rows, row); at < end; at++) {
      rows[at] =
          (long) neighbour(rows[at]) << 32
              | Float.floatToRawIntBits((float) (factor * weight(rows[at])));
    }
  }

  void addTotal(int which, double amount) {
    totals[which] += amount;
  }

  /** A label that is no node makes the link faint. */
  void addLink(int other, float weight) {
    if (other < nodes) {
      weights.add(other, weight);
    } else {
      totals[FAINT] += weight;
    }
  }

  void addRow(long[] rows, int row) {
    for (int which = 0; which < TOTALS; which++) {
      totals[which] += total(rows, row, which);
    }
    for (int at = firstLink(row), end = end(rows, row); at < end; at++) {
      weights.add(neighbour(rows[at]), weight(rows[at]));
    }
  }

  /** Writes the sums with only the heaviest links, calls the others faint, and starts afresh. */
  void moveTo(LongArrayList rows, int node, int mostLinks) {
    int heaviest = 0;
    for (int place = 0; place < weights.size(); place++) {
      heaviest = Math.max(heaviest, bin(place));
    }
    Arrays.fill(linksInBin, 0);
    for (int place = 0; place < weights.size(); place++) {
      linksInBin[depth(place, heaviest)]++;
    }
    int lastDepth = 0;
    int roomInLast = mostLinks;
    while (lastDepth < BINS - 1 && linksInBin[lastDepth] < roomInLast) {
      roomInLast -= linksInBin[lastDepth++];
    }
    int row = rows.size();
    rows.size(firstLink(row));
    for (int place = 0; place < weights.size(); place++) {
      int other = weights.label(place);
      int depth = depth(place, heaviest);
      if (depth < lastDepth || (depth == lastDepth && roomInLast-- > 0)) {
        rows.add((long) other << 32 | Float.floatToRawIntBits((float) weights.sum(other)));
      } else {
        totals[FAINT] += weights.sum(other);
      }
    }

    rows.set(row, (long) node << 32 | (rows.size() - firstLink(row)));
    for (int which = 0; which < TOTALS; which++) {
      rows.set(row + 1 + which, Double.doubleToRawLongBits(totals[which]));
    }
    Arrays.fill(totals, 0);
    weights.clear();
  }

  private int bin(int place) {
    return Float.floatToRawIntBits((float) weights.sum(weights.label(place))) >>> BIN_SHIFT;
  }

  private int depth(int place, int heaviest) {
    return Math.clamp(heaviest - bin(place), 0, BINS - 1);
  }

  @Override
  public void close() {
    weights.close();
  }
}

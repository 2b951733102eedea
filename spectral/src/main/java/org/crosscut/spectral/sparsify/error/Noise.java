package org.crosscut.spectral.sparsify.error;

import java.util.Arrays;
import java.util.List;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * How much the {@link Stars} around each own account err, on average. Stars that each pass can fail
 * together, but only if they are neighbours. A local fault errs to one side, so the milder one
 * counts.
 */
final class Noise implements Scan {
  private static final int RUN_ROWS = 512;

  /**
   * One run in this many is passed over, or chance alone would raise the largest mean with the size
   * of the share. So few rows are among the noisiest, which are searched by themselves.
   */
  private static final int RUNS_AN_OUTLIER = 2048;

  /** A mean over a few stars says little, so each row counts this many more that do not err. */
  private static final int QUIET_STARS = 4;

  private final Tiles tiles;
  private final Diagonal diagonal;
  private final char[] stars;
  private final float step;
  private final char[] around;
  private double typical;

  Noise(Tiles tiles, Diagonal diagonal, Stars stars, float limit) {
    this.diagonal = diagonal;
    this.tiles = tiles;
    this.stars = stars.steps();
    this.step = limit / Stars.STEPS_A_LIMIT;
    this.around = new char[tiles.own()];
  }

  /** By own account of this rank, a brief. */
  char[] around() {
    return around;
  }

  /**
   * The largest mean around a run of rows, which mostly belong to one community, but for outliers.
   */
  double typical() {
    return typical;
  }

  @Override
  public Reader open(int from, int to) {
    if (from >= tiles.own()) {
      return SKIP;
    }
    // A row's upward steps, above its downward ones.
    long[] sums = new long[to - from];
    int[] other = new int[Tile.CHUNK];
    Chunks sum =
        (tile, _) -> {
          for (int side = tile.isInside() ? 1 : 0; side >= 0; side--) {
            Columns.lookUp(tile.size(), stars, side == 0 ? tile.far : tile.near, other);
            add(tile.size(), side == 0 ? tile.near : tile.far, other, from, sums);
          }
        };
    return new Reader(
        false,
        sum,
        () -> {
          int[] means = new int[Math.max(1, (to - from) / RUN_ROWS)];
          for (int run = 0; run < means.length; run++) {
            int end = run == means.length - 1 ? to - from : (run + 1) * RUN_ROWS;
            means[run] = Float.floatToRawIntBits(average(sums, run * RUN_ROWS, end, from));
          }
          return means;
        });
  }

  private static void add(int size, int[] end, int[] otherStar, int from, long[] sums) {
    Hoist.arrays(end, otherStar, sums);
    for (int i = 0; i < size; i++) {
      sums[end[i] - from] +=
          (long) (otherStar[i] >>> Byte.SIZE) << Integer.SIZE | otherStar[i] & 0xff;
    }
  }

  private float average(long[] sums, int firstRow, int endRow, int from) {
    long allLow = 0;
    long allHigh = 0;
    long entries = 0;
    for (int row = firstRow; row < endRow; row++) {
      long low = Integer.toUnsignedLong((int) sums[row]);
      long high = sums[row] >>> Integer.SIZE;
      int pairs = diagonal.length(from + row);
      around[from + row] = Magnitudes.brief(step * Math.min(low, high) / (pairs + QUIET_STARS));
      allLow += low;
      allHigh += high;
      entries += pairs;
    }
    return step * Math.min(allLow, allHigh) / Math.max(RUN_ROWS, entries);
  }

  @Override
  public void finish(List<int[]> byTile) {
    int[] means = Scan.joined(byTile);
    Arrays.sort(means);
    typical =
        means.length == 0
            ? 0
            : Float.intBitsToFloat(means[means.length - 1 - means.length / RUNS_AN_OUTLIER]);
  }
}

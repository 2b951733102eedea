package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.crosscut.base.Hashing;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.TileRows;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * Replaces each ghost by a random tree on its payers, as Kyng and Sachdeva (2016) and Gao, Kyng and
 * Spielman (2023) eliminate a vertex. In expectation that leaves the form on the own accounts as it
 * was. A leaf vanishes, and a ghost with two payers becomes their pairs in series.
 */
final class Links {
  /** Up to here, counting each pair's place is faster than a sort's guesses at branches. */
  private static final int FEW = 24;

  private static final int LONGEST_WHOLE = 1 << 16;
  private static final int PAYERS_A_RUN = 1 << 10;
  private static final int PAYERS_A_JOINING_ONE = 16;

  private final long[] unsorted = new long[FEW];
  private final PairsBuilder.Writer out;
  private final long seed;
  private final Long2DoubleOpenHashMap betweenCores = new Long2DoubleOpenHashMap();

  /** One ghost's pairs, lightest first: each a weight's bits above its entry. */
  private long[] pairs = {};

  /** The weight of those from each place on. */
  private double[] rest = {};

  private Links(PairsBuilder.Writer out, long seed) {
    this.out = out;
    this.seed = seed;
  }

  /** Those of the ghosts of some files, between their payers' nodes. */
  static void addAll(List<Pairs> files, Nodes nodes, long seed, PairsBuilder into) {
    for (int file = 0; file < files.size(); file++) {
      long its = seed + file;
      files
          .get(file)
          .pass(tile -> {
            if (!tile.isOfGhosts() || tile.entries(Tile.ALL) == 0) return;
            TileRows rows = tile.rows();
            nodes.codeInPlace(rows.target());
            try (PairsBuilder.Writer out = into.writer()) {
              new Links(out, its).eliminate(rows);
            }
          });
    }
  }

  private void eliminate(TileRows rows) {
    int[] start = rows.start();
    for (int row = 0; row + 1 < start.length; row++) {
      int ghost = rows.from() + row;
      if (start[row + 1] - start[row] > LONGEST_WHOLE) {
        eliminateInParts(ghost, start[row], start[row + 1], rows.target(), rows.weight());
      } else if (start[row + 1] - start[row] > 1) {
        eliminate(ghost, start[row], start[row + 1], rows.target(), rows.weight());
      }
    }
    Long2DoubleMaps.fastForEach(
        betweenCores,
        link ->
            out.add(
                (int) (link.getLongKey() >>> Integer.SIZE),
                (int) link.getLongKey(),
                (float) link.getDoubleValue()));
  }

  private void eliminate(long ghost, int from, int to, int[] code, float[] weight) {
    int length = mergeCoresInPlace(from, to, code, weight);
    sort(weight, from, length);
    link(ghost, length, code);
  }

  /**
   * Splitting a ghost only raises resistances. A merchant becomes one for each run of its payers,
   * whose links stay within a tile. A few payers of each run give half of their weight to one more.
   */
  private void eliminateInParts(int ghost, int from, int to, int[] code, float[] weight) {
    IntArrayList joining = new IntArrayList();
    FloatArrayList halves = new FloatArrayList();
    for (int first = from; first < to; first += PAYERS_A_RUN) {
      int end = Math.min(to, first + PAYERS_A_RUN);
      for (int i = first; i < end; i += PAYERS_A_JOINING_ONE) {
        weight[i] /= 2;
        joining.add(code[i]);
        halves.add(weight[i]);
      }
      eliminate(Hashing.mix(ghost, first), first, end, code, weight);
    }
    eliminate(ghost, 0, joining.size(), joining.elements(), halves.elements());
  }

  /** Adds up most of a row's pairs with each core, and returns how many are left. */
  private static int mergeCoresInPlace(int from, int to, int[] code, float[] weight) {
    int end = from + 1;
    for (int i = end, last = from; i < to; i++) {
      if (code[i] == code[last]) {
        weight[last] = Magnitudes.min(weight[last] + weight[i], Float.MAX_VALUE);
      } else {
        last += end - last & -(code[i] & 1);
        code[end] = code[i];
        weight[end++] = weight[i];
      }
    }
    return end - from;
  }

  private void sort(float[] weight, int first, int length) {
    if (pairs.length < length) {
      pairs = new long[length];
      rest = new double[length + 1];
    }
    for (int i = 0; i < length; i++) {
      pairs[i] = Heaviest.of(weight[first + i], first + i);
    }
    if (length > FEW) {
      LongArrays.radixSort(pairs, 0, length);
    } else {
      System.arraycopy(pairs, 0, unsorted, 0, length);
      for (int i = 0; i < length; i++) {
        int place = 0;
        for (int other = 0; other < length; other++) {
          place += (int) ((unsorted[other] - unsorted[i]) >>> 63);
        }
        pairs[place] = unsorted[i];
      }
    }
    rest[length] = 0;
    for (int i = length - 1; i >= 0; i--) {
      rest[i] = rest[i + 1] + Heaviest.weight(pairs[i]);
    }
  }

  /** Each payer is joined to a heavier one, drawn by weight. */
  private void link(long ghost, int length, int[] code) {
    for (int i = 0; i < length - 1; i++) {
      double point = rest[i + 1] * Hashing.unit(Hashing.mix(seed, ghost << Integer.SIZE | i));
      int low = i + 1;
      for (int span = length - low; span > 1; span -= span / 2) {
        low += span / 2 & (int) (Double.doubleToRawLongBits(point - rest[low + span / 2]) >> 63);
      }
      float weight = (float) (Heaviest.weight(pairs[i]) * rest[i + 1] / rest[0]);
      add(code[(int) pairs[i]], code[(int) pairs[low]], Magnitudes.max(weight, Float.MIN_VALUE));
    }
  }

  private void add(int one, int other, float weight) {
    if ((one & other & 1) == 0) {
      out.add(one >>> 1, other >>> 1, weight);
    } else {
      betweenCores.addTo((long) (one >>> 1) << Integer.SIZE | other >>> 1, weight);
    }
  }
}

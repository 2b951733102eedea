package org.crosscut.spectral.sparsify.slow;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.sparsify.rows.Coins;
import org.crosscut.spectral.sparsify.rows.Magnitudes;

/**
 * A rough sample of the pairs inside one {@link Stretch}, as rows in the heap. Accounts are
 * numbered by their place there, and weights are in quanta. One thread uses it, for stretch after
 * stretch.
 *
 * <p>A light pair is dropped or raised to the quantum, and a heavy one is cut down to a few. So no
 * cut grows in expectation, and what is well joined here is well joined in the share.
 */
final class Net {
  private static final double PAIRS_AN_ACCOUNT = 3.5;

  /** Heavier pairs would be slow modes of their own, and blur all their neighbours. */
  private static final float MOST_QUANTA = 4;

  // An entry is the other end above its weight in steps.
  static final int WEIGHT_BITS = 8;
  private static final int STEPS_A_QUANTUM = 16;

  // The quantum is fitted to so many pairs from each of so many chunks.
  private static final int FITTED_PAIRS = 128;
  private static final int FITTED_CHUNKS = 16;

  /**
   * By account, the true weight that was cut from its heavy pairs, less that of its pairs with the
   * stretch's other tiles.
   */
  final float[] excess;

  private final int[] start;
  private final Coins coins = new Coins();
  private final int[] places = new int[Tile.CHUNK];
  private long[] pairs = {};
  private int[] entries = {};
  private int size;
  private int accounts;
  private float quantum;

  Net(int mostAccounts) {
    this.start = new int[mostAccounts + 2];
    this.excess = new float[mostAccounts];
  }

  void draw(Stretch stretch, long seed) {
    accounts = stretch.accounts();
    quantum = fitQuantum(stretch);
    size = 0;
    Arrays.fill(start, 0, accounts + 2, 0);
    Arrays.fill(excess, 0, accounts, 0);
    int from = stretch.from();
    stretch.read(tile -> {
      discount(tile.isInside() ? 0 : tile.size(), tile.near, tile.far, from, tile.weight);
      coins.toss(tile.size(), tile.near, tile.far, seed, places);
      flagKeptInPlace(tile.size(), tile.weight, 1 / quantum, places);
      tile.keepInPlace(Columns.listInPlace(tile.size(), places), places);
      if (size + tile.size() > pairs.length) {
        pairs = Arrays.copyOf(pairs, size + size / 2 + tile.size());
      }
      add(tile.size(), tile.near, tile.far, from, tile.weight);
    });
    if (2 * size > entries.length) {
      entries = new int[2 * pairs.length];
    }
    for (int v = 0; v < accounts; v++) {
      start[v + 2] += start[v + 1];
    }
    placeInRows(size, pairs, start, entries);
  }

  private void discount(int count, int[] near, int[] far, int from, float[] weight) {
    Hoist.arrays(near, far, weight, excess);
    for (int i = 0; i < count; i++) {
      excess[near[i] - from] -= weight[i];
      excess[far[i] - from] -= weight[i];
    }
  }

  /** The one that keeps the wanted number of pairs, and at most half of them. */
  private float fitQuantum(Stretch stretch) {
    int inside = stretch.pairs();
    FloatArrayList some = new FloatArrayList();
    stretch.forEachTile(tile -> {
      for (; tile.next(Tile.INSIDE); tile.skip(inside / Tile.CHUNK / FITTED_CHUNKS)) {
        for (int i = 0; i < tile.size(); i += Math.ceilDiv(tile.size(), FITTED_PAIRS)) {
          some.add(tile.weight[i]);
        }
      }
    });
    float[] weights = some.toFloatArray();
    double wanted = weights.length * Math.min(0.5, PAIRS_AN_ACCOUNT * accounts / inside);
    int low = Note.level(Float.MIN_NORMAL);
    for (int high = Note.level(Float.MAX_VALUE); high - low > 1; ) {
      int middle = (low + high) / 2;
      if (keptOf(weights, 1 / Note.of(middle, 0)) >= wanted) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return Note.of(low, 0);
  }

  private static float keptOf(float[] weights, float rate) {
    float kept = 0;
    for (float weight : weights) {
      kept += Magnitudes.min(1, weight * rate);
    }
    return kept;
  }

  private static void flagKeptInPlace(int size, float[] weight, float rate, int[] coin) {
    Hoist.arrays(coin, weight);
    for (int i = 0; i < size; i++) {
      coin[i] = ((coin[i] >>> 2) - (int) (Math.min(weight[i] * rate, 1) * 0x1p30f)) >>> 31;
    }
  }

  private void add(int count, int[] near, int[] far, int from, float[] weight) {
    float most = MOST_QUANTA * quantum;
    float rate = 1 / quantum;
    Hoist.arrays(near, far, weight, pairs, start);
    for (int i = 0, first = size; i < count; i++) {
      int u = near[i] - from;
      int v = far[i] - from;
      float quanta = Magnitudes.max(1, Magnitudes.min(weight[i] * rate, MOST_QUANTA));
      pairs[first + i] =
          (long) u << Integer.SIZE | v << WEIGHT_BITS | (int) (quanta * STEPS_A_QUANTUM);
      start[u + 2]++;
      start[v + 2]++;
      places[i] = Magnitudes.oneIfBelow(most, weight[i]);
    }
    size += count;
    for (int i = 0, heavy = Columns.listInPlace(count, places); i < heavy; i++) {
      excess[near[places[i]] - from] += weight[places[i]] - most;
      excess[far[places[i]] - from] += weight[places[i]] - most;
    }
  }

  private static void placeInRows(int size, long[] pairs, int[] next, int[] entries) {
    Hoist.arrays(pairs, next, entries);
    for (int i = 0; i < size; i++) {
      int u = (int) (pairs[i] >>> Integer.SIZE);
      int v = (int) pairs[i] >>> WEIGHT_BITS;
      int steps = steps((int) pairs[i]);
      entries[next[u + 1]++] = v << WEIGHT_BITS | steps;
      entries[next[v + 1]++] = u << WEIGHT_BITS | steps;
    }
  }

  static int steps(int entry) {
    return entry & (1 << WEIGHT_BITS) - 1;
  }

  int accounts() {
    return accounts;
  }

  /** As a true weight. */
  float quantum() {
    return quantum;
  }

  /** By account, its first entry. Its last comes before the next account's first. */
  int[] start() {
    return start;
  }

  int[] entries() {
    return entries;
  }

  int length(int v) {
    return start[v + 1] - start[v];
  }
}

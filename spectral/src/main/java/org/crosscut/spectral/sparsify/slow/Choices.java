package org.crosscut.spectral.sparsify.slow;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.jspecify.annotations.Nullable;

/** One round's search for each set's best leaving pair. */
final class Choices {
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] choice;
  private final int[] rank = new int[Tile.CHUNK];
  private final int[] places = new int[Tile.CHUNK];
  private final int[] seen = new int[Tile.CHUNK];

  private Choices(long[] choice) {
    this.choice = choice;
  }

  /**
   * By set, the rank of that pair above the set that it leads to, or zero.
   *
   * @param set by account, or null while each is its own
   */
  static long[] among(Pairs candidates, int @Nullable [] set, int sets) {
    long[] choice = new long[sets];
    if (set == null) {
      // No other thread writes at a tile's accounts in this pass.
      candidates.pass(tile -> new Choices(choice).offerInside(tile));
    }
    candidates.pass(tile -> new Choices(choice).offer(tile, set));
    return choice;
  }

  private void offerInside(Tile tile) {
    while (tile.next(Tile.INSIDE)) {
      Candidates.ranks(tile.size(), tile.weightBits, rank);
      raiseAlone(tile.size(), tile.near, tile.far, rank, choice);
      raiseAlone(tile.size(), tile.far, tile.near, rank, choice);
    }
  }

  private void offer(Tile tile, int @Nullable [] set) {
    while (tile.next(set == null ? Tile.LATER : Tile.ALL)) {
      if (set != null) {
        Columns.lookUp(tile.size(), set, tile.near, tile.near);
        Columns.lookUp(tile.size(), set, tile.far, tile.far);
      }
      Candidates.ranks(tile.size(), tile.weightBits, rank);
      raise(tile.size(), tile.near, tile.far);
    }
  }

  private static void raiseAlone(int size, int[] end, int[] other, int[] rank, long[] choice) {
    Hoist.arrays(end, other, rank, choice);
    for (int i = 0; i < size; i++) {
      choice[end[i]] = Heaviest.larger(choice[end[i]], (long) rank[i] << Integer.SIZE | other[i]);
    }
  }

  private void raise(int size, int[] near, int[] far) {
    bestRanks(size, near, choice, seen);
    bestRanks(size, far, choice, places);
    flagRivalsInPlace(size, near, far, rank, seen, places);
    for (int rival = 0, count = Columns.listInPlace(size, places); rival < count; rival++) {
      int i = places[rival];
      raise(near[i], (long) rank[i] << Integer.SIZE | far[i]);
      raise(far[i], (long) rank[i] << Integer.SIZE | near[i]);
    }
  }

  /** Looks again rather than test the swap, whose rare failure would discard compiled code. */
  private void raise(int set, long offer) {
    for (long before; (before = choice[set]) < offer; ) {
      long _ = (long) LONGS.compareAndExchange(choice, set, before, offer);
    }
  }

  private static void bestRanks(int size, int[] set, long[] choice, int[] into) {
    Hoist.arrays(set, choice, into);
    for (int i = 0; i < size; i++) {
      into[i] = (int) (choice[set[i]] >>> Integer.SIZE);
    }
  }

  private static void flagRivalsInPlace(
      int size, int[] near, int[] far, int[] rank, int[] atNear, int[] atFar) {
    Hoist.arrays(near, far, rank, atNear, atFar);
    for (int i = 0; i < size; i++) {
      atFar[i] = Math.min(near[i] ^ far[i], (rank[i] - Math.min(atNear[i], atFar[i])) >>> 31 ^ 1);
    }
  }
}

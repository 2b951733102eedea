package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.refine.Refinement;

/**
 * Finds the {@link OpenRows} of a tile, and holds them until its next: first those that are awake,
 * and then the others. An instance is one thread's. Its arrays go by a vertex's place in the tile.
 */
final class Sieve {
  // What becomes of a row. The lowest bit says whether it is wanted.
  private static final byte AWAKE = 1;
  private static final byte ASLEEP = 3;

  private final int busyFrom;
  private final boolean wantsFirmIfBusy;
  private final long[] open;
  private final long[] busy;

  // By entry of a chunk.
  private final int[] differs = new int[Tile.CHUNK];
  private final int[] scratch = new int[Tile.CHUNK];

  /** Its weight inside its cluster, and then that outside. */
  private float[] sums = {};

  /** Its pairs, and then where the next goes. */
  private int[] next = {};

  private byte[] fate = {};

  // By wanted row.
  private int[] accounts = {};
  private int[] start = {0};

  private long[] entries = {};
  private int awake;
  private int rows;

  /** It adds to both sets, which are by vertex. */
  Sieve(Pairs pairs, boolean wantsFirmIfBusy, long[] open, long[] busy) {
    this.busyFrom = (int) Refinement.busyFrom(2.0 * pairs.count() / pairs.vertices());
    this.wantsFirmIfBusy = wantsFirmIfBusy;
    this.open = open;
    this.busy = busy;
  }

  static long entry(int target, int weightBits) {
    return (long) target << Integer.SIZE | weightBits;
  }

  void sift(Tile tile, int[] label) {
    int from = tile.from();
    int vertices = tile.to() - from;
    if (next.length < vertices) {
      next = new int[vertices];
      sums = new float[2 * vertices];
      fate = new byte[vertices];
      accounts = new int[vertices];
      start = new int[vertices + 1];
    }
    Arrays.fill(next, 0, vertices, 0);
    Arrays.fill(sums, 0, 2 * vertices, 0);
    Arrays.fill(differs, 0);
    while (tile.next()) {
      if (!tile.isOfGhosts()) {
        Columns.lookUp(tile.size(), label, tile.near, scratch);
        Columns.lookUp(tile.size(), label, tile.far, differs);
        compareInPlace(tile.size(), scratch, differs);
      }
      add(tile.size(), tile.near, from, tile.weight);
      if (tile.isInside()) add(tile.size(), tile.far, from, tile.weight);
    }
    choose(from, vertices, tile.isOfGhosts() || wantsFirmIfBusy);
    rows = 0;
    layOut(from, vertices, AWAKE);
    awake = rows;
    layOut(from, vertices, ASLEEP);
    entries = LongArrays.grow(entries, start[rows], 0);
    for (tile.rewind(); rows > 0 && tile.next(); ) {
      copy(tile, tile.near, tile.far);
      if (tile.isInside()) copy(tile, tile.far, tile.near);
    }
  }

  private static void compareInPlace(int size, int[] one, int[] other) {
    Hoist.arrays(one, other);
    for (int i = 0; i < size; i++) {
      other[i] = -(one[i] ^ other[i]) >>> 31;
    }
  }

  private void add(int size, int[] end, int from, float[] weight) {
    int[] outside = differs;
    float[] byPlace = sums;
    int[] counts = next;
    Hoist.arrays(end, outside, byPlace, counts, weight);
    for (int i = 0; i < size; i++) {
      int place = end[i] - from;
      byPlace[2 * place + outside[i]] += weight[i];
      counts[place]++;
    }
  }

  private void choose(int from, int vertices, boolean wantsAllBusy) {
    long word = 0;
    for (int place = 0; place < vertices; place++) {
      float inside = sums[2 * place];
      float all = inside + sums[2 * place + 1];
      int isOpen = Refinement.isFirm(inside, all) ? 0 : 1;
      fate[place] = (byte) (-isOpen & (Refinement.isSettled(inside, all) ? ASLEEP : AWAKE));
      if (next[place] > busyFrom && (wantsAllBusy || isOpen > 0)) {
        fate[place] = AWAKE;
        Bits.add(busy, from + place);
      }
      word |= (long) isOpen << (from + place);
      if ((from + place + 1) % Long.SIZE == 0 || place + 1 == vertices) {
        Bits.addWord(open, from + place, word);
        word = 0;
      }
    }
  }

  private void layOut(int from, int vertices, byte chosen) {
    int first = rows;
    for (int place = 0; place < vertices && rows < accounts.length; place++) {
      accounts[rows] = from + place;
      rows += ((fate[place] ^ chosen) - 1) >>> 31;
    }
    for (int row = first; row < rows; row++) {
      int place = accounts[row] - from;
      start[row + 1] = start[row] + next[place];
      next[place] = start[row];
    }
  }

  private void copy(Tile tile, int[] end, int[] other) {
    int from = tile.from();
    byte[] fates = fate;
    int[] chosen = scratch;
    Hoist.arrays(end, fates, chosen);
    int count = 0;
    for (int i = 0, size = tile.size(); i < size; i++) {
      chosen[count] = i;
      count += fates[end[i] - from] & 1;
    }
    int[] places = next;
    long[] into = entries;
    int[] weightBits = tile.weightBits;
    Hoist.arrays(other, places, into, weightBits);
    for (int i = 0; i < count; i++) {
      int entry = chosen[i];
      into[places[end[entry] - from]++] = entry(other[entry], weightBits[entry]);
    }
  }

  int awake() {
    return awake;
  }

  int rows() {
    return rows;
  }

  int[] accounts() {
    return accounts;
  }

  /** Where each row's entries begin, and then their end. */
  int[] start() {
    return start;
  }

  long[] entries() {
    return entries;
  }
}

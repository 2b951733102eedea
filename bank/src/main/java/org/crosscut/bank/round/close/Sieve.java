package org.crosscut.bank.round.close;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.crosscut.bank.round.build.Bits;
import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.Pairs;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.spectral.refine.Refinement;

/**
 * Finds the {@link OpenRows} of a tile, and holds those that are awake until its next. An instance
 * is one thread's. Its arrays go by a vertex's place in the tile.
 */
final class Sieve {
  private final int busyFrom;
  private final boolean wantsFirmIfBusy;
  private final long[] open;
  private final long[] busy;

  // By entry of a chunk.
  private final int[] differs = new int[Tile.CHUNK];
  private final int[] scratch = new int[Tile.CHUNK];

  /** Where its next entry goes. */
  private int[] next = {};

  /** One if its row is wanted. */
  private byte[] wanted = {};

  // By wanted row.
  private int[] accounts = {};
  private int[] start = {0};

  private long[] entries = {};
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

  static int target(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Adds the entries of some kinds to the survey's weights outside. */
  void weigh(Tile tile, int kinds, Survey survey, int[] label) {
    while (tile.next(kinds)) {
      Columns.lookUp(tile.size(), label, tile.far, differs);
      Columns.lookUp(tile.size(), label, tile.near, scratch);
      compareInPlace(tile.size(), scratch, differs);
      tile.keepInPlace(Columns.listInPlace(tile.size(), differs), differs);
      survey.addOutside(tile);
    }
  }

  /** Takes the rows that are unsettled by the survey, and those of busy vertices. */
  void sift(Tile tile, Survey survey) {
    begin(survey);
    choose(tile.from(), survey, tile.isOfGhosts() || wantsFirmIfBusy);
    copyWanted(tile);
  }

  /** Takes the rows of the vertices in a set instead. */
  void fetch(Tile tile, Survey survey, long[] vertices) {
    begin(survey);
    for (int v = tile.from(); v < tile.to(); v++) {
      wanted[v - tile.from()] = (byte) (vertices[v >>> 6] >>> v & 1);
    }
    copyWanted(tile);
  }

  private void begin(Survey survey) {
    int vertices = survey.length().length;
    if (next.length < vertices) {
      next = new int[vertices];
      wanted = new byte[vertices];
      accounts = new int[vertices];
      start = new int[vertices + 1];
    }
    System.arraycopy(survey.length(), 0, next, 0, vertices);
  }

  private void copyWanted(Tile tile) {
    layOut(tile.from(), tile.to() - tile.from());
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

  private void choose(int from, Survey survey, boolean wantsAllBusy) {
    int vertices = survey.length().length;
    long word = 0;
    for (int place = 0; place < vertices; place++) {
      float all = survey.weight()[place];
      float inside = all - survey.outside()[place];
      int isOpen = Refinement.isFirm(inside, all) ? 0 : 1;
      wanted[place] = (byte) (survey.isSettled(place) ? 0 : 1);
      if (next[place] > busyFrom && (wantsAllBusy || isOpen > 0)) {
        wanted[place] = 1;
        Bits.add(busy, from + place);
      }
      word |= (long) isOpen << (from + place);
      if ((from + place + 1) % Long.SIZE == 0 || place + 1 == vertices) {
        Bits.addWord(open, from + place, word);
        word = 0;
      }
    }
  }

  private void layOut(int from, int vertices) {
    rows = 0;
    for (int place = 0; place < vertices; place++) {
      accounts[rows] = from + place;
      rows += wanted[place];
    }
    for (int row = 0; row < rows; row++) {
      int place = accounts[row] - from;
      start[row + 1] = start[row] + next[place];
      next[place] = start[row];
    }
  }

  private void copy(Tile tile, int[] end, int[] other) {
    int from = tile.from();
    int[] chosen = scratch;
    flag(tile.size(), end, from, wanted, chosen);
    int count = Columns.listInPlace(tile.size(), chosen);
    int[] places = next;
    long[] into = entries;
    int[] weightBits = tile.weightBits;
    Hoist.arrays(other, places, into, weightBits);
    for (int i = 0; i < count; i++) {
      int entry = chosen[i];
      into[places[end[entry] - from]++] = entry(other[entry], weightBits[entry]);
    }
  }

  private static void flag(int size, int[] end, int from, byte[] byPlace, int[] flags) {
    Hoist.arrays(end, byPlace, flags);
    for (int i = 0; i < size; i++) flags[i] = byPlace[end[i] - from];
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

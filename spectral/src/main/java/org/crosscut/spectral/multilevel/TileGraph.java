package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import org.crosscut.base.Hoist;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Rows;
import org.crosscut.spectral.pass.Marks;

/**
 * One thread's copy of a range of rows, without the edges that lead to others, at four bytes an
 * entry. It is filled anew for each {@link Tile}.
 *
 * <pre>
 * Entry = neighbour:21 vote:10 isFirstOfRow:1
 * </pre>
 *
 * <p>A vote here is the fourth root of a weight, which needs no damping. Every loop over entries is
 * flat: one for each row would mispredict its end, which costs more than the row's work.
 */
final class TileGraph {
  private static final int NEIGHBOUR_SHIFT = 11;

  static final int MOST_ROWS = 1 << (Integer.SIZE - NEIGHBOUR_SHIFT);

  /** Added to a label, this makes an index of {@link Regions#FREE} and {@link Regions#OUT} too. */
  static final int OFFSET = -Regions.FREE;

  private static final int MOST_VOTE = (1 << (NEIGHBOUR_SHIFT - 1)) - 1;
  private static final int USUAL_VOTE = 64;
  private static final int GAUGED_PLACES = 16;

  static final double FEWEST_AT_HOME = 0.25;

  private static final int MOST_STRAYS = 12;

  /** One row in so many shows what the regions keep. */
  private static final int MEASURED_ROW = 16;

  /** One edge in this many is held out of the rows; a power of two. */
  private static final int HELD_OUT = 8;

  // An entry's fate. An edge that is held out is listed at its lower row.
  private static final int KEPT = 1;
  private static final int LISTED = 2;
  private static final int NEAR = Integer.MIN_VALUE;

  // A tally is a voter's stamp, above a sum of votes times appeal, above a label.
  private static final int LABEL_BITS = 11;
  static final int MOST_LABELS = (1 << LABEL_BITS) - OFFSET;
  private static final int STAMP_SHIFT = 50;
  private static final int FULL_APPEAL = 1 << 10;

  int rows;

  /** All rows but each 64 of which hardly any is at home, as at the end of a bank. */
  int inhabited;

  int[] start = new int[1];
  int[] entry = new int[0];

  /** By row: a region, {@link Regions#FREE} or {@link Regions#OUT}. */
  short[] label = new short[0];

  /** The edges that are held out, each as its lower row above its entry. */
  long[] heldOut = new long[0];

  int heldOutCount;

  /** For each 64 rows, the votes of those at home, and the part of it that stays in the tile. */
  private long[] allOfWord = new long[0];

  private long[] nearOfWord = new long[0];

  // By entry of a chunk.
  private int[] vote = new int[0];
  private int[] rowOf = new int[0];
  private int[] fate = new int[0];
  private int[] keptBefore = new int[0];
  private long[] sumsBefore = new long[0];

  static int neighbour(int entry) {
    return entry >>> NEIGHBOUR_SHIFT;
  }

  static int vote(int entry) {
    return entry >>> 1 & MOST_VOTE;
  }

  /**
   * Copies a tile's rows, and returns how many take part: all {@linkplain #inhabited} ones but
   * leaves, and those that may be processors. Those that have {@link Tile#QUORUM} of their votes
   * here are <em>at home</em>, and become free.
   */
  int fill(Rows reader, Tiles.Cut cut, double processorInMeanDegrees) {
    int from = cut.from();
    int length = cut.rows();
    rows = length;
    heldOutCount = 0;
    inhabited = length;
    start = IntArrays.ensureCapacity(start, length + 1, 0);
    label = ShortArrays.ensureCapacity(label, length, 0);
    allOfWord = Marks.none(length);
    nearOfWord = Marks.none(length);
    float scale = gauge(reader, from);
    double most = cut.mostNeighbours();
    long entries = 0;
    int offered = 0;
    for (int v = 0; v < length; v += Graph.ROWS_A_CHUNK) {
      int count = Math.min(length - v, Graph.ROWS_A_CHUNK);
      reader.read(from + v, from + v + count);
      makeRoom(reader.size());
      entry = IntArrays.grow(entry, start[v] + reader.size() + 1);
      toVotes(reader.weight(), reader.size(), scale, vote);
      for (int i = 1; i < count; i++) {
        rowOf[reader.start()[i]]++;
      }
      sift(reader.target(), reader.size(), from, v);
      entries += reader.size();
      double longest = Math.max(most, processorInMeanDegrees * entries / (v + count));
      for (int i = 0; i < count; i += Long.SIZE) {
        offered += finishWord(reader.start(), i, v + i, (int) Math.max(2, longest));
      }
    }
    return offered;
  }

  private void makeRoom(int entries) {
    if (vote.length <= entries) {
      vote = new int[2 * entries + 1];
      rowOf = new int[vote.length];
      fate = new int[vote.length];
      keptBefore = new int[vote.length];
      sumsBefore = new long[vote.length];
    }
  }

  /** The factor that gives the median of a few weights the usual vote. */
  private float gauge(Rows reader, int from) {
    reader.clear();
    for (int v = 0; v < rows; v += 1 + rows / GAUGED_PLACES) {
      reader.add(from + v, from + v + 1);
    }
    Arrays.sort(reader.weight(), 0, reader.size());
    float median = reader.size() == 0 ? 1 : reader.weight()[reader.size() / 2];
    return USUAL_VOTE / (float) Math.sqrt(Math.sqrt(median));
  }

  /** A {@link Graph.Weigher} that gives such votes, and needs nothing of distant neighbours. */
  static void weigh(Rows rows, int[] vertex, int count, float[] scratch) {
    toVotes(rows.weight(), rows.size(), 1);
  }

  private static void toVotes(float[] weight, int size, float scale) {
    Hoist.arrays(weight, weight);
    for (int e = 0; e < size; e++) {
      weight[e] = scale * (float) Math.sqrt((float) Math.sqrt(weight[e]));
    }
  }

  private static void toVotes(float[] weight, int size, float scale, int[] vote) {
    Hoist.arrays(weight, vote);
    toVotes(weight, size, scale);
    for (int e = 0; e < size; e++) {
      vote[e] = (int) weight[e];
    }
    for (int e = 0; e < size; e++) {
      vote[e] = Math.min(MOST_VOTE, vote[e]);
    }
  }

  /**
   * Sorts a chunk's entries into kept, held out and far, and uses the targets up. In one loop its
   * arrays would not fit the registers.
   */
  private void sift(int[] target, int size, int from, int firstRow) {
    toRows(rowOf, size, firstRow);
    pack(target, vote, rowOf, fate, size, from, rows - 1);
    addUp(vote, fate, sumsBefore, size);
    keep(target, fate, size, start[firstRow]);
    holdOut(target, size);
    Arrays.fill(rowOf, 0, size + 1, 0);
  }

  /** Given how many rows begin at each entry. */
  private static void toRows(int[] row, int size, int firstRow) {
    for (int e = 0, v = firstRow; e < size; e++) {
      v += row[e];
      row[e] = v;
    }
  }

  private static void pack(
      int[] target, int[] vote, int[] row, int[] fate, int size, int from, int last) {
    Hoist.arrays(target, vote, row, fate);
    for (int e = 0; e < size; e++) {
      int other = target[e] - from;
      int inside = ~(other | (last - other)) >> 31;
      int isHeld = (((row[e] + other) & (HELD_OUT - 1)) - 1) >> 31;
      fate[e] = inside & (NEAR | (~isHeld & KEPT) | (isHeld & (row[e] - other) >> 31 & LISTED));
    }
    for (int e = 0; e < size; e++) {
      target[e] = (target[e] - from) << NEIGHBOUR_SHIFT | vote[e] << 1;
    }
  }

  /** The votes in the tile, above all votes. */
  private static void addUp(int[] vote, int[] fate, long[] before, int size) {
    Hoist.arrays(vote, fate, before);
    long sum = 0;
    for (int e = 0; e < size; e++) {
      before[e] = sum;
      sum += (long) (vote[e] & fate[e] >> 31) << Integer.SIZE | vote[e];
    }
    before[size] = sum;
  }

  private void keep(int[] packed, int[] fates, int size, int first) {
    int[] kept = entry;
    int[] before = keptBefore;
    Hoist.arrays(packed, fates, kept, before);
    int at = first;
    for (int e = 0; e < size; e++) {
      before[e] = at;
      kept[at] = packed[e];
      at += fates[e] & KEPT;
    }
    before[size] = at;
  }

  private void holdOut(int[] packed, int size) {
    int[] listed = fate;
    int count = 0;
    for (int e = 0; e < size; e++) {
      int isListed = (listed[e] & LISTED) >> 1;
      listed[count] = e;
      count += isListed;
    }
    heldOut = LongArrays.grow(heldOut, heldOutCount + count);
    for (int i = 0; i < count; i++) {
      heldOut[heldOutCount++] =
          (long) rowOf[listed[i]] << Integer.SIZE | Integer.toUnsignedLong(packed[listed[i]]);
    }
  }

  /** For 64 rows, from a place in the chunk on. Returns how many take part. */
  private int finishWord(int[] begin, int place, int firstRow, int longest) {
    int end = Math.min(rows, firstRow + Long.SIZE);
    int offered = 0;
    int atHome = 0;
    for (int i = place, v = firstRow; v < end; i++, v++) {
      long sums = sumsBefore[begin[i + 1]] - sumsBefore[begin[i]];
      long near = sums >>> Integer.SIZE;
      long all = Integer.toUnsignedLong((int) sums);
      boolean isFree = Integer.compareUnsigned(begin[i + 1] - begin[i] - 2, longest - 2) <= 0;
      entry[start[v]] |= 1;
      start[v + 1] = keptBefore[begin[i + 1]];
      offered += isFree ? 1 : 0;
      label[v] = Regions.OUT;
      if (isFree && near > Tile.QUORUM * all) {
        label[v] = Regions.FREE;
        atHome++;
        allOfWord[v >>> 6] += all;
        nearOfWord[v >>> 6] += near;
      }
    }
    if (atHome >= FEWEST_AT_HOME * offered) {
      return offered;
    }
    Arrays.fill(label, firstRow, end, (short) Regions.OUT);
    inhabited -= end - firstRow;
    return 0;
  }

  /** Of the votes of those at home among 64 rows, the share that stays in the tile. */
  double nearShare(int word) {
    return nearOfWord[word] / (1.0 + allOfWord[word]);
  }

  /** By label plus {@link #OFFSET}, for so many regions. */
  int[] sizes(int regions) {
    int[] size = new int[OFFSET + regions];
    for (int v = 0; v < rows; v++) {
      size[OFFSET + label[v]]++;
    }
    return size;
  }

  /** Of the votes between regions that are not held out, about the share inside one. */
  double keptShare() {
    long kept = 0;
    long all = 1;
    for (int v = 0; v < rows; v += MEASURED_ROW) {
      for (int e = start[v]; label[v] >= 0 && e < start[v + 1]; e++) {
        int other = label[neighbour(entry[e])];
        all += other < 0 ? 0 : vote(entry[e]);
        kept += other == label[v] ? vote(entry[e]) : 0;
      }
    }
    return (double) kept / all;
  }

  /** Sets all rows free again that are at home. */
  void clear() {
    for (int v = 0; v < rows; v++) {
      label[v] = (short) (label[v] == Regions.OUT ? Regions.OUT : Regions.FREE);
    }
  }

  /** Joins regions. */
  void renumber(int[] number) {
    renumber(label, rows, number);
  }

  /** The same for so many labels. Negative ones stay. */
  static void renumber(short[] label, int rows, int[] number) {
    short[] newOfOld = new short[OFFSET + number.length];
    for (int old = -OFFSET; old < number.length; old++) {
      newOfOld[OFFSET + old] = (short) (old < 0 ? old : number[old]);
    }
    for (int v = 0; v < rows; v++) {
      label[v] = newOfOld[OFFSET + label[v]];
    }
  }

  /**
   * Each row at home takes the region with most votes, 64 rows at a time, so that it hears of those
   * before it. Returns the number of moves.
   *
   * @param appeal by region, of which there are about 1,000 at most, a factor of up to 1 on its
   *     votes
   */
  int sweep(double[] appeal) {
    return sweep(appeal, false);
  }

  /**
   * The same among so many whole communities. Where nearly all of 64 rows are in one, the order
   * confirms their votes, and only the others vote again.
   */
  void sweepStrays(int regions) {
    double[] appeal = new double[regions];
    Arrays.fill(appeal, 1);
    var _ = sweep(appeal, true);
  }

  private int sweep(double[] appeal, boolean onlyStrays) {
    long[] tally = new long[1 << LABEL_BITS];
    int[] factor = new int[tally.length];
    for (int region = 0; region < appeal.length; region++) {
      factor[OFFSET + region] = (int) Math.ceil(FULL_APPEAL * appeal[region]) << LABEL_BITS;
    }
    int moves = 0;
    for (int from = 0; from < rows; from += Long.SIZE) {
      if (from % Graph.PAGE_ROWS == 0) {
        Arrays.fill(tally, 0, OFFSET + appeal.length, 0);
      }
      int to = Math.min(rows, from + Long.SIZE);
      long strays = onlyStrays ? strays(from, to) : -1;
      if (Long.bitCount(strays) > MOST_STRAYS) {
        moves += poll(from, to, tally, factor);
        continue;
      }
      for (; strays != 0; strays &= strays - 1) {
        int v = from + Long.numberOfTrailingZeros(strays);
        moves += poll(v, v + 1, tally, factor);
      }
    }
    return moves;
  }

  /** Marks those of up to 64 rows at home that differ from most, or at least very many. */
  private long strays(int from, int to) {
    int third = (to - from) / 3;
    int usual = label[from] == label[from + third] ? label[from] : label[from + 2 * third];
    long strays = 0;
    for (int v = from; v < to; v++) {
      strays |= (label[v] != usual && label[v] != Regions.OUT ? 1L : 0L) << v;
    }
    return usual == Regions.FREE ? -1 : strays;
  }

  private int poll(int from, int to, long[] tally, int[] factor) {
    count(start[from], start[to], (long) (from % Graph.PAGE_ROWS) << STAMP_SHIFT, tally, factor);
    return move(from, to);
  }

  /**
   * Notes the best tally so far at each entry. Stamps ascend, so a maximum forgets the rows before.
   */
  private void count(int from, int to, long firstStamp, long[] tally, int[] factor) {
    int[] entries = entry;
    short[] labels = label;
    long[] bestSoFar = sumsBefore;
    int[] heard = vote;
    Hoist.arrays(entries, labels, heard);
    Hoist.arrays(bestSoFar, tally, factor);
    // Alone in a loop, the reads of labels overlap.
    for (int e = 0; e < to - from; e++) {
      int packed = entries[from + e];
      heard[e] =
          (OFFSET + labels[neighbour(packed)]) << NEIGHBOUR_SHIFT
              | (packed & ((1 << NEIGHBOUR_SHIFT) - 1));
    }
    long stamp = firstStamp;
    long best = 0;
    for (int e = 0; e < to - from; e++) {
      int packed = heard[e];
      int region = neighbour(packed);
      stamp += (long) (packed & 1) << STAMP_SHIFT;
      long sum = Math.max(tally[region], stamp | region) + (long) vote(packed) * factor[region];
      tally[region] = sum;
      best = Math.max(best, sum);
      bestSoFar[e] = best;
    }
  }

  private int move(int from, int to) {
    int moves = 0;
    for (int v = from, first = start[from]; v < to; v++) {
      if (label[v] != Regions.OUT && start[v + 1] > start[v]) {
        long best = sumsBefore[start[v + 1] - 1 - first];
        int winner = ((int) best & ((1 << LABEL_BITS) - 1)) - OFFSET;
        if (winner >= 0) {
          moves += -((winner ^ label[v]) & Character.MAX_VALUE) >>> 31;
          label[v] = (short) winner;
        }
      }
    }
    return moves;
  }
}

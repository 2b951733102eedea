package org.crosscut.graph.pairs;

import java.nio.LongBuffer;
import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Sorts a tile's lanes. One thread uses it.
 *
 * <p>Two digits sort each of its {@link Cells} nearly, and few entries are left to move.
 */
final class LaneSorter {
  private static final int MOST_DIGIT_BITS = 12;
  private static final int LONGEST_INSERTION = 32;

  /** Two digits tell apart 2<sup>this</sup> times as many places as a cell has entries. */
  private static final int SPARE_BITS = 9;

  private final Cells cells = new Cells();
  private final int[] near = new int[Tile.CHUNK];
  private final int[] far = new int[Tile.CHUNK];
  private final int[] weightBits = new int[Tile.CHUNK];
  private final float[] weight = new float[Tile.CHUNK];
  private final int[] lowNext = new int[1 << MOST_DIGIT_BITS];
  private final int[] highNext = new int[1 << MOST_DIGIT_BITS];
  private long[] entries = {};
  private long[] spare = {};

  /** Empties a lane, and returns its entries in an order that depends on them alone. */
  long[] sorted(Lane lane) {
    entries = new long[lane.size()];
    spare = new long[entries.length];
    LongBuffer all = LongBuffer.wrap(entries);
    lane.drain(spare, (some, size) -> all.put(some, 0, size));
    var _ = sort(0, entries.length);
    return entries;
  }

  /** Empties one tile's lanes into its writer, and adds up repeats. */
  void write(Tiles tiles, int tile, Lane[] bySpan, TileWriter out) {
    cells.fill(tiles, tile, bySpan);
    // The first entries may be those of earlier cells, too few for a chunk.
    for (int cell = 0, held = 0; cell < cells.count(); cell++) {
      int end = append(cell, held);
      if (end == 0) continue;
      int first = cells.kind(cell, entries[0]) == cells.kind(cell, entries[end - 1]) ? 0 : held;
      held = cells.endsSpan(cell) ? 0 : (end - first) % Tile.CHUNK;
      pack(cell, 0, first, tiles.from(tile), out);
      pack(cell, first, end - held, tiles.from(tile), out);
      if (held < end) System.arraycopy(entries, end - held, entries, 0, held);
    }
  }

  /** Of one kind, and of this cell's strip and span. */
  private void pack(int cell, int from, int to, int firstNear, TileWriter out) {
    for (int first = from; first < to; first += Tile.CHUNK) {
      int count = Math.min(to - first, Tile.CHUNK);
      Lane.nearEnds(entries, first, count, firstNear, near);
      Lane.farEnds(entries, first, count, cells.firstFar(cell), far);
      Lane.weightBits(entries, first, count, weightBits);
      Columns.toFloats(count, weightBits, weight);
      out.add(cells.kind(cell, entries[first]), count, near, far, weight);
    }
  }

  /** Puts a cell's pairs in order after the first entries, and returns their end. */
  private int append(int cell, int from) {
    int to = from + cells.size(cell);
    if (entries.length < to) {
      entries = Arrays.copyOf(entries, to + to / 8);
      spare = new long[entries.length];
    }
    cells.copy(cell, entries, from);
    int first = cells.firstPlace(cell, 0);
    int idleBits =
        Chunk.bitsBelow(Tiles.MAX_VERTICES) - Chunk.bitsBelow(cells.firstPlace(cell, 1) - first);
    Lane.spreadInPlace(entries, from, to, first, idleBits);
    if (sort(from, to)) to = addRepeatsInPlace(entries, from, to);
    Lane.unspreadInPlace(entries, from, to, first, idleBits);
    return to;
  }

  /** Repeats are by weight. Returns false only if there are none. */
  private boolean sort(int from, int to) {
    int size = to - from;
    if (size < 2) {
      return false;
    }
    int bits = Math.min(MOST_DIGIT_BITS, (Chunk.bitsBelow(size) + SPARE_BITS) / 2);
    int top = Long.SIZE - Long.numberOfLeadingZeros(varyingBits(entries, from, to));
    int shift = Math.max(0, top - 2 * bits);
    count(entries, from, to, shift, bits, lowNext, highNext);
    deal(entries, from, to, shift, (1 << bits) - 1, lowNext, spare);
    deal(spare, 0, size, shift + bits, (1 << bits) - 1, highNext, entries);
    boolean mayRepeat = false;
    int count = listLate(entries, from, to, spare);
    for (int late = 0, done = from; late < count; late++) {
      int i = (int) spare[late];
      if (i <= done) continue;
      if (i - from < LONGEST_INSERTION || entries[i - LONGEST_INSERTION] <= entries[i]) {
        mayRepeat |= insert(entries, from, i);
      } else {
        done = sortAround(entries, from, i, to, shift);
        mayRepeat = true;
      }
    }
    return mayRepeat;
  }

  /** Lists the entries whose pairs are not after all before them, with no branch on that. */
  private static int listLate(long[] entries, int from, int to, long[] places) {
    Hoist.arrays(entries, places);
    long highest = entries[from] >> Pairs.WEIGHT_BITS;
    int count = 0;
    for (int i = from + 1; i < to; i++) {
      long lag = highest - (entries[i] >> Pairs.WEIGHT_BITS);
      long rises = lag >> Long.SIZE - 1;
      places[count] = i;
      count += 1 + (int) rises;
      highest -= lag & rises;
    }
    return count;
  }

  /** The first entry whose pair is not after that of the entry before it. */
  private static int nextNotRising(long[] entries, int from, int to) {
    long before = entries[from - 1] >> Pairs.WEIGHT_BITS;
    for (int i = from; i < to; i++) {
      long pair = entries[i] >> Pairs.WEIGHT_BITS;
      if (pair <= before) return i;
      before = pair;
    }
    return to;
  }

  /** Moves an entry back to its place, and returns whether its pair is there already. */
  private static boolean insert(long[] entries, int from, int at) {
    long entry = entries[at];
    int first = at;
    for (; first > from && entries[first - 1] > entry; first--) {
      entries[first] = entries[first - 1];
    }
    boolean repeats = Lane.isSamePair(entry, entries[first]);
    entries[first] = entry;
    return repeats || (first > from && Lane.isSamePair(entry, entries[first - 1]));
  }

  /** Sorts all entries that have one's digits, and returns the place of the last. */
  private static int sortAround(long[] entries, int from, int at, int to, int shift) {
    long entry = entries[at];
    int first = at;
    while (first > from && (entries[first - 1] ^ entry) >>> shift == 0) {
      first--;
    }
    int end = at;
    while (end < to && (entries[end] ^ entry) >>> shift == 0) {
      end++;
    }
    Arrays.sort(entries, first, end);
    return end - 1;
  }

  /** Returns the end of those that are left. */
  private static int addRepeatsInPlace(long[] entries, int from, int to) {
    int kept = from;
    for (int i = from; i < to; ) {
      int end = nextNotRising(entries, i + 1, to);
      System.arraycopy(entries, i, entries, kept, end - i);
      kept += end - i;
      long entry = entries[kept - 1];
      double sum = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
      for (i = end; i < to && Lane.isSamePair(entry, entries[i]); i++) {
        sum += Pairs.weightOf((int) entries[i] & Pairs.WEIGHT_MASK);
      }
      entries[kept - 1] = entry & ~Pairs.WEIGHT_MASK | Pairs.codeOf((float) sum);
    }
    return kept;
  }

  private static long varyingBits(long[] entries, int from, int to) {
    long first = entries[from];
    long any = 0;
    for (int i = from; i < to; i++) {
      any |= entries[i] ^ first;
    }
    return any;
  }

  /**
   * Leaves the first place of each low digit, from zero, and of each high one, from {@code from}.
   */
  private static void count(
      long[] entries, int from, int to, int shift, int bits, int[] low, int[] high) {
    int mask = (1 << bits) - 1;
    Hoist.arrays(entries, low, high);
    Arrays.fill(low, 0, mask + 1, 0);
    Arrays.fill(high, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      int digits = digits(entries[i], shift);
      low[digits & mask]++;
      high[digits >>> bits & mask]++;
    }
    toStartsInPlace(mask + 1, 0, low);
    toStartsInPlace(mask + 1, from, high);
  }

  private static int digits(long entry, int shift) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> shift);
  }

  private static void toStartsInPlace(int digits, int place, int[] counts) {
    for (int digit = 0; digit < digits; digit++) {
      int count = counts[digit];
      counts[digit] = place;
      place += count;
    }
  }

  private static void deal(
      long[] entries, int from, int to, int shift, int mask, int[] next, long[] into) {
    Hoist.arrays(entries, next, into);
    for (int i = from; i < to; i++) {
      long entry = entries[i];
      into[next[digits(entry, shift) & mask]++] = entry;
    }
  }
}

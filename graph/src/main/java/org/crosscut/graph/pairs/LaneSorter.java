package org.crosscut.graph.pairs;

import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * Sorts a tile's lanes. One thread uses it.
 *
 * <p>It deals the entries into <em>cells</em> that fit the cache: by strip, by kind, and inside the
 * tile by ranges of far ends. Two digits then sort a cell nearly, and few entries are left to move.
 */
final class LaneSorter {
  private static final int MOST_DIGIT_BITS = 12;
  private static final int LONGEST_INSERTION = 32;

  /** Two digits tell apart 2<sup>this</sup> times as many places as a cell has entries. */
  private static final int SPARE_BITS = 8;

  /** A cell inside the tile has 2<sup>this</sup> far ends. */
  private static final int RANGE_BITS = 13;

  private static final int RANGES = Tiles.MAX_VERTICES >> RANGE_BITS;

  /** Of one strip and span: the earlier tiles, the ranges, the later tiles and the ghosts. */
  private static final int CELLS = RANGES + 3;

  private final int[] near = new int[Tile.CHUNK];
  private final int[] far = new int[Tile.CHUNK];
  private final float[] weight = new float[Tile.CHUNK];
  private final int[] lowNext = new int[1 << MOST_DIGIT_BITS];
  private final int[] highNext = new int[1 << MOST_DIGIT_BITS];
  private long[] entries = {};
  private long[] spare = {};
  private char[] cellOf = {};

  /** Empties a lane, and returns its entries in an order that depends on them alone. */
  long[] sorted(Lane lane) {
    entries = new long[lane.size()];
    spare = new long[entries.length];
    lane.drain(entries);
    sort(0, entries.length);
    return entries;
  }

  /** Empties one tile's lanes into its writer, and adds up repeats. */
  void write(Tiles tiles, int tile, Lane[] bySpan, TileWriter out) {
    int from = tiles.from(tile);
    int to = tiles.to(tile);
    int strips = (to - 1) / Tile.STRIP - from / Tile.STRIP + 1;
    entries = withRoom(entries, Arrays.stream(bySpan).mapToInt(Lane::size).sum());
    int[][] starts = new int[bySpan.length][strips * CELLS + 1];
    for (int span = 0, dealt = 0; span < bySpan.length; span++) {
      int size = bySpan[span].size();
      int base = span << Lane.SPAN_BITS;
      spare = withRoom(spare, size);
      bySpan[span].drain(spare);
      var cells =
          new Cells(from % Tile.STRIP, from - base, to - base, Math.max(to, tiles.own()) - base);
      starts[span][0] = dealt;
      cellOf = size <= cellOf.length ? cellOf : new char[spare.length];
      cells.find(spare, size, cellOf, starts[span]);
      deal(spare, size, cellOf, starts[span].clone(), entries);
      dealt += size;
    }
    for (int strip = 0; strip < strips; strip++) {
      for (int span = 0; span < bySpan.length; span++) {
        for (int cell = 0, at = strip * CELLS; cell < CELLS; cell++, at++) {
          write(
              kindOf(cell),
              starts[span][at],
              starts[span][at + 1],
              from,
              span << Lane.SPAN_BITS,
              out);
        }
      }
    }
  }

  private static long[] withRoom(long[] array, int size) {
    return size <= array.length ? array : new long[size + size / 8];
  }

  private static int kindOf(int cell) {
    return switch (cell) {
      case 0 -> Tile.EARLIER;
      case RANGES + 1 -> Tile.LATER;
      case RANGES + 2 -> Tile.GHOSTS;
      default -> Tile.INSIDE;
    };
  }

  /** The tile begins so far into its first strip. The other three are far ends in one span. */
  private record Cells(int intoStrip, int from, int to, int ghosts) {
    /** Given where the first cell starts, leaves where each does. */
    void find(long[] entries, int size, char[] cellOf, int[] starts) {
      int[] place = new int[Tile.CHUNK];
      int[] cell = new int[Tile.CHUNK];
      for (int first = 0; first < size; first += Tile.CHUNK) {
        int count = Math.min(Tile.CHUNK, size - first);
        split(entries, first, count, place, cell);
        cellsInPlace(count, place, cell);
        note(count, cell, first, cellOf, starts);
      }
      for (int i = 1; i < starts.length; i++) {
        starts[i] += starts[i - 1];
      }
    }

    private static void split(long[] entries, int first, int count, int[] place, int[] far) {
      Hoist.arrays(entries, place, far);
      for (int i = 0; i < count; i++) {
        place[i] = place(entries[first + i]);
        far[i] = far(entries[first + i]);
      }
    }

    private void cellsInPlace(int count, int[] place, int[] far) {
      Hoist.arrays(place, far);
      for (int i = 0; i < count; i++) {
        int inside = Math.min(((far[i] - from) >> RANGE_BITS) + 1, RANGES);
        int cell =
            Math.max(inside, (to - 1 - far[i]) >> 31 & RANGES + 1) + ((ghosts - 1 - far[i]) >>> 31);
        far[i] = ((place[i] + intoStrip) >>> Tile.STRIP_BITS) * CELLS + cell;
      }
    }

    private static void note(int count, int[] cell, int first, char[] cellOf, int[] sizes) {
      Hoist.arrays(cell, cellOf, sizes);
      for (int i = 0; i < count; i++) {
        cellOf[first + i] = (char) cell[i];
        sizes[cell[i] + 1]++;
      }
    }
  }

  private static void deal(long[] entries, int size, char[] cellOf, int[] next, long[] into) {
    Hoist.arrays(entries, cellOf, next, into);
    for (int i = 0; i < size; i++) {
      into[next[cellOf[i]]++] = entries[i];
    }
  }

  private void write(int kind, int from, int to, int firstNear, int firstFar, TileWriter out) {
    sort(from, to);
    for (int end = addRepeatsInPlace(entries, from, to); from < end; from += Tile.CHUNK) {
      int count = Math.min(end - from, Tile.CHUNK);
      unpack(entries, from, count, firstNear, firstFar);
      out.add(kind, count, near, far, weight);
    }
  }

  /** Repeats are by weight. */
  private void sort(int from, int to) {
    int size = to - from;
    if (size < 2) {
      return;
    }
    int bits = Math.min(MOST_DIGIT_BITS, (Chunk.bitsBelow(size) + SPARE_BITS) / 2);
    int top = Long.SIZE - Long.numberOfLeadingZeros(varyingBits(entries, from, to));
    int shift = Math.max(0, top - 2 * bits);
    count(entries, from, to, shift, bits, lowNext, highNext);
    deal(entries, from, to, shift, (1 << bits) - 1, lowNext, spare);
    deal(spare, 0, size, shift + bits, (1 << bits) - 1, highNext, entries);
    for (int i = from; (i = nextDescent(entries, i + 1, to)) < to; ) {
      i = settle(entries, from, i, to, shift);
    }
  }

  private static int nextDescent(long[] entries, int from, int to) {
    int i = from;
    while (i < to && entries[i - 1] <= entries[i]) {
      i++;
    }
    return i;
  }

  /**
   * Moves an entry back to its place, or if that is far sorts all that have its digits. Returns the
   * last place that is then in order.
   */
  private static int settle(long[] entries, int from, int at, int to, int shift) {
    long entry = entries[at];
    int first = at;
    if (at - from < LONGEST_INSERTION || entries[at - LONGEST_INSERTION] <= entry) {
      for (; first > from && entries[first - 1] > entry; first--) {
        entries[first] = entries[first - 1];
      }
      entries[first] = entry;
      return at;
    }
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

  private void unpack(long[] sorted, int from, int count, int firstNear, int firstFar) {
    Hoist.arrays(sorted, near, far, weight);
    for (int i = 0; i < count; i++) {
      long entry = sorted[from + i];
      near[i] = firstNear + place(entry);
      far[i] = firstFar + far(entry);
      weight[i] = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
    }
  }

  private static int place(long entry) {
    return (int) (entry >>> Pairs.WEIGHT_BITS) & Tiles.MAX_VERTICES - 1;
  }

  private static int far(long entry) {
    return (int) (entry >>> Lane.FAR_SHIFT) ^ Lane.HALF_SPAN;
  }

  /** Returns the end of those that are left. */
  private static int addRepeatsInPlace(long[] entries, int from, int to) {
    int kept = from;
    for (int i = from; i < to; ) {
      long entry = entries[i++];
      if (i < to && Lane.isSamePair(entry, entries[i])) {
        double sum = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
        while (i < to && Lane.isSamePair(entry, entries[i])) {
          sum += Pairs.weightOf((int) entries[i++] & Pairs.WEIGHT_MASK);
        }
        entry = entry & ~Pairs.WEIGHT_MASK | Pairs.codeOf((float) sum);
      }
      entries[kept++] = entry;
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

package org.crosscut.graph.pairs;

import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * One tile's entries, dealt into <em>cells</em> that fit the cache: by strip, span, kind and range
 * of far ends. Ranges are short inside the tile, and long elsewhere. A cell is a chain of small
 * blocks, so nothing need be counted first, and each page of a lane is dealt as it is read.
 */
final class Cells {
  private static final int BLOCK = 1 << 7;

  /** Half of the cells inside a tile stay empty, so the others have about twice this. */
  private static final int USUAL_ENTRIES = 1 << 13;

  private final int[] place = new int[Tile.CHUNK];
  private final int[] cellOf = new int[Tile.CHUNK];
  private long[] page = {};
  private long[] blocks = {};
  private int[] blockBefore = {};
  private int usedBlocks;

  /** By cell, the place after its last entry. Block 0 is never used. */
  private int[] ends = {};

  private int from;
  private int to;
  private int spans;
  private int ofSpan;
  private Ranges ranges = new Ranges(0, 0, 0, 0, 0);

  /** Empties the tile's lanes. */
  void fill(Tiles tiles, int tile, Lane[] bySpan) {
    from = tiles.from(tile);
    to = tiles.to(tile);
    int strips = (to - 1) / Tile.STRIP - from / Tile.STRIP + 1;
    int entries = Arrays.stream(bySpan).mapToInt(Lane::size).sum();
    int wanted = entries / strips / USUAL_ENTRIES + 1;
    ranges =
        new Ranges(
            from,
            to,
            Math.max(to, tiles.own()),
            Chunk.bitsBelow(Math.ceilDiv(to - from, wanted)),
            Chunk.bitsBelow(Math.ceilDiv(tiles.vertices(), wanted / 4 + 1)));
    spans = bySpan.length;
    int outside = (Math.min(tiles.vertices(), 1 << Lane.SPAN_BITS) - 1 >> ranges.longBits) + 3;
    ofSpan = ranges.inside() + outside;
    ends = new int[strips * spans * ofSpan];
    int mostCells = strips * (ranges.inside() + 1 + outside * spans);
    int mostBlocks = 1 + entries / BLOCK + Math.min(entries, mostCells);
    if (blockBefore.length < mostBlocks) {
      blockBefore = new int[mostBlocks + mostBlocks / 8];
      blocks = new long[Math.multiplyExact(blockBefore.length, BLOCK)];
    }
    if (page.length == 0 && entries >= Pages.LONGS) page = new long[Pages.LONGS];
    usedBlocks = 1;
    for (int span = 0; span < spans; span++) {
      int firstCell = span * ofSpan;
      Ranges inSpan = ranges.from(span << Lane.SPAN_BITS);
      bySpan[span].drain(
          page,
          (some, size) -> {
            for (int first = 0; first < size; first += Tile.CHUNK) {
              int count = Math.min(Tile.CHUNK, size - first);
              Lane.nearEnds(some, first, count, from % Tile.STRIP, place);
              Lane.farEnds(some, first, count, 0, cellOf);
              inSpan.toCellsInPlace(count, cellOf);
              addStripsInPlace(count, place, spans * ofSpan, firstCell, cellOf);
              deal(some, first, count, cellOf, ends, blocks);
            }
          });
    }
  }

  /** The first three are far ends. A cell begins at each, and with each range. */
  private record Ranges(int first, int end, int ghosts, int shortBits, int longBits) {
    int inside() {
      return (end - first - 1 >> shortBits) + 1;
    }

    /** For far ends that count from there. */
    Ranges from(int base) {
      return new Ranges(first - base, end - base, ghosts - base, shortBits, longBits);
    }

    void toCellsInPlace(int count, int[] far) {
      int last = end - first - 1;
      Hoist.arrays(far, far);
      for (int i = 0; i < count; i++) {
        int inTile = Math.max(-1, Math.min(far[i] - first, last)) >> shortBits;
        int kindsAhead = (far[i] - end >> 31) + (far[i] - ghosts >> 31);
        far[i] = inTile + kindsAhead + (far[i] >> longBits) + 3;
      }
    }
  }

  private static void addStripsInPlace(int count, int[] place, int each, int first, int[] cell) {
    Hoist.arrays(place, cell);
    for (int i = 0; i < count; i++) cell[i] += (place[i] >>> Tile.STRIP_BITS) * each + first;
  }

  private void deal(long[] entries, int first, int count, int[] cell, int[] next, long[] into) {
    for (int i = 0; (i = dealWhileRoom(entries, first, i, count, cell, next, into)) < count; i++) {
      blockBefore[usedBlocks] = (next[cell[i]] - 1) / BLOCK;
      // Filling it brings it into the cache at once, and not by a miss for each line.
      Arrays.fill(into, usedBlocks * BLOCK, (usedBlocks + 1) * BLOCK, entries[first + i]);
      next[cell[i]] = usedBlocks++ * BLOCK + 1;
    }
  }

  private static int dealWhileRoom(
      long[] entries, int first, int from, int to, int[] cell, int[] next, long[] into) {
    Hoist.arrays(entries, cell, next, into);
    for (int i = from; i < to; i++) {
      int at = next[cell[i]];
      if ((at & BLOCK - 1) == 0) return i;
      next[cell[i]] = at + 1;
      into[at] = entries[first + i];
    }
    return to;
  }

  /** They are numbered in the order of a tile's entries. */
  int count() {
    return ends.length;
  }

  /** Of an entry in the cell. */
  int kind(int cell, long entry) {
    int far = firstFar(cell) + Lane.far(entry);
    if (far < to) return far < from ? Tile.EARLIER : Tile.INSIDE;
    return far < ranges.ghosts ? Tile.LATER : Tile.GHOSTS;
  }

  /** Whether it is the last of its strip and span. */
  boolean endsSpan(int cell) {
    return (cell + 1) % ofSpan == 0;
  }

  /** Of its span. */
  int firstFar(int cell) {
    return cell / ofSpan % spans << Lane.SPAN_BITS;
  }

  /** The place in the tile at which its strip begins, or a later one. */
  int firstPlace(int cell, int stripsOn) {
    int strip = cell / ofSpan / spans + stripsOn;
    return Math.clamp(strip * Tile.STRIP - from % Tile.STRIP, 0, to - from);
  }

  int size(int cell) {
    int size = 0;
    for (int end = ends[cell]; end > BLOCK; end = endBefore(end)) size += (end - 1) % BLOCK + 1;
    return size;
  }

  void copy(int cell, long[] into, int at) {
    for (int end = ends[cell]; end > BLOCK; end = endBefore(end)) {
      int size = (end - 1) % BLOCK + 1;
      System.arraycopy(blocks, end - size, into, at, size);
      at += size;
    }
  }

  private int endBefore(int end) {
    return (blockBefore[(end - 1) / BLOCK] + 1) * BLOCK;
  }
}

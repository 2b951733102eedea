package org.crosscut.graph.pairs;

import java.util.Arrays;
import org.crosscut.base.Hoist;

/**
 * One tile's entries, dealt into <em>cells</em> that fit the cache: by strip, span and kind, and
 * inside the tile by ranges of far ends. A cell is a chain of small blocks, so nothing need be
 * counted first, and each page of a lane is dealt as it is read.
 */
final class Cells {
  private static final int BLOCK = 1 << 8;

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

  private int spans;
  private int ranges;

  /** Empties the tile's lanes. */
  void fill(Tiles tiles, int tile, Lane[] bySpan) {
    int from = tiles.from(tile);
    int to = tiles.to(tile);
    int strips = (to - 1) / Tile.STRIP - from / Tile.STRIP + 1;
    int entries = Arrays.stream(bySpan).mapToInt(Lane::size).sum();
    int rangeBits = Chunk.bitsBelow(Math.ceilDiv(to - from, entries / strips / USUAL_ENTRIES + 1));
    spans = bySpan.length;
    ranges = (to - from - 1 >> rangeBits) + 1;
    ends = new int[strips * spans * ofSpan()];
    int mostBlocks = 1 + entries / BLOCK + Math.min(entries, strips * (ranges + 1 + 3 * spans));
    if (blockBefore.length < mostBlocks) {
      blockBefore = new int[mostBlocks + mostBlocks / 8];
      blocks = new long[Math.multiplyExact(blockBefore.length, BLOCK)];
    }
    if (page.length == 0 && entries >= Pages.LONGS) page = new long[Pages.LONGS];
    usedBlocks = 1;
    for (int span = 0; span < spans; span++) {
      int base = span << Lane.SPAN_BITS;
      int firstCell = span * ofSpan();
      Kinds kinds = new Kinds(from - base, to - base, Math.max(to, tiles.own()) - base, rangeBits);
      bySpan[span].drain(
          page,
          (some, size) -> {
            for (int first = 0; first < size; first += Tile.CHUNK) {
              int count = Math.min(Tile.CHUNK, size - first);
              Lane.nearEnds(some, first, count, from % Tile.STRIP, place);
              Lane.farEnds(some, first, count, 0, cellOf);
              kinds.toCellsInPlace(count, ranges, cellOf);
              addStripsInPlace(count, place, spans * ofSpan(), firstCell, cellOf);
              deal(some, first, count, cellOf, ends, blocks);
            }
          });
    }
  }

  /** Of one strip and span: the earlier tiles, the ranges, the later tiles and the ghosts. */
  private int ofSpan() {
    return ranges + 3;
  }

  /** The first three are far ends in one span. */
  private record Kinds(int from, int to, int ghosts, int rangeBits) {
    void toCellsInPlace(int count, int ranges, int[] far) {
      Hoist.arrays(far, far);
      for (int i = 0; i < count; i++) {
        int inside = Math.min((far[i] - from >> rangeBits) + 1, ranges);
        far[i] =
            Math.max(inside, to - 1 - far[i] >> 31 & ranges + 1) + (ghosts - 1 - far[i] >>> 31);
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
      into[usedBlocks * BLOCK] = entries[first + i];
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

  int kind(int cell) {
    int inSpan = cell % ofSpan();
    if (inSpan == 0) return Tile.EARLIER;
    return inSpan <= ranges ? Tile.INSIDE : inSpan == ranges + 1 ? Tile.LATER : Tile.GHOSTS;
  }

  /** Of its span. */
  int firstFar(int cell) {
    return cell / ofSpan() % spans << Lane.SPAN_BITS;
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

package org.crosscut.graph.pairs;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Hoist;

/** Turns a tile's lanes into {@link Chunk}s. One thread uses it. */
final class TileWriter {
  private static final int[] KINDS = {Tile.EARLIER, Tile.INSIDE, Tile.LATER, Tile.GHOSTS};

  private final Tiles tiles;
  private final Pages pages;
  private final LaneSorter sorter = new LaneSorter();
  private final long[] words = new long[Pages.WORDS];

  /** Those in {@link #words}, which have no page yet. */
  private final List<Chunk> waiting = new ArrayList<>();

  private int used;

  TileWriter(Tiles tiles, Pages pages) {
    this.tiles = tiles;
    this.pages = pages;
  }

  List<Chunk> write(int tile, Lane[] bySpan) {
    List<Chunk> chunks = new ArrayList<>();
    int nearBits = Chunk.nearBits(tiles.to(tile) - tiles.from(tile));
    int[] endOfKind = {tiles.from(tile), tiles.to(tile), tiles.own(), tiles.vertices()};
    for (int span = 0; span < bySpan.length; span++) {
      int unmerged = sorter.sort(bySpan[span]);
      long[] entries = sorter.entries();
      int size = addRepeatsInPlace(entries, unmerged);
      int base = span << Lane.SPAN_BITS;
      for (int k = 0, from = 0; k < KINDS.length; k++) {
        for (int end = firstAt(entries, from, size, endOfKind[k] - base); from < end; ) {
          int to = Math.min(end, from + Tile.CHUNK);
          append(KINDS[k], base, nearBits, entries, from, to, chunks);
          from = to;
        }
      }
    }
    flush(chunks);
    return chunks;
  }

  /** Packs sorted entries of the span that begins at {@code base} into one chunk. */
  void append(
      int kind, int base, int nearBits, long[] entries, int from, int to, List<Chunk> into) {
    int width = Pairs.WEIGHT_BITS + nearBits + stepBits(entries, from, to);
    // A reader looks one word beyond a chunk.
    if (used + Math.ceilDiv((to - from) * width, Long.SIZE) + 1 > Pages.WORDS) {
      flush(into);
    }
    Chunk chunk = new Chunk(kind, to - from, base + far(entries[from]), width, 0, used);
    pack(entries, from, to, nearBits, width, words, used);
    waiting.add(chunk);
    used += chunk.words();
  }

  void flush(List<Chunk> into) {
    if (used > 0) {
      int page = pages.write(words, used + 1);
      waiting.forEach(c ->
          into.add(new Chunk(c.kind(), c.size(), c.firstFar(), c.width(), page, c.firstWord())));
      waiting.clear();
      used = 0;
    }
  }

  private static int far(long entry) {
    return (int) (entry >>> Lane.FAR_SHIFT);
  }

  private static int addRepeatsInPlace(long[] entries, int size) {
    int kept = 0;
    for (int i = 0; i < size; ) {
      long entry = entries[i++];
      if (i < size && Lane.isSamePair(entry, entries[i])) {
        double sum = Pairs.weightOf((int) entry & Pairs.WEIGHT_MASK);
        while (i < size && Lane.isSamePair(entry, entries[i])) {
          sum += Pairs.weightOf((int) entries[i++] & Pairs.WEIGHT_MASK);
        }
        entry = entry & ~Pairs.WEIGHT_MASK | Pairs.codeOf((float) sum);
      }
      entries[kept++] = entry;
    }
    return kept;
  }

  /** The first entry whose far end is at least this. */
  private static int firstAt(long[] entries, int from, int to, int least) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (far(entries[middle]) < least) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  private static int stepBits(long[] entries, int from, int to) {
    int steps = 0;
    for (int i = from + 1; i < to; i++) {
      steps |= far(entries[i]) - far(entries[i - 1]);
    }
    return Integer.SIZE - Integer.numberOfLeadingZeros(steps);
  }

  private static void pack(
      long[] entries, int from, int to, int nearBits, int width, long[] words, int firstWord) {
    Hoist.arrays(entries, words);
    int before = far(entries[from]);
    int bit = firstWord * Long.SIZE;
    words[firstWord] = 0;
    for (int i = from; i < to; i++, bit += width) {
      long entry = entries[i];
      long step = (long) far(entry) - before;
      before = far(entry);
      long packed = entry & (1L << Lane.FAR_SHIFT) - 1 | step << (Pairs.WEIGHT_BITS + nearBits);
      words[bit >>> 6] |= packed << bit;
      words[(bit >>> 6) + 1] = packed >>> 1 >>> ~bit;
    }
  }
}

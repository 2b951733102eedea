package org.crosscut.graph.pairs;

import java.util.List;

/**
 * Where some of a tile's entries are stored, and how. They are packed into the words of one page,
 * from the lowest bit on.
 *
 * <pre>
 * Entry = weight:20 near:nearBits step:(width - 20 - nearBits)
 * </pre>
 *
 * <p>{@code near} counts from the tile's first vertex, in as many bits as its last needs. The far
 * end is that of the entry before, or {@code firstFar}, plus {@code step}.
 */
record Chunk(int kind, int size, int firstFar, int width, int page, int firstWord) {
  int words() {
    return Math.ceilDiv(size * width, Long.SIZE);
  }

  static int entries(List<Chunk> chunks, int kinds) {
    int entries = 0;
    for (Chunk chunk : chunks) {
      entries += (chunk.kind & kinds) == 0 ? 0 : chunk.size;
    }
    return entries;
  }

  static int nearBits(int vertices) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(vertices - 1);
  }
}

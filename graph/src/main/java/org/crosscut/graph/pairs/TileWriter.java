package org.crosscut.graph.pairs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Packs one tile's entries, in the order in which a {@link Tile} will give them. */
public final class TileWriter {
  private final int from;
  private final int to;
  private final Pages pages;
  private final List<Chunk> chunks = new ArrayList<>();
  private final int[] weightBits = new int[Tile.CHUNK];
  private final int[] step = new int[Tile.CHUNK];

  // The page that is being filled, and its first chunk.
  private int[] ints = {};
  private int used;
  private int firstWaiting;

  TileWriter(int from, int to, Pages pages) {
    this.from = from;
    this.to = to;
    this.pages = pages;
  }

  /**
   * Adds a chunk of up to {@link Tile#CHUNK} entries of one kind and strip, whose far ends never
   * fall.
   */
  public void add(int kind, int size, int[] near, int[] far, float[] weight) {
    if (size == 0) {
      return;
    }
    int strip = near[0] & -Tile.STRIP;
    int end = strip + Math.min(to - strip, Tile.STRIP);
    Chunk chunk = Chunk.fitting(kind, size, Math.max(from, strip), end, far, step);
    if (!chunk.fits()) {
      int half = size / 2;
      add(kind, half, near, far, weight);
      add(
          kind,
          size - half,
          Arrays.copyOfRange(near, half, size),
          Arrays.copyOfRange(far, half, size),
          Arrays.copyOfRange(weight, half, size));
      return;
    }
    if (used + chunk.ints() > Pages.INTS) {
      flush();
    }
    if (used + chunk.ints() > ints.length) {
      ints = Arrays.copyOf(ints, Math.min(Pages.INTS, 4 * used + chunk.ints()));
    }
    chunks.add(chunk.at(0, used));
    Columns.toBits(size, weight, weightBits);
    chunks.getLast().encode(ints, near, weightBits, step);
    used += chunk.ints();
  }

  List<Chunk> finish() {
    flush();
    return chunks;
  }

  private void flush() {
    if (used > 0) {
      int page = pages.write(ints, used);
      chunks.subList(firstWaiting, chunks.size()).replaceAll(c -> c.at(page, c.firstInt()));
      Arrays.fill(ints, 0, used, 0);
      firstWaiting = chunks.size();
      used = 0;
    }
  }
}

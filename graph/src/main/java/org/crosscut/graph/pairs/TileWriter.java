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

  // The page that is being filled, and its first chunk.
  private int[] ints = {};
  private int used;
  private int firstWaiting;

  TileWriter(int from, int to, Pages pages) {
    this.from = from;
    this.to = to;
    this.pages = pages;
  }

  /** Adds a chunk of up to {@link Tile#CHUNK} entries of one kind, whose far ends never fall. */
  public void add(int kind, int size, int[] near, int[] far, float[] weight) {
    if (size == 0) {
      return;
    }
    Chunk chunk = Chunk.fitting(kind, size, far, to - from);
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
    chunks.getLast().encode(ints, from, to, near, far, weight);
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

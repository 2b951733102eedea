package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.graph.pairs.Shared;
import org.crosscut.graph.pairs.Tile;
import org.jspecify.annotations.Nullable;

/** One of the jobs that share a {@linkplain Comparison#pass pass}, since most of it is decoding. */
interface Scan {
  int[] NOTHING = {};

  /** For a tile that is of no interest. */
  Reader SKIP = new Reader(false, (_, _) -> {}, () -> NOTHING);

  /** Sees each chunk, and leaves it as it is. */
  interface Chunks {
    void read(Tile tile, boolean isKept);
  }

  /**
   * The work on one tile.
   *
   * @param wantsKept whether the sample's chunks follow the share's
   * @param end gives what was found
   * @param only the vertices whose rows it needs, or null for all. It may see other entries too.
   */
  record Reader(boolean wantsKept, Chunks chunks, Supplier<int[]> end, @Nullable Chosen only) {
    Reader(boolean wantsKept, Chunks chunks, Supplier<int[]> end) {
      this(wantsKept, chunks, end, null);
    }
  }

  /** For the tile of these vertices. Several threads call it. */
  Reader open(int from, int to);

  /** The arrays in which readers write their tiles' parts. */
  default List<Shared> written() {
    return List.of();
  }

  /** Takes what was found in every tile of every rank. Collective. */
  void finish(List<int[]> byTile);

  static int[] joined(List<int[]> parts) {
    IntArrayList all = new IntArrayList(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(part -> all.addElements(all.size(), part));
    return all.toIntArray();
  }
}

package org.crosscut.spectral.sparsify.error;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.List;

/** All pairs of a few vertices, at every rank. Only the tiles of those vertices are read. */
final class Excerpt implements Scan {
  /** An entry is its two ends, and the bits of its weight, which are negative in the sample. */
  private static final int FIELDS = 3;

  private final Chosen rows;
  private final Long2DoubleMap exact = new Long2DoubleOpenHashMap();
  private final Long2DoubleMap kept = new Long2DoubleOpenHashMap();

  private Excerpt(Chosen rows) {
    this.rows = rows;
  }

  /** The vertices are ascending. Collective. */
  static Excerpt of(Comparison comparison, int[] vertices) {
    Excerpt excerpt = new Excerpt(new Chosen(vertices, comparison.tiles()));
    comparison.pass(excerpt);
    return excerpt;
  }

  /** The share's weights by {@link Patch#key}. */
  Long2DoubleMap exact() {
    return exact;
  }

  /** Zero for a pair that was dropped. */
  float kept(long pair) {
    return (float) kept.get(pair);
  }

  @Override
  public Reader open(int from, int to) {
    if (rows.hasNone(from, to)) {
      return SKIP;
    }
    IntArrayList found = new IntArrayList();
    Chunks collect =
        (tile, isKept) ->
            rows.visit(
                tile,
                (v, other, weight) -> {
                  found.add(v);
                  found.add(other);
                  found.add(Float.floatToRawIntBits(isKept ? -weight : weight));
                });
    return new Reader(true, collect, found::toIntArray, rows);
  }

  @Override
  public void finish(List<int[]> byTile) {
    for (int[] found : byTile) {
      for (int at = 0; at < found.length; at += FIELDS) {
        float weight = Float.intBitsToFloat(found[at + 2]);
        (weight < 0 ? kept : exact).put(Patch.key(found[at], found[at + 1]), Math.abs(weight));
      }
    }
  }
}

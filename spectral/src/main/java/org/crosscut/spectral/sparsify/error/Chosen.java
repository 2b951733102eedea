package org.crosscut.spectral.sparsify.error;

import org.crosscut.graph.Distinct;
import org.crosscut.graph.pairs.Tile;
import org.crosscut.graph.pairs.Tiles;

/** Some vertices, numbered in their order, for two bits a vertex of the share. */
final class Chosen {
  /** Sees a pair from its chosen end. */
  interface Visitor {
    void visit(int v, int other, float weight);
  }

  private final int[] vertices;
  private final Distinct distinct;

  /** They are ascending. */
  Chosen(int[] vertices, Tiles tiles) {
    this.vertices = vertices;
    this.distinct = Distinct.of(vertices, tiles.vertices() + 1);
  }

  int[] vertices() {
    return vertices;
  }

  int oneIfHas(int v) {
    return distinct.oneIfHas(v);
  }

  /** How many are before this vertex. */
  int place(int v) {
    return distinct.numberOf(v);
  }

  boolean hasNone(int from, int to) {
    return place(from) == place(to);
  }

  /** Shows the present chunk's pairs at each chosen end in the tile. */
  void visit(Tile tile, Visitor visitor) {
    visit(tile.size(), tile.near, tile.far, tile.weight, visitor);
    visit(tile.isInside() ? tile.size() : 0, tile.far, tile.near, tile.weight, visitor);
  }

  private void visit(int size, int[] end, int[] other, float[] weight, Visitor visitor) {
    for (int i = 0; (i = next(end, i, size)) < size; i++) {
      visitor.visit(end[i], other[i], weight[i]);
    }
  }

  private int next(int[] end, int from, int size) {
    int i = from;
    while (i < size && distinct.oneIfHas(end[i]) == 0) {
      i++;
    }
    return i;
  }
}

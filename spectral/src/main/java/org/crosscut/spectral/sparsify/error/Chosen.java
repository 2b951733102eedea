package org.crosscut.spectral.sparsify.error;

import org.crosscut.base.Hoist;
import org.crosscut.graph.Distinct;
import org.crosscut.graph.pairs.Columns;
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

  /** Lists the places of the ends that are chosen, and returns their number. */
  int list(int size, int[] end, int[] places) {
    Distinct among = distinct;
    Hoist.arrays(end, places, among);
    for (int i = 0; i < size; i++) {
      places[i] = among.oneIfHas(end[i]);
    }
    return Columns.listInPlace(size, places);
  }

  /** Sets a one for each that is among the vertices from this one on. */
  void mark(int from, byte[] marks) {
    for (int i = place(from), end = place(from + marks.length); i < end; i++) {
      marks[vertices[i] - from] = 1;
    }
  }

  boolean hasNone(int from, int to) {
    return place(from) == place(to);
  }

  /** False only if the present chunk has no pair to {@link #visit}. */
  boolean mayBeIn(Tile tile) {
    int strip = tile.near[0] & -Tile.STRIP;
    return !hasNone(strip, strip + Math.min(Tile.STRIP, tile.to() - strip))
        || (tile.isInside() && !hasNone(tile.far[0], tile.far[tile.size() - 1] + 1));
  }

  /** Shows the present chunk's pairs at each chosen end in the tile. */
  void visit(Tile tile, Visitor visitor) {
    visit(tile.size(), tile.near, tile.far, tile.weight, visitor);
    if (tile.isInside()) {
      visitFarEnds(tile.size(), tile.near, tile.far, tile.weight, visitor);
    }
  }

  /** Far ends are in order, so the chosen ones are searched for. */
  private void visitFarEnds(int size, int[] near, int[] far, float[] weight, Visitor visitor) {
    for (int place = place(far[0]), end = place(far[size - 1] + 1), i = 0; place < end; place++) {
      int v = vertices[place];
      for (int high = size - 1; far[i] < v; ) {
        int middle = (i + high) >>> 1;
        if (far[middle] < v) {
          i = middle + 1;
        } else {
          high = middle;
        }
      }
      for (; i < size && far[i] == v; i++) {
        visitor.visit(v, near[i], weight[i]);
      }
    }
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

package org.crosscut.spectral.sparsify.slow;

import org.crosscut.base.Hoist;
import org.crosscut.graph.pairs.Columns;
import org.crosscut.graph.pairs.PairsBuilder;
import org.crosscut.graph.pairs.Tile;

/**
 * Turns one tile's pairs between own accounts into pairs between {@link Nodes}. Those of a node
 * with one core mostly follow each other, and are added up before they are written.
 */
final class Contraction {
  private final int firstNode;
  private final PairsBuilder.Writer out;

  // By node of its stretch: the core that it last had a pair with, and the weight not yet written.
  private final int[] lastCore;
  private final double[] waiting;

  private final int[] places = new int[Tile.CHUNK];

  Contraction(int firstNode, int endNode, PairsBuilder.Writer out) {
    this.firstNode = firstNode;
    this.out = out;
    this.lastCore = new int[endNode - firstNode];
    this.waiting = new double[lastCore.length];
  }

  void add(Tile tile, int[] codes) {
    while (tile.next(Tile.INSIDE | Tile.LATER)) {
      Columns.lookUp(tile.size(), codes, tile.near, tile.near);
      Columns.lookUp(tile.size(), codes, tile.far, tile.far);
      flagApart(tile.size(), tile.near, tile.far, places);
      tile.keepInPlace(Columns.listInPlace(tile.size(), places), places);
      if (tile.isInside()) {
        orderInPlace(tile.size(), tile.far, tile.near);
      }
      add(tile.size(), tile.near, tile.far, tile.weight, tile.isInside() ? 1 : 0);
    }
    for (int place = 0; place < lastCore.length; place++) {
      write(place);
    }
  }

  private static void flagApart(int size, int[] near, int[] far, int[] flags) {
    Hoist.arrays(near, far, flags);
    for (int i = 0; i < size; i++) {
      flags[i] = -(near[i] ^ far[i]) >>> 31;
    }
  }

  private static void orderInPlace(int size, int[] lower, int[] higher) {
    Hoist.arrays(lower, higher);
    for (int i = 0; i < size; i++) {
      int least = Math.min(lower[i], higher[i]);
      higher[i] = Math.max(lower[i], higher[i]);
      lower[i] = least;
    }
  }

  /** A loose account seldom has two pairs with a core of another tile, so those do not wait. */
  private void add(int size, int[] near, int[] far, float[] weight, int oneIfInside) {
    int waits = 0;
    for (int i = 0, direct = size - 1; i < size; i++) {
      int flag = far[i] & (near[i] | oneIfInside) & 1;
      places[waits] = i;
      places[direct] = i;
      waits += flag;
      direct -= 1 - flag;
    }
    for (int listed = 0; listed < waits; listed++) {
      int i = places[listed];
      int place = (near[i] >>> 1) - firstNode;
      if (lastCore[place] != far[i]) {
        write(place);
        lastCore[place] = far[i];
      }
      waiting[place] += weight[i];
    }
    for (int listed = waits; listed < size; listed++) {
      int i = places[listed];
      out.add(near[i] >>> 1, far[i] >>> 1, weight[i]);
    }
  }

  private void write(int place) {
    out.add(firstNode + place, lastCore[place] >>> 1, (float) waiting[place]);
    waiting[place] = 0;
  }
}

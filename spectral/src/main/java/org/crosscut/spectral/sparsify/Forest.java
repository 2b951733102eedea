package org.crosscut.spectral.sparsify;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Remote;

/** A spanning forest of a share. Each edge is marked at only one of its two entries. */
final class Forest {
  private final Graph share;
  private final BitSet entries;

  /** By slot, the number of edges that this rank has seen there; after finish, that all have. */
  private final int[] degree;

  Forest(Graph share) {
    this.share = share;
    this.entries = new BitSet(share.entries());
    this.degree = new int[share.slots()];
  }

  /** Adds an entry of v's row. */
  void add(int v, int entry) {
    entries.set(entry);
    degree[v]++;
    degree[share.target()[entry]]++;
  }

  /** Tells the other ranks of the edges that end there. Collective. */
  void finish() {
    IntArrayList ids = new IntArrayList();
    IntArrayList counts = new IntArrayList();
    for (int slot = share.owned(); slot < share.slots(); slot++) {
      if (degree[slot] > 0) {
        ids.add(share.globalId(slot));
        counts.add(degree[slot]);
      }
    }
    new Remote(share.team(), share.partition(), ids.toIntArray())
        .combineInto(degree, counts.toIntArray(), Integer::sum);
  }

  /** The first marked entry from this one on, or the number of entries. */
  int next(int entry) {
    int found = entries.nextSetBit(entry);
    return found < 0 ? share.entries() : found;
  }

  /** Whether an owned vertex has just one edge in the forest, and so joins nothing. */
  boolean isTip(int v) {
    return degree[v] == 1;
  }
}

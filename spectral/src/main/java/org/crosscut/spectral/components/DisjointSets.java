package org.crosscut.spectral.components;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Union-find without locks. A set's root is always its lowest member, so the outcome does not
 * depend on the order of the unions or on how threads interleave.
 */
public final class DisjointSets {
  /** Each member's distance down to its parent, so that a fresh array means all singletons. */
  private final AtomicIntegerArray drop;

  public DisjointSets(int size) {
    drop = new AtomicIntegerArray(size);
  }

  /** The lowest member of the set. */
  public int find(int member) {
    int at = member;
    int parent = at - drop.get(at);
    while (parent != at) {
      int grandparent = parent - drop.get(parent);
      if (grandparent != parent) {
        // Path halving. A race can only replace one ancestor by another.
        drop.setRelease(at, at - grandparent);
      }
      at = grandparent;
      parent = at - drop.get(at);
    }
    return at;
  }

  public void union(int first, int second) {
    int left = find(first);
    int right = find(second);
    while (left != right) {
      // The swap is not tested, as its rare failure would discard the compiled code.
      drop.compareAndExchange(Math.max(left, right), 0, Math.abs(left - right));
      left = find(left);
      right = find(right);
    }
  }
}

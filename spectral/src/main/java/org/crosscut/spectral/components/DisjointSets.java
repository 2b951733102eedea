package org.crosscut.spectral.components;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Union-find without locks. A set's root is always its lowest member, so the outcome does not
 * depend on the order of the unions or on how threads interleave.
 */
public final class DisjointSets {
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);

  /**
   * Each member's distance down to its parent, so that a fresh array means all singletons. Only a
   * root's is changed atomically: a stale one still leads to an ancestor, or fails that change.
   */
  private final int[] drop;

  public DisjointSets(int size) {
    drop = new int[size];
  }

  /** The lowest member of the set. */
  public int find(int member) {
    int at = member;
    int parent = at - drop[at];
    while (parent != at) {
      int grandparent = parent - drop[parent];
      if (grandparent != parent) {
        // Path halving. A race can only replace one ancestor by another.
        drop[at] = at - grandparent;
      }
      at = grandparent;
      parent = at - drop[at];
    }
    return at;
  }

  public void union(int first, int second) {
    int left = find(first);
    int right = find(second);
    while (left != right) {
      // The swap is not tested, as its rare failure would discard the compiled code.
      int _ = (int) INTS.compareAndExchange(drop, Math.max(left, right), 0, Math.abs(left - right));
      left = find(left);
      right = find(right);
    }
  }
}

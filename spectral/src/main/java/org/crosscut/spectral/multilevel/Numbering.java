package org.crosscut.spectral.multilevel;

import org.crosscut.spectral.components.DisjointSets;
import org.crosscut.spectral.pass.Vertices;

/**
 * A way to join nodes.
 *
 * @param number by node, the joined node that it goes into
 * @param count all numbers are below this
 */
@SuppressWarnings("ArrayRecordComponent")
record Numbering(int[] number, int count) {
  /** Numbers the sets of n elements in the order of their lowest elements. */
  static Numbering of(DisjointSets sets, int n) {
    int[] number = new int[n];
    int count = 0;
    for (int node = 0; node < n; node++) {
      number[node] = sets.find(node) == node ? count++ : number[sets.find(node)];
    }
    return new Numbering(number, count);
  }

  /** These joins, followed by more among the joined nodes. */
  Numbering then(Numbering next) {
    return new Numbering(
        Vertices.map(number.length, node -> next.number[number[node]]), next.count);
  }

  /** By joined node, whether any of its parts has the mark. */
  boolean[] any(boolean[] mark) {
    boolean[] joined = new boolean[count];
    for (int node = 0; node < number.length; node++) {
      joined[number[node]] |= mark[node];
    }
    return joined;
  }
}

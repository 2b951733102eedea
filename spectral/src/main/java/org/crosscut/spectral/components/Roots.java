package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Remote;

/**
 * The distinct roots that this rank's vertices point to. Addressing each once a rank keeps the
 * owner of a giant component's root from hearing from every vertex.
 *
 * @param indexOfVertex for each owned vertex, its root's place in the list
 * @param remote reaches the list's roots at their owners
 */
record Roots(int count, int[] indexOfVertex, Remote remote) {
  /** Collective. */
  static Roots of(Graph graph, int[] root) {
    Int2IntOpenHashMap placeOfRoot = new Int2IntOpenHashMap();
    IntArrayList distinct = new IntArrayList();
    int[] index = new int[graph.owned()];
    for (int vertex = 0; vertex < index.length; vertex++) {
      if (vertex > 0 && root[vertex] == root[vertex - 1]) {
        index[vertex] = index[vertex - 1];
      } else if (placeOfRoot.containsKey(root[vertex])) {
        index[vertex] = placeOfRoot.get(root[vertex]);
      } else {
        index[vertex] = distinct.size();
        placeOfRoot.put(root[vertex], distinct.size());
        distinct.add(root[vertex]);
      }
    }
    Remote remote = new Remote(graph.team(), graph.partition(), distinct.toIntArray());
    return new Roots(distinct.size(), index, remote);
  }

  /** Gives each owned vertex the value that its root has; true if any differs. Collective. */
  boolean copyFromRootsInPlace(int[] values) {
    int[] atRoot = remote.fetch(values);
    boolean changed = false;
    for (int vertex = 0; vertex < indexOfVertex.length; vertex++) {
      changed |= values[vertex] != atRoot[indexOfVertex[vertex]];
      values[vertex] = atRoot[indexOfVertex[vertex]];
    }
    return changed;
  }
}

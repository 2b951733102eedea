package org.crosscut.spectral.components;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;

/**
 * The distinct roots that some of this rank's vertices point to. Addressing each once a rank keeps
 * the owner of a large component's root from hearing from every vertex.
 *
 * @param index for each of the vertices, its root's place in the list
 * @param remote reaches the list's roots at their owners
 */
record Roots(int[] vertices, int count, int[] index, Remote remote) {
  /** The roots are those of {@link Components}. Collective. */
  static Roots of(Graph graph, int[] root, int[] vertices) {
    Int2IntOpenHashMap placeOfRoot = new Int2IntOpenHashMap();
    IntArrayList distinct = new IntArrayList();
    int[] index = new int[vertices.length];
    for (int i = 0; i < index.length; i++) {
      int id = root[vertices[i]];
      if (i > 0 && id == root[vertices[i - 1]]) {
        index[i] = index[i - 1];
      } else if (placeOfRoot.containsKey(id)) {
        index[i] = placeOfRoot.get(id);
      } else {
        index[i] = distinct.size();
        placeOfRoot.put(id, distinct.size());
        distinct.add(id - 1);
      }
    }
    Remote remote = new Remote(graph.team(), graph.partition(), distinct.toIntArray());
    return new Roots(vertices, distinct.size(), index, remote);
  }

  /**
   * Folds one value for each of the vertices into its root's entry of {@code owned}. Collective.
   */
  void combineIntoRoots(int[] owned, int[] values, int identity, IntBinaryOperator combine) {
    int[] byRoot = new int[count];
    Arrays.fill(byRoot, identity);
    for (int i = 0; i < index.length; i++) {
      byRoot[index[i]] = combine.applyAsInt(byRoot[index[i]], values[i]);
    }
    remote.combineInto(owned, byRoot, combine);
  }

  /** Gives each of the vertices the value that its root has; true if any differs. Collective. */
  boolean copyFromRootsInPlace(int[] values) {
    int[] atRoot = remote.fetch(values);
    boolean changed = false;
    for (int i = 0; i < index.length; i++) {
      changed |= values[vertices[i]] != atRoot[index[i]];
      values[vertices[i]] = atRoot[index[i]];
    }
    return changed;
  }
}

package org.crosscut.graph;

import java.util.ArrayList;
import java.util.List;

/** The edges of a list from {@code from} to {@code to}: one step of a loop over lists. */
record EdgeSlice(EdgeList edges, int from, int to) {
  private static final int MOST_EDGES = 1 << 16;

  static List<EdgeSlice> cut(List<EdgeList> lists) {
    List<EdgeSlice> slices = new ArrayList<>();
    for (EdgeList list : lists) {
      for (int from = 0; from < list.size(); from += MOST_EDGES) {
        slices.add(new EdgeSlice(list, from, from + Math.min(list.size() - from, MOST_EDGES)));
      }
    }
    return slices;
  }

  /** Consecutive slices, as tasks that all but the last have at least so many edges. */
  static List<List<EdgeSlice>> tasks(List<EdgeSlice> slices, long fewestEdges) {
    List<List<EdgeSlice>> tasks = new ArrayList<>();
    long edges = fewestEdges;
    for (EdgeSlice slice : slices) {
      if (edges >= fewestEdges) {
        tasks.add(new ArrayList<>());
        edges = 0;
      }
      tasks.getLast().add(slice);
      edges += slice.to - slice.from;
    }
    return tasks;
  }
}

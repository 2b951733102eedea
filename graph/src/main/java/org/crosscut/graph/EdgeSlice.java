package org.crosscut.graph;

import java.util.ArrayList;
import java.util.List;

/** The edges of a list from {@code from} to {@code to}: one task's part of a loop over lists. */
record EdgeSlice(EdgeList edges, int from, int to) {
  static List<EdgeSlice> cut(List<EdgeList> lists, int mostEdges) {
    List<EdgeSlice> slices = new ArrayList<>();
    for (EdgeList list : lists) {
      for (int from = 0; from < list.size(); from += mostEdges) {
        slices.add(new EdgeSlice(list, from, Math.min(list.size(), from + mostEdges)));
      }
    }
    return slices;
  }
}

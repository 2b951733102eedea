package org.crosscut.graph;

import java.util.ArrayList;
import java.util.List;

/** The edges of a list from {@code from} to {@code to}: one step of a loop over lists. */
record EdgeSlice(EdgeList edges, int from, int to) implements EdgeSource {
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

  @Override
  public int size() {
    return to - from;
  }

  @Override
  public boolean isForBothEnds() {
    return true;
  }

  @Override
  public EdgeSlice read(EdgeList buffer) {
    return this;
  }
}

package org.crosscut.graph;

import java.util.ArrayList;
import java.util.List;

/** Some edges for a rank's rows, which can be read more than once. */
interface EdgeSource {
  int size();

  /** Whether each stands in the rows of both its ends, and not only in that of {@code from}. */
  boolean isForBothEnds();

  /** The edges. They may be written to the buffer, and then last until its next use. */
  EdgeSlice read(EdgeList buffer);

  /** Consecutive sources, as tasks that all but the last have at least so many edges. */
  static <T extends EdgeSource> List<List<T>> tasks(List<T> sources, long fewestEdges) {
    List<List<T>> tasks = new ArrayList<>();
    long edges = fewestEdges;
    for (T source : sources) {
      if (edges >= fewestEdges) {
        tasks.add(new ArrayList<>());
        edges = 0;
      }
      tasks.getLast().add(source);
      edges += source.size();
    }
    return tasks;
  }
}

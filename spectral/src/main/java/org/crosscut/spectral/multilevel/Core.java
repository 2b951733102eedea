package org.crosscut.spectral.multilevel;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.spectral.pass.Marks;

/**
 * What is set aside before aggregation.
 *
 * @param free marks the owned vertices that are in no tree, island or ring
 * @param inRings the owned vertices that are in one, ascending
 * @param ringOf for each of those
 * @param freeCount the number of free vertices on all ranks
 */
@SuppressWarnings("ArrayRecordComponent")
record Core(
    Graph graph,
    DanglingTrees trees,
    long[] free,
    int[] inRings,
    int[] ringOf,
    int rings,
    long freeCount) {
  /**
   * Collective.
   *
   * @param takesPart marks the owned vertices that are in no tree or island
   * @param ring by owned vertex that is in one, below {@code rings}
   */
  static Core of(Graph graph, DanglingTrees trees, long[] takesPart, Int2IntMap ring, int rings) {
    int[] inRings = ring.keySet().intStream().sorted().toArray();
    long[] free = takesPart.clone();
    Arrays.stream(inRings).forEach(v -> Marks.clear(free, v));
    long count = Collectives.sum(graph.team(), Marks.count(free));
    return new Core(
        graph, trees, free, inRings, Arrays.stream(inRings).map(ring).toArray(), rings, count);
  }

  /** With no rings yet. Collective. */
  static Core withoutRings(Graph graph, DanglingTrees trees, long[] takesPart) {
    return of(graph, trees, takesPart, new Int2IntOpenHashMap(), 0);
  }

  /** With the same rings, and only the free vertices that pass. Collective. */
  Core narrowed(IntPredicate test) {
    long[] fewer = Marks.filter(free, test);
    return new Core(
        graph,
        trees,
        fewer,
        inRings,
        ringOf,
        rings,
        Collectives.sum(graph.team(), Marks.count(fewer)));
  }

  /** Marks the free vertices and those in rings. */
  long[] takesPart() {
    long[] marks = free.clone();
    Arrays.stream(inRings).forEach(v -> Marks.set(marks, v));
    return marks;
  }

  /** The owned vertices that are in a ring, or in a tree that hangs on one. Collective. */
  int[] ringsWithTrees() {
    long[] inRing = Marks.of(graph.owned(), inRings);
    int[] onRing = trees.anchors().fetch(v -> Marks.has(inRing, v) ? 1 : 0);
    return Tables.join(
        List.of(
            inRings,
            Tables.select(trees.peeled(), Indices.where(onRing.length, i -> onRing[i] > 0))));
  }

  /** Gives each owned vertex its ring, {@link Regions#FREE} or {@link Regions#OUT}. */
  void labelOwned(int[] label) {
    setFree(label, 0, graph.owned());
    Marks.forEach(Marks.others(free, graph.owned()), v -> label[v] = Regions.OUT);
    for (int i = 0; i < inRings.length; i++) {
      label[inRings[i]] = ringOf[i];
    }
  }

  private static void setFree(int[] label, int first, int end) {
    Parallel.forRange(
        end - first,
        Graph.PAGE_ROWS * Long.SIZE,
        (from, to) -> Arrays.fill(label, first + from, first + to, Regions.FREE));
  }

  /** The same for all slots. Collective. */
  void labelSlots(int[] label) {
    labelOwned(label);
    setFree(label, graph.owned(), label.length);
    graph.refreshChanged(label, Marks.others(free, graph.owned()));
  }
}

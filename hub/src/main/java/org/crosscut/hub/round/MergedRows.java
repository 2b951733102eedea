package org.crosscut.hub.round;

import java.util.List;
import org.crosscut.base.Aside;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;

/**
 * One rank's rows of the merged graph, as {@link Graph#ofRows} takes them.
 *
 * @param paid for each strip, the edges by which other banks pay it: from an entry to the payee's
 *     slot
 */
@SuppressWarnings("ArrayRecordComponent")
record MergedRows(int[] start, int[] target, float[] weight, List<EdgeList> paid) {
  /** Collective. */
  static MergedRows of(Team team, Tiling tiling, List<StripEdges> edges) {
    List<StripRows> rows = byStrip(team, tiling, edges);
    int[] firstEntry = new int[rows.size() + 1];
    for (int i = 0; i < rows.size(); i++) {
      firstEntry[i + 1] = Math.addExact(firstEntry[i], rows.get(i).entries());
    }
    int entries = firstEntry[rows.size()];
    int[] target;
    float[] weight;
    // Clearing arrays this large takes as long as filling them on all cores.
    try (Aside<float[]> clearing = new Aside<>("weights", () -> new float[entries])) {
      target = new int[entries];
      weight = clearing.await();
    }
    int[] start = new int[tiling.vertices().count(team.rank()) + 1];
    int first = tiling.vertices().first(team.rank());
    List<EdgeList> paid =
        Parallel.map(
            rows.size(),
            i ->
                rows.get(i)
                    .write(
                        edges.get(i).strip().firstVertex() - first,
                        firstEntry[i],
                        start,
                        target,
                        weight));
    return new MergedRows(start, target, weight, paid);
  }

  private static List<StripRows> byStrip(Team team, Tiling tiling, List<StripEdges> edges) {
    FarEntries far = FarEntries.deal(team, tiling, edges);
    int firstStrip = tiling.stripsByRank().first(team.rank());
    return Parallel.map(
        edges.size(),
        i -> new StripRows(edges.get(i), far.sorted(firstStrip + i, edges.get(i).strip().rows())));
  }

  /** Takes over the arrays, and has the paid edges run from the payer's slot. Collective. */
  Graph toGraph(Team team, Tiling tiling) {
    Graph graph = Graph.ofRows(team, tiling.vertices(), start, target, weight);
    Parallel.forEach(
        paid.size(),
        strip -> {
          int[] from = paid.get(strip).from();
          for (int i = 0, count = paid.get(strip).size(); i < count; i++) {
            from[i] = target[from[i]];
          }
        });
    return graph;
  }
}

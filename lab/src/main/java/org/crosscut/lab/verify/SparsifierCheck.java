package org.crosscut.lab.verify;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.lab.central.ClusterScores;
import org.crosscut.lab.central.Vertices;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.protocol.Manifest;
import org.crosscut.spectral.components.Components;

/** The Sparsifier promise: a reweighted subgraph, within 1 ± ε on the clustered components. */
final class SparsifierCheck {
  private static final List<String> COLUMNS =
      List.of("from_bank", "from_account", "to_bank", "to_account", "weight");

  private SparsifierCheck() {}

  static void run(Path file, WholeGraph whole, Manifest manifest, int[] label, Report report) {
    Graph graph = whole.graph();
    EdgeList real = new EdgeList();
    long[] invented = {0};
    ResultFiles.read(
        file,
        COLUMNS,
        row -> {
          int from = whole.vertices().find(row[0], row[1]);
          int to = whole.vertices().find(row[2], row[3]);
          float weight = Float.parseFloat(row[4]);
          if (isEdge(graph, from, to) && weight > 0 && Float.isFinite(weight)) {
            real.add(from, to, weight);
          } else {
            invented[0]++;
          }
        });
    Graph sparsifier = Graph.build(Team.SOLO, graph.partition(), List.of(real));

    int[] position = clusteredInOrder(label, manifest.k());
    Partition clustered = Partition.even(Arrays.stream(position).max().orElseThrow() + 1, 1);
    Graph before = graph.contract(position, clustered);
    Graph after = sparsifier.contract(position, clustered);
    long splits = componentCount(after) - componentCount(before);
    boolean isSubgraph = invented[0] == 0 && splits == 0;
    report.check(
        "subgraph", isSubgraph, "%d edges invented, %d components split off", invented[0], splits);
    report.figure("kept_per_vertex", sparsifier.entries() / 2.0 / graph.owned());
    if (splits != 0) {
      report.check("epsilon", false, "a cut of the graph has no edge in the sparsifier");
      return;
    }

    DoubleSummaryStatistics ratios = Distortion.ratios(before, after);
    double[] trueCut = ClusterScores.of(graph, label).cut();
    double[] keptCut = ClusterScores.of(sparsifier, label).cut();
    IntStream.range(0, manifest.k())
        .filter(cluster -> trueCut[cluster] > 0)
        .forEach(cluster -> ratios.accept(keptCut[cluster] / trueCut[cluster]));
    double error = Math.max(1 - ratios.getMin(), ratios.getMax() - 1);
    report.figure("epsilon", error);
    report.check(
        "epsilon",
        error <= manifest.epsilon(),
        "%.3f to %.3f, asked 1 +/- %s",
        ratios.getMin(),
        ratios.getMax(),
        manifest.epsilon());
  }

  private static boolean isEdge(Graph graph, int from, int to) {
    return from != Vertices.ABSENT
        && Arrays.binarySearch(graph.target(), graph.start()[from], graph.start()[from + 1], to)
            >= 0;
  }

  /** Numbers the vertices cluster by cluster, which keeps neighbours in cache. Islands get -1. */
  private static int[] clusteredInOrder(int[] label, int k) {
    int[] next = new int[k + 1];
    Arrays.stream(label).filter(cluster -> cluster < k).forEach(cluster -> next[cluster + 1]++);
    Arrays.parallelPrefix(next, Integer::sum);
    int[] position = new int[label.length];
    for (int vertex = 0; vertex < label.length; vertex++) {
      position[vertex] = label[vertex] < k ? next[label[vertex]]++ : -1;
    }
    return position;
  }

  private static long componentCount(Graph graph) {
    int[] root = Components.of(graph);
    return IntStream.range(0, root.length).filter(vertex -> root[vertex] == vertex).count();
  }
}

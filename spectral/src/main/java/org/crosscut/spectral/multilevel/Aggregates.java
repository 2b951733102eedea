package org.crosscut.spectral.multilevel;

import java.util.Arrays;
import java.util.List;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Partition;
import org.crosscut.graph.Team;
import org.crosscut.graph.codec.Packed;
import org.crosscut.spectral.refine.Tally;

/**
 * A graph whose nodes are sets of accounts. Its edges are partitioned; its few numbers for each
 * node are known to every rank.
 *
 * @param volume by node, its accounts' degrees in the finest graph
 * @param accounts by node
 */
@SuppressWarnings("ArrayRecordComponent")
record Aggregates(Graph graph, double[] volume, double[] accounts) {
  private static final int CHUNKS = 512;

  int count() {
    return volume.length;
  }

  /**
   * Merges the vertices that share a label below {@code count}, and drops those with a negative
   * one. Collective.
   *
   * @param label by slot
   * @param volume by owned vertex
   * @param accounts by owned vertex
   */
  static Aggregates of(Graph fine, int[] label, int count, double[] volume, double[] accounts) {
    int[] start = new int[count + 2];
    double[] volumes = new double[count];
    double[] sizes = new double[count];
    for (int v = 0; v < fine.owned(); v++) {
      if (label[v] >= 0) {
        start[label[v] + 2]++;
        volumes[label[v]] += volume[v];
        sizes[label[v]] += accounts[v];
      }
    }
    Arrays.parallelPrefix(start, Integer::sum);
    int[] members = new int[start[count + 1]];
    for (int v = 0; v < fine.owned(); v++) {
      if (label[v] >= 0) {
        members[start[label[v] + 1]++] = v;
      }
    }
    Partition chunks = Partition.even(count, CHUNKS);
    List<EdgeList> edges =
        Parallel.map(
            CHUNKS,
            c -> sumEdges(fine, label, members, start, chunks.first(c), chunks.first(c + 1)));
    Team team = fine.team();
    return new Aggregates(
        Graph.build(team, Partition.even(count, team.size()), edges),
        Collectives.sum(team, volumes),
        Collectives.sum(team, sizes));
  }

  /** Sums parallel edges before they are sent or sorted; there are many to each pair of nodes. */
  private static EdgeList sumEdges(
      Graph fine, int[] label, int[] members, int[] start, int from, int to) {
    int[] target = fine.target();
    float[] weight = fine.weight();
    EdgeList edges = new EdgeList();
    Tally tally = new Tally();
    for (int a = from; a < to; a++) {
      for (int i = start[a]; i < start[a + 1]; i++) {
        for (int e = fine.start()[members[i]], end = fine.start()[members[i] + 1]; e < end; e++) {
          int b = label[target[e]];
          // Either end could give the edge; parity spreads that evenly.
          if (b >= 0 && a != b && (a < b) == ((a ^ b) % 2 == 0)) {
            tally.add(b, weight[e]);
          }
        }
      }
      for (int entry = 0; entry < tally.size(); entry++) {
        edges.add(a, tally.label(entry), (float) tally.sum(entry));
      }
      tally.clear();
    }
    return edges;
  }

  /** Merges the nodes that share a number; the numbers run from 0 without gaps. Collective. */
  Aggregates merged(int[] numberOfNode) {
    int[] label = new int[graph.slots()];
    Arrays.setAll(label, slot -> numberOfNode[graph.globalId(slot)]);
    int end = graph.first() + graph.owned();
    return of(
        graph,
        label,
        Arrays.stream(numberOfNode).max().orElse(-1) + 1,
        Arrays.copyOfRange(volume, graph.first(), end),
        Arrays.copyOfRange(accounts, graph.first(), end));
  }

  /** At rank 0, the whole graph on a team of one; elsewhere, a graph of no nodes. Collective. */
  Aggregates gathered() {
    Team team = graph.team();
    if (team.size() == 1) {
      return this;
    }
    int[] lengths = new int[graph.owned()];
    Arrays.setAll(lengths, v -> graph.start()[v + 1] - graph.start()[v]);
    int[] targets = new int[graph.entries()];
    Arrays.setAll(targets, e -> graph.globalId(graph.target()[e]));
    int[] allLengths = Collectives.gather(team, lengths);
    int[] start = new int[allLengths.length + 1];
    Arrays.setAll(start, v -> v == 0 ? 0 : start[v - 1] + allLengths[v - 1]);
    byte[] weights = Packed.of(Arrays.copyOf(graph.weight(), graph.entries()));
    Graph whole =
        Graph.ofRows(
            Team.SOLO,
            Partition.even(allLengths.length, 1),
            start,
            Collectives.gather(team, targets),
            Packed.floats(Packed.join(Collectives.gather(team, weights))));
    return new Aggregates(whole, volume, accounts);
  }
}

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
 * @param squares by node, the squares of those degrees
 * @param accounts by node
 * @param links by node, its accounts that have exactly two neighbours, as in a chain
 */
@SuppressWarnings("ArrayRecordComponent")
record Aggregates(
    Graph graph, double[] volume, double[] squares, double[] accounts, double[] links) {
  private static final int CHUNKS = 512;
  private static final double FEWEST_EFFECTIVE_ACCOUNTS = 4;
  private static final double CHAIN_SHARE = 0.8;
  private static final int MOST_STRETCHES = 3;

  int count() {
    return volume.length;
  }

  boolean isChain(int node) {
    return links[node] > CHAIN_SHARE * accounts[node];
  }

  /** Whether a few accounts hold nearly all of the volume, as the ends of one payment would. */
  boolean isDominated(int node) {
    return volume[node] * volume[node] < FEWEST_EFFECTIVE_ACCOUNTS * squares[node];
  }

  double allAccounts() {
    return Arrays.stream(accounts).sum();
  }

  /**
   * Merges the vertices that share a label below {@code count}, and drops those with a negative
   * one. Collective.
   *
   * @param label by slot
   * @param volume by owned vertex
   * @param accounts by owned vertex
   */
  static Aggregates of(Graph fine, int[] label, int count, double[] volume, int[] accounts) {
    int[] start = fine.start();
    double[] volumes = new double[count];
    double[] squares = new double[count];
    double[] sizes = new double[count];
    double[] links = new double[count];
    for (int v = 0; v < fine.owned(); v++) {
      if (label[v] >= 0) {
        volumes[label[v]] += volume[v];
        squares[label[v]] += volume[v] * volume[v];
        sizes[label[v]] += accounts[v];
        links[label[v]] += isLink(start[v + 1] - start[v], accounts[v]) ? accounts[v] : 0;
      }
    }
    Team team = fine.team();
    return new Aggregates(
        contract(fine, label, count),
        Collectives.sum(team, volumes),
        Collectives.sum(team, squares),
        Collectives.sum(team, sizes),
        Collectives.sum(team, links));
  }

  /** A group may hold several stretches of a chain, and has two neighbours for each. */
  private static boolean isLink(int neighbours, int accounts) {
    return neighbours >= 2 && neighbours <= 2 * Math.min(accounts, MOST_STRETCHES);
  }

  /** Merges the nodes that share a number below {@code count}. Collective. */
  Aggregates merged(int[] number, int count) {
    int[] label = Vertices.map(graph.slots(), slot -> number[graph.globalId(slot)]);
    return new Aggregates(
        contract(graph, label, count),
        sums(volume, number, count),
        sums(squares, number, count),
        sums(accounts, number, count),
        sums(links, number, count));
  }

  private static double[] sums(double[] values, int[] number, int count) {
    double[] sums = new double[count];
    for (int node = 0; node < values.length; node++) {
      sums[number[node]] += values[node];
    }
    return sums;
  }

  /** Unlike {@link Graph#contract}, adds up parallel edges before they are sent or sorted. */
  private static Graph contract(Graph fine, int[] label, int count) {
    int[] start = new int[count + 2];
    for (int v = 0; v < fine.owned(); v++) {
      if (label[v] >= 0) {
        start[label[v] + 2]++;
      }
    }
    Arrays.setAll(start, i -> i == 0 ? 0 : start[i - 1] + start[i]);
    int[] members = new int[start[count + 1]];
    for (int v = 0; v < fine.owned(); v++) {
      if (label[v] >= 0) {
        members[start[label[v] + 1]++] = v;
      }
    }
    Partition chunks = Partition.even(count, Math.clamp(count, 1, CHUNKS));
    Tally.Pool tallies = new Tally.Pool(count);
    List<EdgeList> edges =
        Parallel.map(
            chunks.ranks(),
            chunk -> {
              EdgeList list = new EdgeList();
              try (Tally tally = tallies.take()) {
                for (int node = chunks.first(chunk); node < chunks.first(chunk + 1); node++) {
                  for (int i = start[node]; i < start[node + 1]; i++) {
                    addRow(fine, label, members[i], tally);
                  }
                  emit(node, tally, list);
                }
              }
              return list;
            });
    return Graph.build(fine.team(), Partition.even(count, fine.team().size()), edges);
  }

  private static void addRow(Graph fine, int[] label, int v, Tally tally) {
    int[] target = fine.target();
    float[] weight = fine.weight();
    for (int e = fine.start()[v], end = fine.start()[v + 1]; e < end; e++) {
      int other = label[target[e]];
      if (other >= 0) {
        tally.add(other, weight[e]);
      }
    }
  }

  private static void emit(int node, Tally tally, EdgeList edges) {
    for (int place = 0; place < tally.size(); place++) {
      int other = tally.label(place);
      // Either end could give the edge; parity spreads that evenly over ranks and chunks.
      if (node != other && (node < other) == ((node ^ other) % 2 == 0)) {
        edges.add(node, other, (float) tally.sum(other));
      }
    }
    tally.clear();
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
    return new Aggregates(whole, volume, squares, accounts, links);
  }
}

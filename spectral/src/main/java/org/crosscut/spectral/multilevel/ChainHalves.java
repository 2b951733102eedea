package org.crosscut.spectral.multilevel;

import static org.crosscut.spectral.tuning.Tuning.TUNING;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.Graph;
import org.crosscut.spectral.pass.Vertices;

/**
 * Moves the cut of a chain between two clusters to its middle, so that each account is with its
 * nearer end. Every place cuts the same money, so votes leave it wherever two regions met.
 *
 * <p>Each account of a chain looks both ways, by pointer jumping. A <em>gaze</em> is numbered twice
 * its vertex's id, plus the place in the row of the edge that it starts on.
 */
final class ChainHalves {
  /** Chains that hold a smaller share of the vertices change no cluster much. */
  private static final double LEAST_SHARE = 0.01;

  /** A closed loop has no end to find. */
  private static final int MOST_JUMPS = 20;

  private final Graph graph;
  private final int[] links;

  /**
   * By owned gaze: the one that goes on from where it has reached, or ~label at the chain's end.
   */
  private final int[] next;

  /** By owned gaze: the edges that it has passed, and how many border a cluster of chains. */
  private final int[] edges;

  private final int[] cuts;

  private ChainHalves(Graph graph, int[] links, int[] label, IntPredicate ofChains) {
    this.graph = graph;
    this.links = links;
    this.next = new int[2 * graph.owned()];
    this.edges = new int[next.length];
    this.cuts = new int[next.length];
    int[] firstNeighbour = Vertices.map(graph.slots(), _ -> -1);
    for (int v : links) {
      firstNeighbour[v] = graph.globalId(graph.target()[graph.start()[v]]);
    }
    graph.refreshChanged(firstNeighbour, Arrays.stream(links)::forEach);
    for (int gaze : gazes()) {
      int v = gaze / 2;
      int u = graph.target()[graph.start()[v] + gaze % 2];
      int onward = 2 * graph.globalId(u) + (firstNeighbour[u] == graph.globalId(v) ? 1 : 0);
      next[gaze] = firstNeighbour[u] < 0 ? ~label[u] : onward;
      edges[gaze] = 1;
      boolean borders = ofChains.test(label[u]) || ofChains.test(label[v]);
      cuts[gaze] = label[u] != label[v] && borders ? 1 : 0;
    }
  }

  /**
   * A chain that passes through a cluster of chains stays as it is. Collective.
   *
   * @param inChain by owned vertex
   * @param label by slot, below k; negative on islands
   */
  static void labelInPlace(Graph graph, boolean[] inChain, int[] label, int k) {
    int[] links =
        Indices.where(graph.owned(), v -> inChain[v] && label[v] >= 0 && passesOn(graph, v));
    if (Collectives.sum(graph.team(), links.length) < LEAST_SHARE * graph.partition().total()) {
      return;
    }
    double[] others = Vertices.sizes(graph, label, k, v -> inChain[v] ? 0 : 1);
    ChainHalves chains =
        new ChainHalves(graph, links, label, c -> others[c] < TUNING.fewestAccounts());
    chains.jumpToEnds();
    for (int v : links) {
      int one = 2 * v;
      int other = one + 1;
      if (Math.max(chains.next[one], chains.next[other]) < 0
          && chains.cuts[one] + chains.cuts[other] <= 1) {
        label[v] = ~chains.next[chains.edges[one] <= chains.edges[other] ? one : other];
      }
    }
    graph.refreshChanged(label, Arrays.stream(links)::forEach);
  }

  /** Whether it has two edges, of about the same weight. */
  private static boolean passesOn(Graph graph, int v) {
    int e = graph.start()[v];
    float[] weight = graph.weight();
    return graph.start()[v + 1] == e + 2
        && Math.min(weight[e], weight[e + 1]) > TUNING.pathShare() * (weight[e] + weight[e + 1]);
  }

  private int[] gazes() {
    return Arrays.stream(links).flatMap(v -> IntStream.of(2 * v, 2 * v + 1)).toArray();
  }

  private void jumpToEnds() {
    Partition owners =
        new Partition(
            Arrays.stream(graph.partition().starts()).map(v -> Math.multiplyExact(2, v)).toArray());
    int[] open = gazes();
    for (int jump = 0; jump < MOST_JUMPS; jump++) {
      open = Arrays.stream(open).filter(gaze -> next[gaze] >= 0).toArray();
      if (Collectives.sum(graph.team(), open.length) == 0) {
        return;
      }
      Remote ahead =
          new Remote(graph.team(), owners, Arrays.stream(open).map(gaze -> next[gaze]).toArray());
      int[] theirNext = ahead.fetch(next);
      int[] theirEdges = ahead.fetch(edges);
      int[] theirCuts = ahead.fetch(cuts);
      for (int i = 0; i < open.length; i++) {
        next[open[i]] = theirNext[i];
        edges[open[i]] += theirEdges[i];
        cuts[open[i]] += theirCuts[i];
      }
    }
  }
}

package org.crosscut.bank.round.groups;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Indices;
import org.crosscut.bsp.Collectives;
import org.crosscut.bsp.Remote;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.multilevel.BankRegions;
import org.crosscut.spectral.rings.HeavyEdges;

/**
 * The accounts that stay out of groups: the ends of the edges that the hub's search for rings looks
 * at, the pairs to which it may give spare labels, and processors. A ring with one or two accounts
 * in each bank would be buried in groups, and the hub can pin only an account that is alone.
 */
final class HeavyEnds {
  private static final int ACCOUNTS_A_HEAVY_EDGE = 8;
  private static final int SEVERAL_EDGES = 4;

  /**
   * A few rings can have all of a small bank's heavy edges. So it looks at half as many again,
   * within these limits, for those that meet.
   */
  private static final int FEWEST_LINKED_EDGES = 96;

  private static final int MOST_LINKED_EDGES = 512;

  /** All banks together keep this many pairs apart for each cluster. */
  private static final int PAIRS_A_CLUSTER = 4;

  /** A processor has this many times the mean neighbours. */
  private static final int PROCESSOR_IN_MEAN_DEGREES = 8;

  /** It also has this many times the bank's part of a mean cluster. */
  private static final int PROCESSOR_IN_CLUSTER_PARTS = 4;

  private HeavyEnds() {}

  /** At rank 0, such vertices of the share, ghosts included, with repeats. Collective. */
  static int[] find(Share share, RoundSpec spec) {
    Graph graph = share.graph();
    double[] degree = graph.degrees();
    long usual = share.runs().ownAccounts() / ACCOUNTS_A_HEAVY_EDGE;
    long budget = Math.max(usual, dominated(share, degree) - usual);
    long linked = Math.clamp(budget + budget / 2, FEWEST_LINKED_EDGES, MOST_LINKED_EDGES);
    int pairs = Math.ceilDiv(PAIRS_A_CLUSTER * spec.k(), spec.banks().size());
    return Tables.join(
        List.of(
            ends(HeavyEdges.gather(graph, degree, budget, _ -> true)),
            budget < linked
                ? ends(HeavyEdges.gatherLinked(graph, degree, linked, _ -> true))
                : new int[0],
            BankRegions.tightPairs(graph, share::isOwn, pairs),
            processors(share, spec.k())));
  }

  /**
   * The own accounts that have most of their money on one of several edges. Where those are many, a
   * few edges decide the clusters, and single moves could not undo what groups do to them.
   */
  private static long dominated(Share share, double[] degree) {
    Graph graph = share.graph();
    int[] start = graph.start();
    IntPredicate isDominated =
        v ->
            share.isOwn(v)
                && start[v + 1] - start[v] >= SEVERAL_EDGES
                && IntStream.range(start[v], start[v + 1])
                    .anyMatch(e -> 2 * graph.weight()[e] > degree[v]);
    return Collectives.sum(graph.team(), Indices.where(graph.owned(), isDominated).length);
  }

  private static int[] ends(HeavyEdges heavy) {
    EdgeList edges = heavy.edges();
    int[] ends = new int[2 * edges.size()];
    Arrays.setAll(ends, i -> heavy.ids()[(i % 2 == 0 ? edges.from() : edges.to())[i / 2]]);
    return ends;
  }

  private static int[] processors(Share share, int k) {
    Graph graph = share.graph();
    double entries = Collectives.sum(graph.team(), graph.entries());
    double least =
        Math.max(
            PROCESSOR_IN_MEAN_DEGREES * entries / graph.partition().total(),
            (double) PROCESSOR_IN_CLUSTER_PARTS * share.runs().ownAccounts() / k);
    int[] busy = Indices.where(graph.owned(), v -> graph.start()[v + 1] - graph.start()[v] > least);
    return Collectives.gather(graph.team(), Arrays.stream(busy).map(graph::globalId).toArray());
  }

  /**
   * By seat, 1 for a heavy end and else 0. A payee's bank does not own the edge and may lack its
   * mirror, so the payer tells it. The ends are rank 0's. Collective.
   */
  static int[] agree(int[] ends, Post post) {
    RowMap map = post.map();
    int[] byVertex = new int[map.graph().owned()];
    new Remote(map.team(), map.graph().partition(), ends).combineInto(byVertex, ends, (_, _) -> 1);
    int[] isEnd = map.fromVertices(byVertex, map.seats().table(0));
    post.sendToPeers(
        map.seats(), GroupNumbers.HEAVY_TOPIC, piece -> GroupNumbers.encode(piece.of(isEnd)));
    int[] told = map.paid().table(0);
    post.receiveFromPeers(
        map.paid(),
        GroupNumbers.HEAVY_TOPIC,
        (piece, message) -> piece.fill(told, GroupNumbers.decode(message, piece.size())));
    map.raiseFromPaid(told, isEnd);
    return isEnd;
  }
}

package org.crosscut.bank.round;

import java.util.Arrays;
import org.crosscut.graph.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Parallel;
import org.crosscut.graph.Team;
import org.crosscut.protocol.stage.Tables;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.RawRefinement;

/** From the hub's labels to the final ones, and their exact sums. Both steps use the raw edges. */
final class Refining {
  private static final int[] NOTHING = new int[0];
  private static final int GRAIN = 1 << 13;

  private Refining() {}

  /** As rank 0. Returns the final labels by row. Collective with {@link #assist}. */
  static int[] lead(Share share, long seed, Post post, Post.Labels hub) {
    Seating seating = post.seating();
    int[] refined =
        refine(
            share,
            seed,
            hub.totals(),
            seating.toVertices(hub.labels()),
            seating.toVertices(hub.holds()));
    int[] labels = hub.labels().clone();
    seating.toSeatsInPlace(refined, labels);
    post.sendChanges(hub.labels(), labels);
    post.receiveChangesInPlace(labels);

    sendSums(ClusterSums.TOPIC, share, post, hub.limit(), labels);
    if (post.spec().hasGroups()) {
      // Refined labels split groups, so the hub can check its cuts only under its own.
      sendSums(GroupNumbers.SUMS_TOPIC, share, post, hub.limit(), hub.labels());
    }
    return Arrays.copyOf(labels, seating.rows());
  }

  private static void sendSums(String topic, Share share, Post post, int limit, int[] labels) {
    Seating seating = post.seating();
    double[] sums = sum(share.graph(), limit, seating.toVertices(labels));
    int[] accounts = new int[limit];
    for (int row = 0; row < seating.rows(); row++) {
      accounts[labels[row]]++;
    }
    double[] inside = Arrays.copyOf(sums, limit);
    post.sendSums(
        topic,
        ClusterSums.ofAll(accounts, inside, Arrays.copyOfRange(sums, limit, 2 * limit)),
        limit);
  }

  static void assist(Share share, long seed, boolean grouped) {
    refine(share, seed, new byte[0], NOTHING, NOTHING);
    sum(share.graph(), 0, NOTHING);
    if (grouped) {
      sum(share.graph(), 0, NOTHING);
    }
  }

  /** The arguments after the seed, and the result, are rank 0's, by vertex. */
  private static int[] refine(Share share, long seed, byte[] totals, int[] labels, int[] holds) {
    Graph graph = share.graph();
    ClusterTotals shared = ClusterTotals.decode(Collectives.broadcast(graph.team(), totals));
    int[] label = Tables.toSlots(graph, labels);
    byte[] hold = Tables.toOwnedBytes(graph, holds);
    return Tables.fromSlots(
        graph, RawRefinement.refine(graph, share::isOwn, label, hold, shared, seed));
  }

  /** The weight inside each cluster, then each one's cut. The last two arguments are rank 0's. */
  private static double[] sum(Graph graph, int limitAtRankZero, int[] labels) {
    Team team = graph.team();
    int limit = (int) Collectives.max(team, (long) limitAtRankZero);
    int[] label = Tables.toSlots(graph, labels);
    int[] start = graph.start();
    int[] target = graph.target();
    float[] weight = graph.weight();
    // With many islands the sums are wide, so fewer chunks keep their memory below the graph's.
    int grain = (int) Math.clamp(8L * limit, GRAIN, Integer.MAX_VALUE);
    Parallel.RangeSums rows =
        (from, to, into) -> {
          for (int v = from; v < to; v++) {
            double inside = 0;
            double cut = 0;
            for (int e = start[v]; e < start[v + 1]; e++) {
              boolean same = label[target[e]] == label[v];
              inside += same ? weight[e] : 0;
              cut += same ? 0 : weight[e];
            }
            into[label[v]] += inside / 2;
            into[limit + label[v]] += cut;
          }
        };
    return Collectives.sum(team, Parallel.sums(graph.owned(), grain, 2 * limit, rows));
  }
}

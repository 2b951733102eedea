package org.crosscut.bank.round.close;

import java.util.Arrays;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.HubLink;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.spectral.refine.ClusterTotals;

/** From the hub's labels to the final ones, and their exact sums. Both steps use the raw edges. */
final class Refining {
  private static final int GRAIN = 1 << 13;

  private final Post post;
  private final RowMap map;
  private final Graph graph;
  private final int limit;
  private final Trial chosen;

  /** By label, the id under which it is published. */
  private final int[] ids;

  /** Refines the hub's labels, tells the other sites, and waits for the ids. Collective. */
  Refining(Share share, Post post, HubLink hub, HubLink.Labels first) {
    this.post = post;
    this.map = post.map();
    this.graph = share.graph();
    this.limit = first.assignment().limit();
    Trial trial = new Trial(share, post, first);
    this.chosen = post.spec().hasGroups() ? choose(share, hub, trial) : trial;
    HubLink.Labels assigned = chosen.assigned();
    hub.sendChanges(
        assigned, chosen.bySeat(), () -> sums(assigned.labels(), map.toSlots(assigned.labels())));
    ids = ClusterIds.decode(post.hearHub(ClusterIds.TOPIC), limit);
  }

  /** Refines the hub's rival too, if it has one, and keeps the partition that it takes. */
  private Trial choose(Share share, HubLink hub, Trial first) {
    if (!first.report()) {
      return first;
    }
    Trial rival = new Trial(share, post.inTrial(1), hub.receiveLabels(1));
    return rival.report() ? rival : first;
  }

  /** By seat, the published ids: final for the rows. */
  int[] labels() {
    return Tables.select(ids, chosen.bySeat());
  }

  /** Waits for the ghosts that their own banks moved. Collective. */
  void sendSums() {
    ClusterSums sums = sums(labels(), Tables.select(ids, chosen.bySlot()));
    post.tellHub(ClusterSums.TOPIC, () -> sums.encode(limit));
  }

  /** The same labels are given by seat and by slot. */
  private ClusterSums sums(int[] bySeat, int[] label) {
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
            for (int e = start[v], end = start[v + 1]; e < end; e++) {
              float same = ClusterTotals.ifSame(label[v], label[target[e]], weight[e]);
              inside += same;
              cut += weight[e] - same;
            }
            into[label[v]] += inside / 2;
            into[limit + label[v]] += cut;
          }
        };
    double[] own = Arrays.copyOf(Parallel.sums(graph.owned(), grain, 2 * limit, rows), 3 * limit);
    for (int row = 0, count = map.seats().heldRows(); row < count; row++) {
      own[2 * limit + bySeat[row]]++;
    }
    double[] all = Collectives.sum(graph.team(), own);
    return ClusterSums.ofAll(
        Arrays.stream(all, 2 * limit, 3 * limit).mapToInt(accounts -> (int) accounts).toArray(),
        Arrays.copyOf(all, limit),
        Arrays.copyOfRange(all, limit, 2 * limit));
  }
}

package org.crosscut.bank.round.close;

import java.util.Arrays;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.HubPost;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.RawRefinement;

/** From the hub's labels to the final ones, and their exact sums. Both steps use the raw edges. */
final class Refining {
  private static final int UNMOVED = -1;
  private static final int GRAIN = 1 << 13;

  private final Post post;
  private final RowMap map;
  private final Graph graph;
  private final int limit;

  /** The refined labels by seat, which are final for the rows. */
  private final int[] bySeat;

  /** The same by slot. The ghosts' are the hub's until their own banks have been heard. */
  private final int[] bySlot;

  /** By label, the id under which it is published. */
  private int[] ids = new int[0];

  /** Refines the hub's labels, and tells the other sites. Collective. */
  Refining(Share share, Post post, HubPost hub, HubPost.Labels assigned) {
    this.post = post;
    this.map = post.map();
    this.graph = share.graph();
    this.limit = assigned.assignment().limit();
    byte[] hold = Sparsifying.narrow(map.toVertices(assigned.holds()));
    ClusterTotals totals =
        ClusterTotals.decode(Assignment.decodeTotals(post.hearHub(Assignment.TOTALS_TOPIC)));
    int[] before = map.toSlots(assigned.labels());
    bySlot = RawRefinement.refine(graph, share::isOwn, before, hold, totals, post.spec().seed());
    int[] moves = new int[graph.owned()];
    Arrays.setAll(moves, v -> bySlot[v] == before[v] ? UNMOVED : bySlot[v]);
    int[] moved = map.fromVertices(moves, map.seats().table(UNMOVED));
    tellPeers(map.toPaid(moved));
    bySeat = assigned.labels().clone();
    Arrays.setAll(bySeat, seat -> moved[seat] == UNMOVED ? bySeat[seat] : moved[seat]);
    hub.sendChanges(assigned, bySeat);
  }

  /** Comes before {@link #labels} and {@link #sendSums}. */
  void awaitIds() {
    ids = ClusterIds.decode(post.hearHub(ClusterIds.TOPIC), limit);
  }

  private void tellPeers(int[] movesAsPaid) {
    post.sendToPeers(
        map.paid(),
        LabelChanges.TOPIC,
        piece -> {
          int[] moves = piece.of(movesAsPaid);
          int[] places = Indices.where(moves.length, i -> moves[i] != UNMOVED);
          return new LabelChanges(places, Tables.select(moves, places))
              .encode(post.spec().k(), piece.size());
        });
  }

  private void hearPeers() {
    int[] movesBySeat = map.seats().table(UNMOVED);
    post.receiveFromPeers(
        map.seats(),
        LabelChanges.TOPIC,
        (piece, message) -> {
          LabelChanges changes = LabelChanges.decode(message, post.spec().k(), piece.size());
          for (int i = 0; i < changes.places().length; i++) {
            movesBySeat[piece.from() + changes.places()[i]] = changes.labels()[i];
          }
        });
    int[] moves = map.toVertices(movesBySeat);
    int[] moved = Indices.where(moves.length, v -> moves[v] != UNMOVED);
    Arrays.stream(moved).forEach(v -> bySlot[v] = moves[v]);
    graph.refreshChanged(bySlot, mark -> Arrays.stream(moved).forEach(mark));
  }

  /** By seat, the published ids: final for the rows. */
  int[] labels() {
    return Tables.select(ids, bySeat);
  }

  /** Waits for the ghosts that their own banks moved. Collective. */
  void sendSums() {
    hearPeers();
    ClusterSums sums = sums(labels(), Tables.select(ids, bySlot));
    post.tellHub(ClusterSums.TOPIC, () -> sums.encode(limit));
  }

  /** The same labels are given by seat and by slot. */
  private ClusterSums sums(int[] ofSeat, int[] label) {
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
      own[2 * limit + ofSeat[row]]++;
    }
    double[] all = Collectives.sum(graph.team(), own);
    return ClusterSums.ofAll(
        Arrays.stream(all, 2 * limit, 3 * limit).mapToInt(accounts -> (int) accounts).toArray(),
        Arrays.copyOf(all, limit),
        Arrays.copyOfRange(all, limit, 2 * limit));
  }
}

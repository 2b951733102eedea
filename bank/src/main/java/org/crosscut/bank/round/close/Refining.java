package org.crosscut.bank.round.close;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Share;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.upload.HubLink;
import org.crosscut.bank.round.upload.Post;
import org.crosscut.bank.round.upload.Sparsifying;
import org.crosscut.base.Hashing;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterIds;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.TurnReport;
import org.crosscut.spectral.multilevel.ShareVotes;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Pulls;
import org.crosscut.spectral.refine.RawRefinement;

/** From the hub's labels to the final ones, and their exact sums. Both steps use the raw edges. */
final class Refining {
  private static final int GRAIN = 1 << 13;
  private static final int UNMOVED = -1;

  private final Share share;
  private final Post post;
  private final RowMap map;
  private final Graph graph;
  private final int limit;

  /** By slot. */
  private int[] refined;

  /** By seat: final for the rows, but for their ids. */
  private final int[] labels;

  /** By label, the id under which it is published. */
  private final int[] ids;

  private int turn;

  /** Refines the hub's labels, tells the other sites, and waits for the ids. Collective. */
  Refining(Share share, Post post, HubLink hub, HubLink.Labels assigned) {
    this.share = share;
    this.post = post;
    this.map = post.map();
    this.graph = share.graph();
    this.limit = assigned.assignment().limit();
    int[] label = map.toSlots(assigned.labels());
    byte[] hold = Sparsifying.narrow(map.toVertices(assigned.holds()));
    ClusterTotals totals = hearTotals(Assignment.TOTALS_TOPIC);
    refined = label.clone();
    labels = assigned.labels().clone();
    int[] first =
        RawRefinement.refine(graph, share::isOwn, label, hold, totals, post.spec().seed());
    int moved = moveTo(first);
    if (post.spec().hasGroups()) {
      takeTurns(new PullPost(share, post, assigned.labels()), hold, totals, moved);
    }
    hub.sendChanges(assigned, labels, () -> sums(assigned.labels(), label));
    ids = ClusterIds.decode(post.hearHub(ClusterIds.TOPIC), limit);
  }

  /**
   * The hub has not placed the accounts of a group, and a bank alone sees only half of what holds
   * them. So the banks refine together, for as long as the hub says.
   */
  private void takeTurns(PullPost peers, byte[] hold, ClusterTotals first, int movedFirst) {
    int[] own = IntStream.range(0, graph.owned()).map(v -> share.isOwn(v) ? 1 : 0).toArray();
    ClusterTotals totals = first;
    for (int moved = movedFirst; goesOn(moved, peers.draft(refined, totals)); ) {
      hearPeers();
      String topic = Topics.piece(TurnReport.TOTALS_TOPIC, turn);
      tellTotals(topic, ClusterTotals.measure(graph, own, refined, post.spec().k()));
      Pulls pulls = peers.swap(turn);
      totals = hearTotals(topic);
      long seed = Hashing.mix(post.spec().seed(), ++turn);
      moved = moveTo(RawRefinement.refine(graph, share::isOwn, refined, hold, pulls, totals, seed));
    }
  }

  private ClusterTotals hearTotals(String topic) {
    return ClusterTotals.decode(Assignment.decodeTotals(post.hearHub(topic)));
  }

  private boolean goesOn(int movedHere, long nextBytes) {
    int moved = Math.toIntExact(Collectives.sum(graph.team(), movedHere));
    int ghosts = map.seats().total() - map.seats().rows();
    long aligned = Collectives.sum(graph.team(), post.alignmentBytes());
    String topic = Topics.piece(TurnReport.TOPIC, turn);
    post.tellHub(topic, new TurnReport(moved, ghosts, nextBytes, aligned)::encode);
    return TurnReport.decodeAnswer(post.hearHub(topic));
  }

  /** Takes these labels by slot, tells the peers, and returns how many of this rank's changed. */
  private int moveTo(int[] next) {
    int[] moves = new int[graph.owned()];
    Arrays.setAll(moves, v -> next[v] == refined[v] ? UNMOVED : next[v]);
    refined = next;
    int[] movesBySeat = map.fromVertices(moves, map.seats().table(UNMOVED));
    tellPeers(map.toPaid(movesBySeat));
    int[] moved = Indices.where(labels.length, seat -> movesBySeat[seat] != UNMOVED);
    Arrays.stream(moved).forEach(seat -> labels[seat] = movesBySeat[seat]);
    return moved.length;
  }

  private String changesTopic() {
    return turn == 0 ? LabelChanges.TOPIC : Topics.piece(LabelChanges.TOPIC, turn);
  }

  private void tellPeers(int[] movesAsPaid) {
    post.sendToPeers(
        map.paid(),
        changesTopic(),
        piece -> {
          int[] moves = piece.of(movesAsPaid);
          int[] places = Indices.where(moves.length, i -> moves[i] != UNMOVED);
          return new LabelChanges(places, Tables.select(moves, places))
              .encode(post.spec().k(), piece.size());
        });
  }

  /** By seat, the published ids: final for the rows. */
  int[] labels() {
    return Tables.select(ids, labels);
  }

  /** Waits for the ghosts that their own banks moved. Collective. */
  void sendSums() {
    hearPeers();
    ClusterSums sums = sums(labels(), Tables.select(ids, refined));
    post.tellHub(ClusterSums.TOPIC, () -> sums.encode(limit));
    if (post.spec().hasGroups()) {
      ShareVotes votes = ShareVotes.measure(graph, share::isOwn, refined, post.spec().k());
      tellTotals(GroupNumbers.VOTES_TOPIC, votes.totals());
      tellTotals(GroupNumbers.SQUARES_TOPIC, votes.squares());
    }
  }

  private void tellTotals(String topic, ClusterTotals totals) {
    post.tellHub(topic, () -> Assignment.encodeTotals(totals.encode()));
  }

  private void hearPeers() {
    int[] movesBySeat = map.seats().table(UNMOVED);
    post.receiveFromPeers(
        map.seats(),
        changesTopic(),
        (piece, message) -> {
          LabelChanges changes = LabelChanges.decode(message, post.spec().k(), piece.size());
          for (int i = 0; i < changes.places().length; i++) {
            movesBySeat[piece.from() + changes.places()[i]] = changes.labels()[i];
          }
        });
    int[] moves = map.toVertices(movesBySeat);
    int[] moved = Indices.where(moves.length, v -> moves[v] != UNMOVED);
    Arrays.stream(moved).forEach(v -> refined[v] = moves[v]);
    graph.refreshChanged(refined, mark -> Arrays.stream(moved).forEach(mark));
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

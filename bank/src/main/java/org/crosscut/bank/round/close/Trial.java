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
import org.crosscut.bsp.Collectives;
import org.crosscut.graph.Graph;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.Topics;
import org.crosscut.protocol.wire.TurnReport;
import org.crosscut.spectral.multilevel.ShareVotes;
import org.crosscut.spectral.refine.ClusterTotals;
import org.crosscut.spectral.refine.Pulls;
import org.crosscut.spectral.refine.RawRefinement;

/** One of the hub's partitions, refined on the raw edges. All that changes labels is collective. */
final class Trial {
  private static final int UNMOVED = -1;

  private final Share share;
  private final Post post;
  private final RowMap map;
  private final Graph graph;
  private final HubLink.Labels assigned;

  /** By slot. */
  private int[] refined;

  /** By seat. */
  private final int[] labels;

  private int turn;
  private boolean hasHeardPeers;

  /** Refines, and tells the peers. {@code post} has this trial's topics. */
  Trial(Share share, Post post, HubLink.Labels assigned) {
    this.share = share;
    this.post = post;
    this.map = post.map();
    this.graph = share.graph();
    this.assigned = assigned;
    byte[] hold = Sparsifying.narrow(map.toVertices(assigned.holds()));
    ClusterTotals totals = hearTotals(Assignment.TOTALS_TOPIC);
    refined = map.toSlots(assigned.labels());
    labels = assigned.labels().clone();
    int moved =
        moveTo(
            RawRefinement.refine(graph, share::isOwn, refined, hold, totals, post.spec().seed()));
    if (post.spec().hasGroups()) {
      takeTurns(new PullPost(share, post, assigned.labels()), hold, totals, moved);
    }
  }

  HubLink.Labels assigned() {
    return assigned;
  }

  /** The refined labels, which are final for the rows. */
  int[] bySeat() {
    return labels;
  }

  /** The refined labels. Waits for the ghosts that their own banks moved. */
  int[] bySlot() {
    hearPeers();
    return refined;
  }

  /**
   * Sends the hub what it judges a trial by, and returns its {@linkplain GroupNumbers#CHOICE_TOPIC
   * answer}.
   */
  boolean report() {
    ShareVotes votes = ShareVotes.measure(graph, share::isOwn, bySlot(), post.spec().k());
    tellTotals(GroupNumbers.VOTES_TOPIC, votes.totals());
    tellTotals(GroupNumbers.SQUARES_TOPIC, votes.squares());
    tellTotals(GroupNumbers.WEIGHTS_TOPIC, votes.weights());
    return GroupNumbers.decode(post.hearHub(GroupNumbers.CHOICE_TOPIC), 1)[0] > 0;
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
    hasHeardPeers = false;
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

  private void tellTotals(String topic, ClusterTotals totals) {
    post.tellHub(topic, () -> Assignment.encodeTotals(totals.encode()));
  }

  private void hearPeers() {
    if (hasHeardPeers) return;
    hasHeardPeers = true;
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
}

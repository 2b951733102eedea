package org.crosscut.bank.round.upload;

import java.util.function.BiConsumer;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What a bank and the hub say to each other about the bank's accounts, once its upload has left.
 * Arrays are by seat, and all methods are collective.
 */
public record HubPost(Post post) {
  /**
   * The hub's clustering.
   *
   * @param holds for a row, a class of the weight that other banks pay it from within its cluster
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Labels(Assignment assignment, int[] labels, int[] holds) {}

  /** Sends the labels of the given round, which may be {@link Lineage#NO_ROUND}. */
  public void sendEarlierLabels(long round, int[] labels) {
    post.tellHub(EarlierLabels.TOPIC, () -> EarlierLabels.encodeRound(round));
    if (round != Lineage.NO_ROUND) {
      post.sendRows(
          EarlierLabels.TOPIC, page -> EarlierLabels.encodePage(page.of(labels), runs(page)));
    }
  }

  public Labels receiveLabels() {
    Pieces seats = post.map().seats();
    Assignment assignment = Assignment.decode(post.hearHub(Assignment.TOPIC));
    int[] labels = seats.table(0);
    int[] holds = seats.table(0);
    post.receiveFromHub(
        seats.ofRows(),
        _ -> Assignment.TOPIC,
        (page, message) -> assignment.decodePage(message, runs(page), labels, holds, page.from()));
    receiveGhostLabels(assignment, labels);
    return new Labels(assignment, labels, holds);
  }

  /** {@code labels} has those of the rows, which the peers may need in turn. */
  private void receiveGhostLabels(Assignment assignment, int[] labels) {
    RowMap map = post.map();
    int limit = assignment.limit();
    BiConsumer<Pieces.Piece, byte[]> decode =
        (piece, message) -> GhostLabels.decode(message, limit, labels, piece.from(), piece.to());
    if (assignment.withGhosts()) {
      post.receiveFromHub(map.seats().ofPeers(), piece -> GhostLabels.topic(piece.peer()), decode);
      return;
    }
    int[] asPaid = map.toPaid(labels);
    post.sendToPeers(
        map.paid(),
        GhostLabels.TOPIC,
        piece -> GhostLabels.encode(limit, asPaid, piece.from(), piece.to()));
    post.receiveFromPeers(map.seats(), GhostLabels.TOPIC, decode);
  }

  /** Tells the hub what refinement changed. */
  public void sendChanges(Labels assigned, int[] labels) {
    post.sendRows(
        LabelChanges.TOPIC,
        page ->
            LabelChanges.between(page.of(assigned.labels()), page.of(labels), page.size())
                .encode(post.spec().k(), page.size()));
  }

  /** The same at every rank. */
  public Watchlist receiveWatchlist(String topic) {
    return Watchlist.decode(post.hearHub(topic), post.map().seats().total());
  }

  private int[] runs(Pieces.Piece page) {
    int first = page.number() * EdgePage.ROWS;
    return LabelRuns.starts(post.map().roster().blockStarts(), first, first + page.size());
  }
}

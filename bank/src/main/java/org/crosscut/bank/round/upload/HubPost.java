package org.crosscut.bank.round.upload;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Watchlist;

/** The link to a hub whose vertices are the rows of the post's own map. */
public record HubPost(Post post) implements HubLink {
  @Override
  public int[] sentAs() {
    Pieces seats = post.map().seats();
    return IntStream.range(seats.first(), seats.first() + seats.heldRows()).toArray();
  }

  @Override
  public void sendEarlierLabels(long round, int[] labels) {
    post.tellHub(EarlierLabels.TOPIC, () -> EarlierLabels.encodeRound(round));
    if (round != Lineage.NO_ROUND) {
      post.sendRows(
          EarlierLabels.TOPIC, page -> EarlierLabels.encodePage(page.of(labels), runs(page)));
    }
  }

  @Override
  public Labels receiveLabels(int trial) {
    return new HubPost(post.inTrial(trial)).receiveLabels();
  }

  private Labels receiveLabels() {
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

  @Override
  public void sendChanges(Labels assigned, int[] labels, Supplier<ClusterSums> assignedSums) {
    post.sendRows(
        LabelChanges.TOPIC,
        page ->
            LabelChanges.between(page.of(assigned.labels()), page.of(labels), page.size())
                .encode(post.spec().k(), page.size()));
  }

  @Override
  public Watchlist receiveWatchlist(String topic) {
    return Watchlist.decode(post.hearHub(topic), post.map().seats().total());
  }

  private int[] runs(Pieces.Piece page) {
    int first = page.number() * EdgePage.ROWS;
    return LabelRuns.starts(post.map().roster().blockStarts(), first, first + page.size());
  }
}

package org.crosscut.bank.round.upload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Indices;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.LabelRuns;
import org.crosscut.protocol.wire.Watchlist;

/**
 * What a bank, the hub and its peers say about its accounts' labels. Every rank makes each call.
 */
public record HubPost(Post post) {
  /**
   * The hub's clustering.
   *
   * @param limit the number of clusters and islands
   * @param byVertex for the share's vertices, with its ghosts
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Labels(int limit, int[] byRow, int[] byVertex) {}

  /** A guess at the ghosts' labels, which saves bytes as far as it is right. */
  public interface Guess {
    /** Gives each ghost the label of one of its payers, the same at every rank. Collective. */
    void fill(int[] byVertex);
  }

  /** Sends the labels of the given round, which may be {@link Lineage#NO_ROUND}. */
  public void sendEarlierLabels(long round, int[] byRow) {
    post.tellHub(EarlierLabels.TOPIC, () -> EarlierLabels.encodeRound(round));
    if (round != Lineage.NO_ROUND) {
      post.sendPages(
          EarlierLabels.TOPIC, page -> EarlierLabels.encodePage(of(page, byRow), runs(page)));
    }
  }

  /**
   * Fills the arrays with the hub's labels, and swaps the ghosts' with the peers. Collective.
   *
   * @param meanwhile runs once the own accounts have theirs, while the ghosts' travel
   */
  public Labels receiveLabels(int[] byRow, int[] byVertex, Guess guess, Runnable meanwhile) {
    RowMap map = post.map();
    Assignment assignment = Assignment.decode(post.hearHub(Assignment.TOPIC));
    Labels labels = new Labels(assignment.limit(), byRow, byVertex);
    post.receivePages(
        Assignment.TOPIC,
        (page, message) -> assignment.decodePage(message, runs(page), labels.byRow, page.from()));
    map.toVertices(labels.byRow, labels.byVertex);
    new LabelSwap(post, labels.limit, labels.byRow, labels.byVertex).run(guess, meanwhile);
    return labels;
  }

  /** By row, a class of the weight that other banks pay it from within its cluster. */
  public byte[] receiveHolds() {
    byte[] holds = new byte[post.map().rows()];
    post.receivePages(
        Assignment.HOLDS_TOPIC,
        (page, message) -> Assignment.decodeHolds(message, holds, page.from(), page.to()));
    return holds;
  }

  /** Tells the hub what refinement changed, and each peer of the accounts that it pays. */
  public void sendChanges(int[] beforeByRow, int[] afterByRow) {
    int k = post.spec().k();
    BitSet moved = new BitSet();
    Arrays.stream(Indices.where(post.map().rows(), row -> beforeByRow[row] != afterByRow[row]))
        .forEach(moved::set);
    post.send(
        post.labelledPaidPieces(),
        LabelChanges.TOPIC,
        piece -> {
          int[] rows = Arrays.copyOfRange(post.map().paid(piece.site()), piece.from(), piece.to());
          int[] places = Indices.where(rows.length, i -> moved.get(rows[i]));
          return new LabelChanges(places, Tables.select(afterByRow, Tables.select(rows, places)))
              .encode(k, piece.size());
        });
    post.sendPages(
        LabelChanges.TOPIC,
        page ->
            LabelChanges.between(of(page, beforeByRow), of(page, afterByRow), page.size())
                .encode(k, page.size()));
  }

  /**
   * Waits for the peers' changes, which a slow bank can fetch while it still refines. The result
   * makes them to the ghosts' labels, by vertex.
   */
  public Consumer<int[]> receiveChanges() {
    var _ = post.hearHub(Assignment.TOTALS_TOPIC);
    List<Post.Piece> pieces = post.labelledGhostPieces();
    List<byte[]> heard = List.copyOf(post.await(pieces, LabelChanges.TOPIC).values());
    return byVertex ->
        Parallel.forEach(pieces.size(), i -> change(pieces.get(i), heard.get(i), byVertex));
  }

  private void change(Post.Piece piece, byte[] message, int[] byVertex) {
    LabelChanges changes = LabelChanges.decode(message, post.spec().k(), piece.size());
    int[] ghosts = post.ghosts(piece);
    for (int i = 0; i < changes.places().length; i++) {
      byVertex[ghosts[changes.places()[i]]] = changes.labels()[i];
    }
  }

  public Watchlist receiveWatchlist(String topic) {
    return Watchlist.decode(post.hearHub(topic), post.map().seats());
  }

  private static int[] of(Post.Piece page, int[] byRow) {
    return Arrays.copyOfRange(byRow, page.from(), page.to());
  }

  private int[] runs(Post.Piece page) {
    return LabelRuns.starts(post.map().blockStarts(), page.from(), page.to());
  }
}

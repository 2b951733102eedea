package org.crosscut.bank.round.upload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Parallel;
import org.crosscut.graph.Tables;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.Assignment;
import org.crosscut.protocol.wire.ClusterSums;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.GhostClasses;
import org.crosscut.protocol.wire.GhostLabels;
import org.crosscut.protocol.wire.GroupNumbers;
import org.crosscut.protocol.wire.LabelChanges;
import org.crosscut.protocol.wire.RowCount;
import org.crosscut.protocol.wire.TallySums;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.protocol.wire.Watchlist;
import org.crosscut.spectral.sparsify.Sparsifier;

/**
 * Everything that leaves a bank after alignment, in the order sent. Rank 0 has one for each
 * attempt. It speaks of seats, and never sees an account's name or a raw edge.
 */
public record Post(
    RoundSpec spec, int bank, long cut, Courier courier, RowMap rowMap, Depot depot) {

  /** What the peers answered: each ghost's class, by vertex, and each bank's cut. */
  record Answers(byte[] classes, List<Long> cuts) {}

  /** The hub's clustering: its message, with labels and holds extended to all seats. */
  public record Labels(int limit, byte[] totals, int[] labels, byte[] holds) {}

  public void announceRows() {
    courier.send(spec.hub(), RowCount.TOPIC, RowCount.encode(rowMap.rows()));
  }

  /**
   * Tells each peer the classes of the accounts that it pays, and learns those of the ghosts.
   *
   * @param meanwhile runs while the messages travel
   */
  Answers swapClasses(Supplier<byte[]> classOfVertex, Runnable meanwhile) {
    byte[] bySeat = rowMap.toSeats(classOfVertex.get(), Sparsifier.NO_CLASS);
    sendToPeers(
        GhostClasses.TOPIC,
        peer -> new GhostClasses(cut, Tables.select(bySeat, rowMap.paidRows(peer))).encode());
    meanwhile.run();
    Long[] cuts = new Long[spec.hub()];
    cuts[bank] = cut;
    byte[][] arrived = receiveFromPeers(peer -> courier.receive(peer, GhostClasses.TOPIC));
    forEachPeer(peer -> {
      GhostClasses answer = GhostClasses.decode(arrived[peer], ghosts(peer));
      System.arraycopy(answer.classes(), 0, bySeat, rowMap.ghostStarts()[peer], ghosts(peer));
      cuts[peer] = answer.cut();
    });
    return new Answers(rowMap.toVertices(bySeat), List.of(cuts));
  }

  Upload.Sealed seal(List<Long> cuts, List<byte[]> pages) {
    List<UploadHeader.Peer> peers =
        IntStream.range(0, spec.hub())
            .mapToObj(peer ->
                new UploadHeader.Peer(
                    cuts.get(peer), ghosts(peer), rowMap.paidRows().get(peer).size()))
            .toList();
    return Upload.seal(
        spec.round(),
        bank,
        new UploadHeader(rowMap.rows(), peers, Map.of()),
        rowMap.roster(),
        pages);
  }

  /** Returns how many parts went. */
  int uploadAhead(Upload.Sealed unmeasured) {
    return unmeasured.sendAhead(courier, spec, bank);
  }

  void upload(Upload.Sealed upload, int firstPart) {
    upload.send(courier, spec, bank, firstPart);
  }

  /** Sends the labels, by row, of the given round, which may be {@link Lineage#NO_ROUND}. */
  public void sendEarlierLabels(long round, int[] labels) {
    byte[] message =
        round == Lineage.NO_ROUND
            ? EarlierLabels.none()
            : EarlierLabels.encode(round, labels, rowMap.blockStarts());
    courier.send(spec.hub(), EarlierLabels.TOPIC, message);
  }

  public Labels receiveLabels() {
    byte[][] arrived =
        receiveFromPeers(peer -> courier.receive(spec.hub(), GhostLabels.topic(peer)));
    byte[] assignment = courier.receive(spec.hub(), Assignment.TOPIC);
    Assignment own = Assignment.decode(assignment, rowMap.blockStarts(), rowMap.seats());
    int[] starts = rowMap.ghostStarts();
    forEachPeer(peer ->
        GhostLabels.decode(
            arrived[peer], own.limit(), own.labels(), starts[peer], starts[peer + 1]));
    return new Labels(own.limit(), own.totals(), own.labels(), own.holds());
  }

  /** Tells the peers and the hub which rows moved. */
  public void sendChanges(LabelChanges byRow) {
    BitSet moved = new BitSet(rowMap.rows());
    Arrays.stream(byRow.places()).forEach(moved::set);
    sendToPeers(
        LabelChanges.TOPIC,
        peer -> {
          Column rows = rowMap.paidRows().get(peer);
          Column.Found paid = rows.find(moved);
          return new LabelChanges(paid.places(), byRow.labelsAt(paid.values()))
              .encode(spec.k(), rows.size());
        });
    if (!spec.hasGroups()) {
      sendChangesToHub(byRow);
    }
  }

  public void sendChangesToHub(LabelChanges byRow) {
    courier.send(spec.hub(), LabelChanges.TOPIC, byRow.encode(spec.k(), rowMap.rows()));
  }

  /** The ghosts that their own banks moved, by seat. */
  public LabelChanges receiveChanges() {
    List<int[]> seats = new ArrayList<>();
    List<int[]> labels = new ArrayList<>();
    for (int peer = 0; peer < spec.hub(); peer++) {
      if (peer != bank) {
        LabelChanges changes =
            LabelChanges.decode(courier.receive(peer, LabelChanges.TOPIC), spec.k(), ghosts(peer));
        int first = rowMap.ghostStarts()[peer];
        seats.add(Arrays.stream(changes.places()).map(place -> first + place).toArray());
        labels.add(changes.labels());
      }
    }
    return new LabelChanges(Tables.join(seats), Tables.join(labels));
  }

  public void sendSums(String topic, ClusterSums sums, int limit) {
    courier.send(spec.hub(), topic, sums.encode(limit));
  }

  public void sendNumbers(String topic, int[] numbers) {
    courier.send(spec.hub(), topic, GroupNumbers.encode(numbers));
  }

  /** Sends each peer a list, and returns theirs by bank. */
  public int[][] swapNumbers(
      String topic, IntFunction<int[]> forPeer, IntUnaryOperator expectedLength) {
    sendToPeers(topic, peer -> GroupNumbers.encode(forPeer.apply(peer)));
    byte[][] arrived = receiveFromPeers(peer -> courier.receive(peer, topic));
    int[][] lists = new int[spec.hub()][0];
    forEachPeer(
        peer -> lists[peer] = GroupNumbers.decode(arrived[peer], expectedLength.applyAsInt(peer)));
    return lists;
  }

  public Watchlist receiveWatchlist() {
    return Watchlist.decode(courier.receive(spec.hub(), Watchlist.TOPIC), rowMap.seats());
  }

  public void sendTallySums(byte[] sums) {
    courier.send(spec.hub(), TallySums.TOPIC, sums);
  }

  public int ghosts(int peer) {
    return rowMap.ghostStarts()[peer + 1] - rowMap.ghostStarts()[peer];
  }

  private void sendToPeers(String topic, IntFunction<byte[]> message) {
    forEachPeer(peer -> courier.send(peer, topic, message.apply(peer)));
  }

  /** Waits on this thread, so that the pool's threads only ever compute. */
  private byte[][] receiveFromPeers(IntFunction<byte[]> receive) {
    byte[][] arrived = new byte[spec.hub()][];
    Arrays.setAll(arrived, peer -> peer == bank ? new byte[0] : receive.apply(peer));
    return arrived;
  }

  private void forEachPeer(IntConsumer action) {
    Parallel.forEach(spec.hub() - 1, i -> action.accept(i < bank ? i : i + 1));
  }
}

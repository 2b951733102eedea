package org.crosscut.bank.round.upload;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.names.RowOrder;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadFlow;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;
import org.junit.jupiter.api.Test;

/** Whatever went ahead, the hub reads the sample that passed, and no topic is used twice. */
class UploadingTest {
  private static final int ROWS = 1000;

  private final Map<String, byte[]> unread = new HashMap<>();
  private final Courier courier =
      new Courier() {
        @Override
        public void send(int site, String topic, byte[] body) {
          assertNull(unread.put(topic, body), topic);
        }

        @Override
        public byte[] receive(int site, String topic) {
          byte[] body = unread.remove(topic);
          if (body == null) throw new Aborted("would wait for " + topic);
          return body;
        }
      };

  private final Uploading uploading = uploading();

  @Test
  void aSampleThatPassesIsSentOnce() {
    assertEquals(Set.of("row-count", "upload/0"), unread.keySet());
    List<EdgeList> edges = edgeTo(1);
    uploading.sendAhead(edges);
    assertEquals(Set.of("row-count", "upload/0", "upload/1"), unread.keySet());
    uploading.conclude(new Sample(() -> edges, 0.25, 0, 0));
    assertHubReadsEdgeTo(1);
    assertEquals(Set.of("row-count"), unread.keySet());
  }

  @Test
  void aRepairedSampleReplacesTheOneThatWentAhead() {
    uploading.sendAhead(edgeTo(1));
    uploading.conclude(new Sample(() -> edgeTo(2), 0.25, 0, 1));
    assertHubReadsEdgeTo(2);
    assertEquals(Set.of("row-count", "upload/1"), unread.keySet());
  }

  @Test
  void nothingGoesAheadUnlessTheBoundCouldSpareIt() {
    List<EdgeList> edges = randomEdges(0.03);
    uploading.sendAhead(edges);
    assertEquals(Set.of("row-count", "upload/0"), unread.keySet());
    uploading.conclude(new Sample(() -> edges, 0.25, 0, 0));
    assertEquals(Set.of("row-count", "upload/0", "upload/1", "upload"), unread.keySet());
  }

  @Test
  void aLargeUploadSendsNoEdgeUntilTheHubAgrees() {
    assertThrows(
        Aborted.class, () -> uploading.conclude(new Sample(() -> randomEdges(0.5), 0.25, 0, 0)));
    assertEquals(Set.of("row-count", "upload/0", "upload"), unread.keySet());
    UploadFlow.admit(spec(), courier, Upload.open(courier.receive(0, Upload.TOPIC), 1, 0));
    uploading.conclude(new Sample(() -> randomEdges(0.5), 0.25, 0, 0));
    assertEquals(Set.of("row-count", "upload/0", "upload/1", "upload"), unread.keySet());
  }

  private void assertHubReadsEdgeTo(int row) {
    Upload upload = Upload.open(courier.receive(0, Upload.TOPIC), 1, 0);
    assertEquals(0.25, upload.header().errors().get(UploadHeader.MEASURED));
    upload.roster(0, courier.receive(0, upload.partTopic(0)));
    byte[] page = courier.receive(0, upload.partTopic(1));
    assertArrayEquals(new int[] {row}, upload.page(1, page, _ -> {}).target());
  }

  private static List<EdgeList> edgeTo(int row) {
    EdgeList edges = new EdgeList();
    edges.add(0, row, 1);
    return List.of(edges);
  }

  private static List<EdgeList> randomEdges(double density) {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int from = 0; from < ROWS; from++) {
      for (int to = from + 1; to < ROWS; to++) {
        if (random.nextDouble() < density) edges.add(from, to, 1 << random.nextInt(30));
      }
    }
    return List.of(edges);
  }

  private static RoundSpec spec() {
    return new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, 1, List.of("a"), false, Weighting.AMOUNT);
  }

  private Uploading uploading() {
    Graph share = Graph.build(Team.SOLO, Partition.even(ROWS, 1), List.of());
    RowOrder order = RowOrder.of(Team.SOLO, 1, new int[ROWS], new int[1][0]);
    RowMap map = new RowMap(share, order, new Pieces(Team.SOLO, ROWS, new int[1]), order.rows());
    Uploading begun = new Uploading(new Post(spec(), 0, List.of(1L), courier, map));
    begun.begin();
    return begun;
  }
}

package org.crosscut.bank.round.upload;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.base.Column;
import org.crosscut.base.Depot;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadFlow;
import org.crosscut.protocol.wire.UploadHeader;
import org.crosscut.spectral.sparsify.Sample;
import org.junit.jupiter.api.Test;

/** Whatever went ahead, the hub reads the sample that passed, and no topic is used twice. */
class UploadingTest {
  private static final int ROWS = 100;
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, 1, List.of("a"), false, Weighting.AMOUNT);

  private final Map<String, byte[]> unread = new HashMap<>();
  private final Courier courier =
      new Courier() {
        @Override
        public void send(int site, String topic, byte[] body) {
          assertNull(unread.put(topic, body), topic);
        }

        @Override
        public byte[] receive(int site, String topic) {
          return Objects.requireNonNull(unread.remove(topic), topic);
        }
      };
  private final Uploading uploading = uploading();

  @Test
  void aSampleThatPassesIsSentOnce() {
    List<EdgeList> edges = edgeTo(1);
    uploading.sendAhead(edges);
    uploading.send(uploading.conclude(new Sample(edges, 0.25, 0, 0)));
    assertHubReadsEdgeTo(1);
    assertEquals(0, unread.size());
  }

  @Test
  void aRepairedSampleReplacesTheOneThatWentAhead() {
    uploading.sendAhead(edgeTo(1));
    uploading.send(uploading.conclude(new Sample(edgeTo(2), 0.25, 0, 1)));
    assertHubReadsEdgeTo(2);
    assertEquals(2, unread.size());
  }

  private void assertHubReadsEdgeTo(int row) {
    Upload upload = Upload.open(courier.receive(0, Upload.TOPIC), 1, 0);
    assertEquals(0.25, upload.header().errors().get(UploadHeader.MEASURED));
    List<byte[]> parts = new ArrayList<>();
    new UploadFlow(SPEC, courier, upload).receive((part, _) -> parts.add(part));
    assertArrayEquals(new int[] {row}, upload.page(1, parts.get(1), _ -> {}).target());
  }

  private static List<EdgeList> edgeTo(int row) {
    EdgeList edges = new EdgeList();
    edges.add(0, row, 1);
    return List.of(edges);
  }

  private Uploading uploading() {
    int[] rows = IntStream.range(0, ROWS).toArray();
    Roster roster = new Roster(1, new int[ROWS], new int[1][0]);
    RowMap rowMap =
        new RowMap(
            roster.encode(rows, ROWS),
            roster.blockStarts(),
            new int[] {ROWS, ROWS},
            Column.of(Depot.HEAP, rows, ROWS),
            List.of(Column.EMPTY));
    Graph share = Graph.build(Team.SOLO, Partition.even(ROWS, 1), List.of());
    return new Uploading(share, new Post(SPEC, 0, 1, courier, rowMap, Depot.HEAP), List.of(1L));
  }
}

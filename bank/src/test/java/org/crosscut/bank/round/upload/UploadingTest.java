package org.crosscut.bank.round.upload;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosscut.bank.round.names.Pieces;
import org.crosscut.bank.round.names.RowMap;
import org.crosscut.bank.round.names.RowOrder;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.bsp.Partition;
import org.crosscut.bsp.Team;
import org.crosscut.graph.EdgeList;
import org.crosscut.graph.Graph;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Upload;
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
    assertEquals(Set.of("upload-header", "upload/0"), unread.keySet());
    List<EdgeList> edges = edgesTo(1);
    uploading.sendAhead(edges);
    uploading.awaitSent();
    assertEquals(Set.of("upload-header", "upload/0", "upload/1"), unread.keySet());
    uploading.conclude(sample(edges, 0));
    assertArrayEquals(new int[] {1}, hubReads().target());
    assertEquals(Set.of("upload-header"), unread.keySet());
  }

  @Test
  void earlyPairsAndARepairEachAddALayerAndNoPairIsSentTwice() {
    int plain = bytesOfPage(uploading, () -> uploading.conclude(sample(randomEdges(0.01, 0), 0)));
    EdgePage expected = hubReads();

    unread.clear();
    Uploading layered = uploading();
    List<EdgeList> early = randomEdges(0.007, 0);
    Arrays.fill(early.getFirst().weight(), 1);
    int first = bytesOfPage(layered, () -> layered.sendEarly(early));
    int second = bytesOfPage(layered, () -> layered.sendAhead(randomEdges(0.00995, 3)));
    int third = bytesOfPage(layered, () -> layered.conclude(sample(randomEdges(0.01, 0), 1)));
    assertEquals(
        List.of(false, true, false, false),
        List.of(isEarly(0, 0), isEarly(1, 0), isEarly(1, 1), isEarly(1, 2)));
    EdgePage page = hubReads();
    assertEquals(Set.of("upload-header"), unread.keySet());
    assertArrayEquals(expected.start(), page.start());
    assertArrayEquals(expected.target(), page.target());
    assertArrayEquals(expected.step(), page.step());
    String sizes = List.of(plain, first, second, third).toString();
    assertTrue(first > plain / 3 && first + second < 1.2 * plain && third < plain / 12, sizes);
  }

  @Test
  void aSecondLayerOfEarlyPairsMayRepeatOrLackTheFirsts() {
    uploading.sendEarly(edgesTo(1, 5, 7));
    uploading.sendEarly(edgesTo(3, 5, 9));
    uploading.sendAhead(edgesTo(1, 2, 3, 5, 7, 9));
    uploading.conclude(sample(edgesTo(1, 2, 3, 4, 5, 7, 9), 1));
    assertEquals(
        List.of(true, true, false, false),
        List.of(isEarly(1, 0), isEarly(1, 1), isEarly(1, 2), isEarly(1, 3)));
    assertArrayEquals(new int[] {1, 2, 3, 4, 5, 7, 9}, hubReads().target());
  }

  @Test
  void aSampleThatLacksAnEarlyPairIsNotSent() {
    uploading.sendEarly(edgesTo(1, 5));
    uploading.sendAhead(edgesTo(1, 2, 6));
    assertThrows(IllegalArgumentException.class, uploading::awaitSent);
  }

  @Test
  void aLayerOfAnotherSampleIsRefused() {
    uploading.sendEarly(edgesTo(1));
    uploading.awaitSent();
    byte[] foreign = unread.get("upload/1");
    unread.clear();
    Uploading other = uploading();
    other.sendEarly(edgesTo(2));
    other.conclude(sample(edgesTo(2), 0));
    unread.put("upload/1", foreign);
    assertThrows(FormatException.class, this::hubReads);
  }

  private int bytesOfPage(Uploading sender, Runnable sending) {
    Set<String> before = Set.copyOf(unread.keySet());
    sending.run();
    sender.awaitSent();
    return unread.entrySet().stream()
        .filter(sent -> sent.getKey().startsWith("upload/1") && !before.contains(sent.getKey()))
        .mapToInt(sent -> sent.getValue().length)
        .sum();
  }

  private EdgePage hubReads() {
    Upload upload = Upload.open(courier.receive(0, Upload.TOPIC), 1, 0);
    assertEquals(0.25, upload.header().errors().get(UploadHeader.MEASURED));
    upload.header().roster(upload.layersOf(0, upload.receive(courier, 0)).getFirst());
    return upload.header().page(0).decode(upload.layersOf(1, upload.receive(courier, 1)), _ -> {});
  }

  private boolean isEarly(int number, int layer) {
    return Upload.Layer.open(
            1, 0, 1, number, Objects.requireNonNull(unread.get(Upload.partTopic(number, layer))))
        .early();
  }

  private static Sample sample(List<EdgeList> edges, int repairs) {
    return new Sample(() -> edges, 0.25, 0, repairs);
  }

  private static List<EdgeList> edgesTo(int... rows) {
    EdgeList edges = new EdgeList();
    Arrays.stream(rows).forEach(row -> edges.add(0, row, 1));
    return List.of(edges);
  }

  /** A higher density only adds edges. So many of the first rows have other weights. */
  private static List<EdgeList> randomEdges(double density, int heavierRows) {
    SplittableRandom random = new SplittableRandom(1);
    EdgeList edges = new EdgeList();
    for (int from = 0; from < ROWS; from++) {
      for (int to = from + 1; to < ROWS; to++) {
        float weight = (1 << random.nextInt(30)) * (from < heavierRows ? 2f : 1f);
        if (random.nextDouble() < density) edges.add(from, to, weight);
      }
    }
    return List.of(edges);
  }

  private static RoundSpec spec() {
    return new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, List.of("a"), false, Weighting.AMOUNT);
  }

  private Uploading uploading() {
    Graph share = Graph.build(Team.SOLO, Partition.even(ROWS, 1), List.of());
    RowOrder order = RowOrder.of(Team.SOLO, 1, new int[ROWS], new int[1][0]);
    RowMap map = new RowMap(share, order, new Pieces(Team.SOLO, ROWS, new int[1]), order.rows());
    return new Uploading(new Post(spec(), 0, List.of(1L), courier, map));
  }
}

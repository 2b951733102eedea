package org.crosscut.hub.round;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.base.codec.FormatException;
import org.crosscut.base.codec.Packed;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.protocol.wire.EarlierLabels;
import org.crosscut.protocol.wire.EdgeLayers;
import org.crosscut.protocol.wire.EdgePage;
import org.crosscut.protocol.wire.Roster;
import org.crosscut.protocol.wire.RosterPage;
import org.crosscut.protocol.wire.Upload;
import org.crosscut.protocol.wire.UploadHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The hub solves before a bank has measured its sample, and yet ends with the one that passed. */
@Timeout(60)
class SolvingTest {
  private static final int ROWS = 40;
  private static final List<UploadHeader.Peer> PEERS = List.of(new UploadHeader.Peer(1, 0, 0));
  private static final Roster ROSTER = new Roster(1, new int[ROWS], new int[1][0]);
  private static final int EARLY = 2;
  private static final int SAMPLE = 4;
  private static final int REPAIRED = 5;

  private final Map<String, CompletableFuture<byte[]>> mail = new ConcurrentHashMap<>();
  private final List<byte[]> layers = new ArrayList<>();
  private final byte[] roster = RosterPage.encode(ROSTER, ROSTER.rows(), ROWS, 0, ROWS);
  private final List<String> stages = new CopyOnWriteArrayList<>();
  private final Courier courier = new Mailbox();

  private final class Mailbox implements Courier {
    @Override
    public void send(int site, String topic, byte[] body) {
      slot(topic).complete(body);
    }

    @Override
    public byte[] receive(int site, String topic) {
      try {
        return slot(topic).get();
      } catch (InterruptedException | ExecutionException e) {
        throw new Aborted("called off", e);
      }
    }

    private CompletableFuture<byte[]> slot(String topic) {
      return mail.computeIfAbsent(topic, _ -> new CompletableFuture<>());
    }
  }

  @BeforeEach
  void announce() {
    courier.send(1, UploadHeader.TOPIC, new UploadHeader(ROWS, PEERS, Map.of()).encode());
    courier.send(1, Upload.partTopic(0, 0), Upload.part(1, 0, 1, 0, roster));
  }

  @Test
  void aSampleThatPassesIsSolvedOnceAndBeforeItsIndexComes() {
    sendLayer(SAMPLE);
    assertEquals(entries(SAMPLE), solve(() -> sendIndex(0.3)));
    assertEquals(1, Collections.frequency(stages, "components"));
  }

  @Test
  void aRepairHasTheHubGoAgainWithTheAddedLayer() {
    sendLayer(SAMPLE);
    Runnable repair =
        () -> {
          sendLayer(REPAIRED);
          sendIndex(0.3);
        };
    assertEquals(entries(REPAIRED), solve(repair));
    assertEquals(2, Collections.frequency(stages, "components"));
  }

  @Test
  void afterEarlyPairsARepairIsReadBeforeTheOnlySolve() {
    IntStream.of(EARLY - 1, EARLY, SAMPLE, REPAIRED).forEach(this::sendLayer);
    sendIndex(0.3);
    assertEquals(entries(REPAIRED), solve(() -> {}));
    assertEquals(1, Collections.frequency(stages, "components"));
  }

  @Test
  void aSampleThatFailsItsMeasurementIsRefusedThoughSolved() {
    sendLayer(SAMPLE);
    Refusal refusal = assertThrows(Refusal.class, () -> solve(() -> sendIndex(0.6)));
    assertTrue(String.valueOf(refusal.getMessage()).contains("measured an error of 0.600"));
  }

  @Test
  void partsThatTheIndexDoesNotNameFail() {
    sendLayer(SAMPLE);
    layers.set(0, new byte[1]);
    assertThrows(FormatException.class, () -> solve(() -> sendIndex(0.3)));
  }

  /** Returns the entries of the solved graph. The bank ends only once the hub has solved. */
  private int solve(Runnable restOfUpload) {
    RoundSpec spec =
        new RoundSpec(1, 2, 0.5, 1, Method.MULTILEVEL, List.of("a"), false, Weighting.AMOUNT);
    Progress listener =
        stage -> {
          if (stage.equals("indexes") && !stages.contains(stage)) restOfUpload.run();
          stages.add(stage);
        };
    return LocalTeams.run(
            3,
            team ->
                new Solving(spec, team)
                    .run(courier, team.rank() == 0 ? listener : Progress.NONE)
                    .merged()
                    .graph()
                    .entries())
        .stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  private static int entries(int reach) {
    return 2 * reach * ROWS - reach * (reach + 1);
  }

  /** The sample in which each row pays so many of the next. */
  private void sendLayer(int reach) {
    int[] start = new int[ROWS + 1];
    Arrays.setAll(start, row -> row == 0 ? 0 : start[row - 1] + Math.min(reach, ROWS - row));
    int[] target =
        IntStream.range(0, ROWS)
            .flatMap(row -> IntStream.range(row + 1, Math.min(ROWS, row + 1 + reach)))
            .toArray();
    int[] step = new int[target.length];
    Arrays.fill(step, Math.max(0, reach - EARLY));
    byte[] body =
        new EdgeLayers(0, ROWS, ROWS)
            .encode(layers, new EdgePage(0, start, target, step), ROSTER.blockStarts());
    courier.send(
        1, Upload.partTopic(1, layers.size()), Upload.part(1, 0, 1, 1, body, reach <= EARLY));
    layers.add(body);
  }

  private void sendIndex(double error) {
    UploadHeader header = new UploadHeader(ROWS, PEERS, Map.of(UploadHeader.MEASURED, error));
    byte[] entries = Packed.join(Upload.entry(roster), Upload.entry(layers));
    courier.send(1, Upload.TOPIC, Upload.index(1, 0, header, entries, layers.size()));
    courier.send(1, EarlierLabels.TOPIC, EarlierLabels.encodeRound(Lineage.NO_ROUND));
  }
}

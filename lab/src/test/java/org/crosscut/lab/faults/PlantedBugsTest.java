package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.cluster.ClusterSpec;
import org.crosscut.client.cluster.TemporaryCluster;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Promise;
import org.crosscut.lab.faults.clients.Wire;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.history.Workload;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * Proves that the fault test can fail. Each bug is planted outside the product: by a liar between
 * the clients and a real cluster, or by tampering with what a real cluster gave.
 */
class PlantedBugsTest {
  private static final Plan PLAN = new Plan(2, List.of("north", "south"), 2000, 6, 4000, 1);
  private static final int VICTIM_BATCH = 20;
  private static final String VICTIM = "faults-" + VICTIM_BATCH;

  private static History honest;
  private static long last;
  private static List<String> lastSparsifier;

  /** Another sample of the last clustering's snapshot, under other pseudonyms. */
  private static List<String> otherAttempt;

  /** The sparsifier of the last snapshot and one more batch. */
  private static List<String> oneBatchLater;

  @BeforeAll
  static void recordAnHonestRun(@TempDir Path folder) throws IOException {
    try (TemporaryCluster temporary = up()) {
      ClusterClient cluster = temporary.cluster().client();
      honest =
          new FaultRun(PLAN, folder, Reporter.SILENT).record(cluster, Wire.to(cluster), _ -> {});
      last = cluster.latestId();
      lastSparsifier = Files.readAllLines(exported(last, "sparsifier.csv"));
      otherAttempt = sparsifierOfAnotherRound(temporary);
      Workload workload = new Workload(PLAN);
      int next = honest.calls(Call.Kind.TRANSFERS).mapToInt(Call::subject).max().orElseThrow() + 1;
      cluster
          .site(PLAN.banks().get(workload.owner(next)))
          .send(Request.transfers("next", workload.body(next)))
          .orFail();
      oneBatchLater = sparsifierOfAnotherRound(temporary);
    }
  }

  @Test
  void anHonestRunPassesAndSoDoesAnotherWholeSample() throws IOException {
    assertEquals(Map.of(), broken(honest));
    assertEquals(Map.of(), brokenWithSparsifier(otherAttempt));
  }

  @Test
  void anEarlyAcknowledgmentIsCaught(@TempDir Path folder) throws IOException {
    // The liar is consistent: its position is one that the bank gave, and it repeats its reply.
    Map<String, Reply> replies = new ConcurrentHashMap<>();
    History history =
        recordThrough(
            folder,
            real ->
                (site, node, request) -> {
                  if (!VICTIM.equals(request.headers().get("Idempotency-Key"))) {
                    return real.ask(site, node, request);
                  }
                  if (!replies.containsKey(VICTIM)) {
                    byte[] noRows = new Workload(PLAN).csv(_ -> {});
                    replies.put(
                        VICTIM,
                        withVictimsCounts(
                            real.ask(site, node, Request.transfers(VICTIM, noRows)).orFail()));
                  }
                  return replies.get(VICTIM);
                });
    assertCaught(broken(history), Promise.SAVED, "cuts");
  }

  @Test
  void aRetryThatCountsTwiceIsCaught(@TempDir Path folder) throws IOException {
    History history =
        recordThrough(
            folder,
            real ->
                (site, node, request) -> {
                  if (VICTIM.equals(request.headers().get("Idempotency-Key"))) {
                    real.ask(
                        site,
                        node,
                        Request.transfers("forgotten", new Workload(PLAN).body(VICTIM_BATCH)));
                  }
                  return real.ask(site, node, request);
                });
    assertCaught(broken(history), Promise.SAVED, "cuts");
  }

  @Test
  void aBoundaryEdgeThatBothBanksSendIsCaughtHoweverLight() throws IOException {
    String[] edge =
        lastSparsifier.stream()
            .skip(1)
            .map(line -> line.split(",", -1))
            .filter(PlantedBugsTest::crossesBanks)
            .min(Comparator.comparingDouble(fields -> Double.parseDouble(fields[4])))
            .orElseThrow();
    List<String> lines = new ArrayList<>(lastSparsifier);
    lines.add(String.join(",", edge[2], edge[3], edge[0], edge[1], edge[4]));
    assertCaught(brokenWithSparsifier(lines), Promise.SPARSIFIER, "owners");
  }

  @Test
  void aMirrorThatAddsWeightToOneBoundaryEdgeIsCaught() throws IOException {
    List<String> lines = new ArrayList<>(lastSparsifier);
    int row =
        IntStream.range(1, lines.size())
            .filter(
                i -> lines.get(i).contains("tracer") && crossesBanks(lines.get(i).split(",", -1)))
            .findFirst()
            .orElseThrow();
    String[] edge = lines.get(row).split(",", -1);
    edge[4] = Double.toString(2 * Double.parseDouble(edge[4]));
    lines.set(row, String.join(",", edge));
    assertCaught(brokenWithSparsifier(lines), Promise.SPARSIFIER, "epsilon");
  }

  @Test
  void aSparsifierFromACutOneBatchAwayIsCaught() throws IOException {
    assertCaught(brokenWithSparsifier(oneBatchLater), Promise.SPARSIFIER, "subgraph");
  }

  @Test
  void aSparsifierSplicedFromTwoAttemptsIsCaught() throws IOException {
    int seam = lastSparsifier.size() / 4;
    List<String> spliced =
        Stream.concat(lastSparsifier.stream().limit(seam), otherAttempt.stream().skip(seam))
            .toList();
    assertCaught(brokenWithSparsifier(spliced), Promise.SPARSIFIER, "epsilon");
  }

  @Test
  void aReplayWithAnotherPositionIsCaught() throws IOException {
    Call first =
        honest.calls(Call.Kind.TRANSFERS).filter(Call::succeeded).findFirst().orElseThrow();
    Call replay = like(first, 0, first.reply().replace("\"position\":", "\"position\":1"));
    assertCaught(
        brokenWith(List.of(replay), List.of()), Promise.SAME_KEY_SAME_REPLY, "but earlier");
  }

  @Test
  void aReadThatMixesTwoClusteringsIsCaught() throws IOException {
    Call read = anyRead();
    String labels =
        Files.readString(exported(1, "labels.csv"))
            .lines()
            .filter(line -> !line.startsWith("south,"))
            .collect(Collectors.joining("\n"));
    Call mixed =
        new Call(
            Call.Kind.READ_LABELS,
            "north",
            "north-1",
            0,
            read.sentMillis(),
            read.answeredMillis(),
            200,
            last,
            false,
            labels);
    assertCaught(brokenWith(List.of(mixed), List.of()), Promise.ONE_SNAPSHOT, "differs");
  }

  @Test
  void aReadOfAnUnpublishedClusteringIsCaught() throws IOException {
    Call read = anyRead();
    assertCaught(
        brokenWith(List.of(like(read, last + 1, read.reply())), List.of()),
        Promise.STALE_NEVER_PARTIAL,
        "unpublished");
  }

  @Test
  void aMissingStaleMarkIsCaught() throws IOException {
    Call read = anyRead();
    long end = read.answeredMillis() + 1;
    Fault unnoticed =
        new Fault(
            Fault.Kind.LONG_CUT,
            "south",
            List.of(),
            read.sentMillis() - 10_001,
            end,
            end,
            null,
            null);
    assertCaught(
        brokenWith(List.of(), List.of(unnoticed)), Promise.STALE_NEVER_PARTIAL, "not marked stale");
  }

  private static TemporaryCluster up() {
    TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1");
    temporary
        .cluster()
        .up(ClusterSpec.of(PLAN.banks(), 1).withAudit(true).forSmallGraphs(), Reporter.SILENT);
    return temporary;
  }

  private static History recordThrough(Path folder, UnaryOperator<Wire> liar) throws IOException {
    try (TemporaryCluster temporary = up()) {
      ClusterClient cluster = temporary.cluster().client();
      return new FaultRun(PLAN, folder, Reporter.SILENT)
          .record(cluster, liar.apply(Wire.to(cluster)), _ -> {});
    }
  }

  private static Reply withVictimsCounts(Reply empty) {
    int[] mirrors = {0};
    new Workload(PLAN).mirrored(VICTIM_BATCH, (_, _, _) -> mirrors[0]++);
    ObjectNode body =
        ((ObjectNode) empty.json()).put("owned", PLAN.batchRows()).put("mirrored", mirrors[0]);
    return new Reply(empty.node(), empty.status(), empty.headers(), Json.write(body));
  }

  private static List<String> sparsifierOfAnotherRound(TemporaryCluster temporary)
      throws IOException {
    ClusterClient cluster = temporary.cluster().client();
    long id = cluster.round(RoundRequest.of(PLAN.k()), Reporter.SILENT).id();
    Export.write(
        cluster, id, temporary.scratch("out"), Set.of(Export.Extra.AUDIT), Reporter.SILENT);
    return Files.readAllLines(temporary.scratch("out").resolve("sparsifier.csv"));
  }

  private static Path exported(long id, String file) {
    return History.export(honest.folder(), id).resolve(file);
  }

  private static boolean crossesBanks(String[] edge) {
    return !edge[0].equals(edge[2]);
  }

  private static Call anyRead() {
    return honest.calls().stream()
        .filter(call -> call.clustering() > 0 && !call.stale())
        .findFirst()
        .orElseThrow();
  }

  private static Call like(Call call, long clustering, String reply) {
    return new Call(
        call.kind(),
        call.site(),
        call.node(),
        call.subject(),
        call.sentMillis(),
        call.answeredMillis(),
        call.status(),
        clustering,
        call.stale(),
        reply);
  }

  private static Map<Promise, List<String>> brokenWith(List<Call> moreCalls, List<Fault> faults)
      throws IOException {
    return broken(
        new History(
            honest.folder(),
            PLAN,
            Stream.concat(honest.calls().stream(), moreCalls.stream()).toList(),
            faults));
  }

  private static Map<Promise, List<String>> brokenWithSparsifier(List<String> lines)
      throws IOException {
    Files.write(exported(last, "sparsifier.csv"), lines);
    try {
      return broken(honest);
    } finally {
      Files.write(exported(last, "sparsifier.csv"), lastSparsifier);
    }
  }

  private static Map<Promise, List<String>> broken(History history) throws IOException {
    return Checker.check(history, Reporter.SILENT).broken();
  }

  private static void assertCaught(
      Map<Promise, List<String>> broken, Promise promise, String clue) {
    assertTrue(
        broken.getOrDefault(promise, List.of()).stream()
            .anyMatch(evidence -> evidence.contains(clue)),
        broken::toString);
  }
}

package org.crosscut.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.TemporaryCluster;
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
            null,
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

  @Test
  void aRefusedReadIsCaughtUnlessTheWholeSiteWasStruck() throws IOException {
    long at = end();
    List<Call> reads = List.of(readAt("north-1", at, 503, 0), readAt("north-2", at, 0, 0));
    assertCaught(
        brokenWith(reads, List.of(killed(at, "north-1"))),
        Promise.STALE_NEVER_PARTIAL,
        "no clustering was served");
    assertFalse(
        brokenWith(reads, List.of(killed(at, "north-1", "north-2")))
            .containsKey(Promise.STALE_NEVER_PARTIAL));
  }

  @Test
  void aNodeThatFallsSilentOrGoesBackIsCaught() throws IOException {
    long at = end();
    Map<Promise, List<String>> broken =
        brokenWith(
            List.of(
                readAt("north-1", at, 0, 0),
                readAt("north-1", at + 10_000, 0, 0),
                readAt("north-1", at + 10_001, 200, 1)),
            List.of(killed(at, "south-1")));
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "answered no read");
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "went back");
  }

  @Test
  void aDeniedClusteringAndAMarkThatNeverClearsAreCaught() throws IOException {
    long at = end();
    Call denial =
        new Call(
            Call.Kind.READ_NUMBERED,
            "north",
            "north-1",
            (int) last,
            at,
            at,
            404,
            0,
            false,
            null,
            "");
    Map<Promise, List<String>> broken =
        brokenWith(List.of(denial, readAt("north-2", at, 200, last)), List.of());
    assertCaught(broken, Promise.STALE_NEVER_PARTIAL, "was denied");
    assertCaught(broken, Promise.RECOVERY, "north-2 never served");
  }

  @Test
  void aRoundThatIsTurnedAwayForAHealthyBankIsCaught() throws IOException {
    long at = end();
    List<Fault> atNorth = List.of(killed(at, "north-1"));
    assertCaught(
        brokenWith(List.of(turnedAway(at, "south")), atNorth),
        Promise.ROUNDS_SURVIVE,
        "turned away");
    assertEquals(Map.of(), brokenWith(List.of(turnedAway(at, "north")), atNorth));
  }

  @Test
  void aRepeatThatPassesForNewIsCaught() throws IOException {
    Call first =
        honest.calls(Call.Kind.TRANSFERS).filter(Call::succeeded).findFirst().orElseThrow();
    long at = end();
    Call repeat =
        new Call(
            first.kind(),
            first.site(),
            first.node(),
            first.subject(),
            at,
            at,
            200,
            0,
            false,
            false,
            first.reply());
    assertCaught(
        brokenWith(List.of(repeat), List.of()), Promise.SAME_KEY_SAME_REPLY, "being a repeat");
  }

  @Test
  void aMeterThatMissesMoreThanTheRoomKeptIsCaught() throws IOException {
    Path file = exported(last, "clustering.json");
    byte[] original = Files.readAllBytes(file);
    ObjectNode manifest = (ObjectNode) Json.MAPPER.readTree(original);
    ObjectNode bytes = manifest.withObjectProperty("bytes");
    bytes.put("observed", bytes.path("total").asLong() + 50_000);
    Files.write(file, Json.write(manifest));
    try {
      assertCaught(broken(honest), Promise.TRAFFIC, "room kept");
    } finally {
      Files.write(file, original);
    }
  }

  private static long end() {
    return honest.calls().getLast().answeredMillis() + 1000;
  }

  /** A read of the latest manifest, whose reply is marked stale. */
  private static Call readAt(String node, long millis, int status, long clustering)
      throws IOException {
    String reply = clustering == 0 ? "" : Files.readString(exported(clustering, "clustering.json"));
    return new Call(
        Call.Kind.READ_MANIFEST,
        "north",
        node,
        0,
        millis,
        millis,
        status,
        clustering,
        true,
        null,
        reply);
  }

  private static Call turnedAway(long millis, String bank) {
    String reply = "{\"detail\":\"cannot reach %s\"}".formatted(bank);
    return new Call(
        Call.Kind.ASK_ROUND, "hub", "hub-1", 0, millis, millis, 503, 0, false, null, reply);
  }

  private static Fault killed(long millis, String... nodes) {
    return new Fault(
        Fault.Kind.KILL_FOLLOWER, "north", List.of(nodes), millis, millis, millis, null, null);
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
        cluster,
        Link::observedBytes,
        id,
        temporary.scratch("out"),
        Set.of(Export.Extra.AUDIT),
        Reporter.SILENT);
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
        call.replayed(),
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

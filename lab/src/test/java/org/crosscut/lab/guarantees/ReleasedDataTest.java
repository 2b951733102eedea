package org.crosscut.lab.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Json;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.testing.Trees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What a release stored opens, whole, today. Each archive was made by its release, with an audit
 * and, but for 0.4, three banks of one node.
 *
 * <pre>
 * data/NODE/   each node's data folder
 * out/         the export of the last clustering
 * nightN/      a load that is still in the graph
 * all/         all loads that are still in the graph
 * keys/KEY     the reply to a batch that was posted under that key
 * batches/     in 0.4, the bodies of those batches
 * secrets/NODE each voter's bank.secret, from 0.3 on, whose hub keeps watermarks under it
 * </pre>
 */
class ReleasedDataTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(Scene.BANKS, 1).withAudit(true);
  private static final List<String> TABLES =
      List.of("labels.csv", "clusters.csv", "candidates.csv", "members.csv", "sparsifier.csv");
  private static final byte[] POSTED =
      "from_bank,from_account,to_bank,to_account,amount\nbank1,x,bank0,y,12.50\n".getBytes(UTF_8);

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path folder;

  /** Two loads and two rounds are in its checkpoints, and a third load only in its logs. */
  @Test
  void clusteringsKeysAndTransfersOfTheFirstReleaseAreAllThere() throws IOException {
    try (FileSystem zip = archive("0.1.0");
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene, SPEC);
      assertExportsAsBefore(zip, scene, 2);
      assertAreRefused(zip, scene, "night2");
      assertTheTopRingCarriesOver(scene, 2, assertNextRoundHoldsAll(zip, scene).id());
    }
  }

  /**
   * Its ids are IBANs, a tenth of them with spaces, and it had a window of three days. One load
   * expired before the checkpoint. The last round is only in the logs, and expired another.
   */
  @Test
  void aWindowIbansAndKeysOfTheSecondReleaseAreAllThere() throws IOException {
    try (FileSystem zip = archive("dc584d3");
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene, withWindow(SPEC, SPEC.hub(), "P36500D"));
      assertExportsAsBefore(zip, scene, 3);
      assertKeysGetTheirReplies(zip, scene);
      assertAreRefused(zip, scene, "night2", "night3");
      Manifest next = assertNextRoundHoldsAll(zip, scene);
      next.cuts().forEach((bank, cut) -> assertEquals(7, cut.windowStart(), bank));
    }
  }

  /** One load and one round are in its checkpoints. Two loads and a round are only in its logs. */
  @Test
  void loadsKeysAndWatermarksOfTheThirdReleaseAreAllThere() throws IOException {
    try (FileSystem zip = archive("0.3.0");
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene, SPEC);
      assertExportsAsBefore(zip, scene, 2);
      assertKeysGetTheirReplies(zip, scene);
      assertAreRefused(zip, scene, "night1", "night2", "night3");
      assertAreKnown(scene, "night1", "night2", "night3");
      assertNextRoundHoldsAll(zip, scene);
    }
  }

  /**
   * Two banks of three voters had a window of three days, and ran on three days, five apart and a
   * year ago. The first load had ids. The third day's rows were never published, and are partly in
   * the logs alone. bank0-3 was down then, and has an older checkpoint and no later entries. All
   * were killed while round 4 was open, and while a batch was on the disk of bank1's leader alone.
   */
  @Test
  void windowsFeedsAndAnOpenRoundOfTheFourthReleaseAreAllThere() throws IOException {
    ClusterSpec three = ClusterSpec.of(Scene.BANKS.subList(0, 2), 3);
    ClusterSpec spec = withWindow(three, SPEC.hub(), "P36500D");
    try (FileSystem zip = archive("0.4.0");
        Scene scene = new Scene(spec)) {
      startOn(zip, scene, spec);
      assertExportsAsBefore(zip, scene, 3);
      SiteClient bank0 = scene.client().site("bank0");
      assertEquals(
          Json.MAPPER.readTree(Files.readString(zip.getPath("reconciliation.json"))),
          bank0.send(Request.get("/v1/reconciliation")).json());
      for (String key : List.of("feed-1", "feed-2", "feed-3", "last")) {
        Reply again = bank0.send(batch(zip, "bank0", key, key)).orFail();
        assertIsTheReply(zip.getPath("keys", key), again);
      }
      bank0
          .send(batch(zip, "bank0", "feed-2", "rekeyed").withHeader("Load", "feed 41 1240 n"))
          .orFail();
      scene.client().site("bank1").send(batch(zip, "bank1", "unanswered", "unanswered")).orFail();
      assertAreRefused(zip, scene, "night1", "night2", "night3");
      assertAreKnown(scene, "night1", "night2", "night3");

      Request open = Request.get("/v1/rounds/4");
      assertTrue(
          Tasks.await(PATIENCE, () -> !scene.client().hub().send(open).text().contains("running")));
      String ended = scene.client().hub().send(open).text();
      assertTrue(ended.contains("the round is at level 1"), ended);
      assertNextRoundHoldsAll(zip, scene);

      // Each voter has converted for itself, and starts on its own checkpoint.
      for (String node : scene.cluster().nodes()) {
        assertEquals(node.startsWith("bank"), scene.log(node).contains("converted "), node);
      }
      scene.cluster().down();
      scene.cluster().up(withWindow(three, SPEC.hub(), "P3D").forSmallGraphs(), Reporter.SILENT);
      for (String node : scene.cluster().nodes()) {
        assertTrue(scene.log(node).split("converted ", -1).length <= 2, node);
      }
      Request late =
          Request.transfers("late", Files.readAllBytes(zip.getPath("night3", "bank0.csv")));
      int owned = scene.client().site("bank0").send(late).orFail().json().path("owned").asInt();
      Manifest windowed = scene.client().round(RoundRequest.of(2), Reporter.SILENT);
      // The first two days have left. The third is as young as its publication, a moment ago.
      assertEquals(
          1200 + owned + 10 + owned,
          Objects.requireNonNull(windowed.cuts().get("bank0")).transfers());
      assertTheAdviceWorks(scene);
    }
  }

  /**
   * One load and one round are in its checkpoints. Two loads and a round are only in its logs. The
   * nodes were killed. The file that ties a folder to its cluster's keys is left out.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.6.0"})
  void idsAndKeysOfAReleaseWithLevelsAreAllThere(String release) throws IOException {
    try (FileSystem zip = archive(release);
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene, SPEC);
      assertExportsAsBefore(zip, scene, 2);
      assertKeysGetTheirReplies(zip, scene);
      try (Ingest again = Ingest.check(input(zip, scene, "night1"), "", Reporter.SILENT)) {
        assertEquals(0, again.send(scene.client()).added());
      }

      assertNextRoundHoldsAll(zip, scene);
    }
  }

  private static Request batch(FileSystem zip, String bank, String name, String key)
      throws IOException {
    return Request.transfers(key, Files.readAllBytes(zip.getPath("batches", bank, name)));
  }

  /** Today's replies have further counts. */
  private static void assertIsTheReply(Path first, Reply again) throws IOException {
    Json.MAPPER
        .readTree(Files.readString(first))
        .forEachEntry((name, value) -> assertEquals(value, again.json().get(name), name));
  }

  private static void assertKeysGetTheirReplies(FileSystem zip, Scene scene) throws IOException {
    for (Path key : Scene.files(zip.getPath("keys"))) {
      Request again = Request.transfers(String.valueOf(key.getFileName()), POSTED);
      assertIsTheReply(key, scene.client().site("bank0").send(again).orFail());
    }
  }

  /** The old clustering has no ids and no amounts, and its rings get ids in the next. */
  private static void assertTheTopRingCarriesOver(Scene scene, long old, long next) {
    Function<String, JsonNode> read =
        path ->
            scene
                .client()
                .site("bank0")
                .send(Request.get("/v1/clusterings/" + path))
                .orFail()
                .json();
    JsonNode before = read.apply(old + "/candidates/1/members");
    JsonNode now = read.apply(next + "/candidates/R" + old + "-1/members");
    assertEquals(8, before.path("accounts").size());
    assertEquals(before.path("accounts"), now.path("accounts"));
    assertEquals(List.of(false, true), List.of(before.has("totals"), now.has("totals")));
  }

  private static FileSystem archive(String release) throws IOException {
    return FileSystems.newFileSystem(Path.of("src/test/resources/released", release + ".zip"));
  }

  private static ClusterSpec withWindow(ClusterSpec banks, ClusterSpec.Size hub, String window) {
    Policy policy = new Policy(Policy.DEFAULT.keptClusterings(), Weighting.AMOUNT, window, null);
    return new ClusterSpec(
        banks.banks(), banks.bank(), hub, 0, true, false, policy, true, Set.of());
  }

  private static void startOn(FileSystem zip, Scene scene, ClusterSpec spec) throws IOException {
    scene.cluster().down();
    for (String node : scene.cluster().nodes()) {
      Folders.delete(scene.cluster().data(node));
      Trees.copy(zip.getPath("data", node), scene.cluster().data(node));
      Path secret = zip.getPath("secrets", node);
      if (Files.exists(secret)) {
        Folders.writePrivate(
            scene.cluster().folder().keys(node).resolve(NodeConfig.SECRET_FILE),
            Files.readAllBytes(secret));
      }
    }
    scene.cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
  }

  private void assertExportsAsBefore(FileSystem zip, Scene scene, long id) throws IOException {
    Path old = export(scene, id);
    for (String table : TABLES) {
      assertEquals(
          withAllColumns(zip.getPath("out", table)), sortedLines(old.resolve(table)), table);
    }
  }

  /** Candidates that were stored before rings had ids have those columns empty. */
  private static List<String> withAllColumns(Path table) throws IOException {
    String header = Files.readAllLines(table).getFirst();
    if (!header.endsWith(",found_as,reason")) return sortedLines(table);
    String added = ",id,first_clustering,first_at,change,earlier_rank,joined,left";
    return sortedLines(table).stream()
        .map(line -> line + (line.equals(header) ? added : added.replaceAll("[^,]", "")))
        .toList();
  }

  /** A bank cannot compare a file with its old rows, whatever it is told of equal ones. */
  private void assertAreRefused(FileSystem zip, Scene scene, String... loads) throws IOException {
    for (String load : loads) {
      try (Ingest again = Ingest.check(input(zip, scene, load), "", Reporter.SILENT)) {
        for (Doubts doubts : List.of(Doubts.REFUSE, Doubts.SAVED)) {
          Failure refusal = assertThrows(Failure.class, () -> again.send(scene.client(), doubts));
          assertTrue(String.valueOf(refusal.getMessage()).contains("an earlier release"), load);
        }
      }
    }
  }

  /** Of loads that are unpacked: even {@code --as-new} does not add them, also once they grow. */
  private void assertAreKnown(Scene scene, String... loads) throws IOException {
    for (String load : loads) {
      Files.writeString(
          folder.resolve(load + "/bank0.csv"),
          Files.readAllLines(folder.resolve(load + "/bank0.csv"))
                  .get(1)
                  .replaceAll(",T\\d+,", ",U,")
              + "\n",
          StandardOpenOption.APPEND);
      Files.delete(folder.resolve(load + "/bank1.csv"));
      Files.deleteIfExists(folder.resolve(load + "/bank2.csv"));
      try (Ingest again = Ingest.check(unpacked(scene, load), "", Reporter.SILENT)) {
        Failure refusal = assertThrows(Failure.class, () -> again.send(scene.client(), Doubts.NEW));
        assertTrue(String.valueOf(refusal.getMessage()).contains("release loaded from"), load);
      }
    }
  }

  /** A new file loads once under {@code --as-new}, and an old one with a new id beside that. */
  private void assertTheAdviceWorks(Scene scene) throws IOException {
    Files.write(Files.createDirectory(folder.resolve("new")).resolve("bank1.csv"), POSTED);
    try (Ingest fresh = Ingest.check(unpacked(scene, "new"), "", Reporter.SILENT);
        Ingest old = Ingest.check(unpacked(scene, "night3"), "further", Reporter.SILENT)) {
      assertEquals(1, fresh.send(scene.client(), Doubts.NEW).added());
      assertEquals(0, fresh.send(scene.client(), Doubts.NEW).added());
      assertEquals(old.rows(), old.send(scene.client(), Doubts.NEW).added());
    }
  }

  private Manifest assertNextRoundHoldsAll(FileSystem zip, Scene scene) throws IOException {
    Manifest next = scene.client().round(RoundRequest.of(5), Reporter.SILENT);
    Report report =
        Verifier.verify(
            WholeGraph.read(input(zip, scene, "all")),
            export(scene, next.id()),
            new Verifier.References(null, null),
            _ -> {});
    assertEquals(List.of(), report.failures());
    return next;
  }

  private Path export(Scene scene, long id) {
    Path out = folder.resolve("out" + id);
    Export.write(
        scene.client(), Link::observedBytes, id, out, Set.of(Export.Extra.AUDIT), Reporter.SILENT);
    return out;
  }

  private TransferInput input(FileSystem zip, Scene scene, String name) throws IOException {
    Trees.copy(zip.getPath(name), folder.resolve(name));
    return unpacked(scene, name);
  }

  private TransferInput unpacked(Scene scene, String name) {
    return TransferInput.open(
        folder.resolve(name), InputOptions.DEFAULT, scene.cluster().spec().orElseThrow().banks());
  }

  private static List<String> sortedLines(Path file) throws IOException {
    return Files.readAllLines(file).stream().sorted().toList();
  }
}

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
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Doubts;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Policy;
import org.crosscut.testing.Trees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * What a release stored opens, whole, today. Each archive was made by its release, with three banks
 * of one node and an audit.
 *
 * <pre>
 * data/NODE/   each node's data folder
 * out/         the export of the last clustering
 * nightN/      a load that is still in the graph
 * all/         all loads that are still in the graph
 * keys/KEY     the reply to a batch that was posted under that key
 * secrets/NODE each voter's bank.secret, from 0.3 on, whose hub keeps watermarks under it
 * </pre>
 */
class ReleasedDataTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(Scene.BANKS, 1).withAudit(true);
  private static final List<String> TABLES =
      List.of("labels.csv", "clusters.csv", "candidates.csv", "members.csv", "sparsifier.csv");
  private static final byte[] POSTED =
      "from_bank,from_account,to_bank,to_account,amount\nbank1,x,bank0,y,12.50\n".getBytes(UTF_8);

  @TempDir Path folder;

  /** Two loads and two rounds are in its checkpoints, and a third load only in its logs. */
  @Test
  void clusteringsKeysAndTransfersOfTheFirstReleaseAreAllThere() throws IOException {
    try (FileSystem zip = archive("0.1.0");
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene, SPEC);
      assertExportsAsBefore(zip, scene, 2);
      assertSavedBefore(zip, scene, "night2");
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
      startOn(zip, scene, withWindow("P36500D"));
      assertExportsAsBefore(zip, scene, 3);
      assertKeysGetTheirReplies(zip, scene);
      assertIsRefusedWithoutItsKeys(zip, scene, "night2");
      assertSavedBefore(zip, scene, "night2");
      assertSavedBefore(zip, scene, "night3");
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
      // They have no dates and are at another path now, so only the user can say what they are.
      for (String load : List.of("night1", "night2", "night3")) {
        try (Ingest again = Ingest.check(input(zip, load), "", Reporter.SILENT)) {
          assertThrows(Failure.class, () -> again.send(scene.client()), load);
          assertEquals(again.rows(), again.send(scene.client(), Doubts.SAVED).savedBefore(), load);
        }
      }
      assertNextRoundHoldsAll(zip, scene);
    }
  }

  private static void assertKeysGetTheirReplies(FileSystem zip, Scene scene) throws IOException {
    for (Path key : Scene.files(zip.getPath("keys"))) {
      Request again = Request.transfers(String.valueOf(key.getFileName()), POSTED);
      assertEquals(Files.readString(key), scene.client().site("bank0").send(again).text());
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

  private static ClusterSpec withWindow(String window) {
    Policy policy = new Policy(Policy.DEFAULT.keptClusterings(), Weighting.AMOUNT, window, null);
    return new ClusterSpec(
        SPEC.banks(), SPEC.bank(), SPEC.hub(), 0, true, false, policy, true, Set.of());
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

  private void assertSavedBefore(FileSystem zip, Scene scene, String load) throws IOException {
    try (Ingest again = Ingest.check(input(zip, load), "", Reporter.SILENT)) {
      assertEquals(again.rows(), again.send(scene.client()).savedBefore(), load);
    }
  }

  /** Half of a file has other keys than the whole, as if the release had forgotten them. */
  private void assertIsRefusedWithoutItsKeys(FileSystem zip, Scene scene, String load)
      throws IOException {
    List<String> lines = Files.readAllLines(zip.getPath(load, "bank0.csv"));
    Path half = Files.write(folder.resolve("bank0.csv"), lines.subList(0, lines.size() / 2));
    TransferInput input = TransferInput.open(half, InputOptions.DEFAULT, Scene.BANKS);
    try (Ingest again = Ingest.check(input, "", Reporter.SILENT)) {
      String refusal =
          String.valueOf(
              assertThrows(Failure.class, () -> again.send(scene.client())).getMessage());
      assertTrue(refusal.contains("before the upgrade"), refusal);
    }
  }

  private Manifest assertNextRoundHoldsAll(FileSystem zip, Scene scene) throws IOException {
    Manifest next = scene.client().round(RoundRequest.of(5), Reporter.SILENT);
    Report report =
        Verifier.verify(
            WholeGraph.read(input(zip, "all")),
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

  private TransferInput input(FileSystem zip, String name) throws IOException {
    Trees.copy(zip.getPath(name), folder.resolve(name));
    return TransferInput.open(folder.resolve(name), InputOptions.DEFAULT, Scene.BANKS);
  }

  private static List<String> sortedLines(Path file) throws IOException {
    return Files.readAllLines(file).stream().sorted().toList();
  }
}

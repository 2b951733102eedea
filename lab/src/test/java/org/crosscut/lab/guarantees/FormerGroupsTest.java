package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.testing.Trees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.4 made the archive, laid out as for {@link ReleasedDataTest}. It published round 1 with
 * groups of 4, and all its nodes were killed in round 2, which had groups too.
 */
class FormerGroupsTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/released/0.4.0-groups.zip");
  private static final ClusterSpec SPEC =
      ClusterSpec.of(List.of("bank0", "bank1"), 1).withAudit(true);
  private static final String STEP = "ask again without --group-size";

  @TempDir Path out;

  @Test
  void theirClusteringIsReadAndNoRoundGoesOnWithoutThem() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE);
        Scene scene = new Scene(SPEC)) {
      startOn(zip, scene);
      SiteClient hub = scene.client().hub();
      Request begun = Request.get("/v1/rounds/2");
      Tasks.await(Duration.ofSeconds(60), () -> hub.send(begun).text().contains("\"refused\""));
      assertTrue(hub.send(begun).text().contains(STEP), hub.send(begun).text());

      Reply asked = hub.send(Request.postJson("/v1/rounds", Map.of("k", 2, "group_size", 4)));
      assertEquals(400, asked.status());
      assertTrue(asked.text().contains(STEP), asked.text());

      Export.write(
          scene.client(), Link::observedBytes, 1, out, Set.of(Export.Extra.AUDIT), Reporter.SILENT);
      for (String table : List.of("labels", "clusters", "members", "sparsifier")) {
        assertEquals(
            sorted(zip.getPath("out", table + ".csv")), sorted(out.resolve(table + ".csv")));
      }
      assertEquals(4, hub.send(Request.get("/v1/clusterings/1")).json().path("group_size").asInt());

      Manifest next = scene.client().round(RoundRequest.of(2), Reporter.SILENT);
      assertEquals(List.of(3L, 606L), List.of(next.id(), next.vertices()));
      Request ring = Request.get("/v1/clusterings/3/candidates/R1-1/members");
      assertEquals(
          3, scene.client().site("bank0").send(ring).orFail().json().path("accounts").size());
    }
  }

  private static void startOn(FileSystem zip, Scene scene) throws IOException {
    scene.cluster().down();
    for (String node : scene.cluster().nodes()) {
      Folders.delete(scene.cluster().data(node));
      Trees.copy(zip.getPath("data", node), scene.cluster().data(node));
      if (Files.exists(zip.getPath("secrets", node))) {
        Folders.writePrivate(
            scene.cluster().folder().keys(node).resolve(NodeConfig.SECRET_FILE),
            Files.readAllBytes(zip.getPath("secrets", node)));
      }
    }
    scene.cluster().up(SPEC.forSmallGraphs(), Reporter.SILENT);
  }

  private static List<String> sorted(Path file) throws IOException {
    return Files.readAllLines(file).stream().sorted().toList();
  }
}

package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a release stored opens, whole, today.
 *
 * <p>Each archive was made by its release, with three banks of one node and an audit. Two loads and
 * two rounds are in its checkpoints, and a third load only in its logs.
 *
 * <pre>
 * data/NODE/   each node's data folder
 * out/         the export of clustering 2
 * night2/      the third load
 * all/         all three loads
 * </pre>
 */
class ReleasedDataTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(Scene.BANKS, 1).withAudit(true);
  private static final List<String> TABLES =
      List.of("labels.csv", "clusters.csv", "candidates.csv", "members.csv", "sparsifier.csv");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = "0.1.0")
  void clusteringsKeysAndTransfersOfAReleaseAreAllThere(String release) throws IOException {
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of("src/test/resources/released", release + ".zip"));
        Scene scene = new Scene(SPEC)) {
      scene.cluster().down();
      for (String node : scene.cluster().nodes()) {
        Folders.delete(scene.cluster().data(node));
        unpack(zip.getPath("data", node), scene.cluster().data(node));
      }
      scene.cluster().up(SPEC.forSmallGraphs(), Reporter.SILENT);

      Path old = export(scene, 2);
      for (String table : TABLES) {
        assertEquals(
            sortedLines(zip.getPath("out", table)), sortedLines(old.resolve(table)), table);
      }

      try (Ingest again = Ingest.check(input(zip, "night2"), "", Reporter.SILENT)) {
        assertEquals(again.rows(), again.send(scene.client()).savedBefore());
      }

      Manifest next = scene.client().round(RoundRequest.of(5), Reporter.SILENT);
      Report report =
          Verifier.verify(
              WholeGraph.read(input(zip, "all")),
              export(scene, next.id()),
              new Verifier.References(null, null),
              _ -> {});
      assertEquals(List.of(), report.failures());
    }
  }

  private Path export(Scene scene, long id) {
    Path out = folder.resolve("out" + id);
    Export.write(
        scene.client(), Link::observedBytes, id, out, Set.of(Export.Extra.AUDIT), Reporter.SILENT);
    return out;
  }

  private TransferInput input(FileSystem zip, String name) throws IOException {
    unpack(zip.getPath(name), folder.resolve(name));
    return TransferInput.open(folder.resolve(name), InputOptions.DEFAULT, Scene.BANKS);
  }

  private static List<String> sortedLines(Path file) throws IOException {
    return Files.readAllLines(file).stream().sorted().toList();
  }

  private static void unpack(Path from, Path to) throws IOException {
    for (Path file : Scene.files(from)) {
      Path copy = to.resolve(from.relativize(file).toString());
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }
}

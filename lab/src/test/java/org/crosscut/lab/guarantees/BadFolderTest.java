package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.faults.host.HostFaults.Disk;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader of three whose log works, while the syncs of its stored files fail or hang. */
@Timeout(value = 150, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BadFolderTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static HostFaults hosts;
  private static Scene scene;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(500, 1);
    ClusterSpec.Size three = new ClusterSpec.Size(3, 0);
    scene =
        new Scene(
            new ClusterSpec(
                dataset.bankNames(), three, three, 0, false, false, Policy.DEFAULT, true, Set.of()),
            hosts.jvmOption());
    scene.ingest(dataset, 0);
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @ParameterizedTest
  @CsvSource({
    "bank0, FAILING, fails in files/",
    "hub, HUNG, has not finished a write in files/",
  })
  void itGivesWayAndSaysWhyAndTheRoundIsPublished(String site, Disk fault, String words) {
    scene.cluster().awaitHealthy(PATIENCE);
    String struck = scene.leaderOf(site).node();
    hosts.setFolder(struck, "files", fault);
    try {
      scene.round();
      assertNotEquals(struck, scene.leaderOf(site).node());
      assertTrue(Tasks.await(PATIENCE, () -> troubles(site, struck).contains(words)));
    } finally {
      hosts.setDisk(struck, Disk.SOUND);
    }
    scene.cluster().awaitHealthy(PATIENCE);
    assertTrue(Tasks.await(PATIENCE, () -> troubles(site, struck).equals("[]")));
  }

  @ParameterizedTest
  @CsvSource({"hub, files", "bank0, files", "bank0, messages"})
  void aFolderThatIsDeletedIsMadeAgain(String site, String folder) throws IOException {
    scene.cluster().awaitHealthy(PATIENCE);
    scene.round();
    String struck = scene.leaderOf(site).node();
    Path path = scene.cluster().data(struck).resolve(folder);
    Files.move(path, path.resolveSibling(folder + "-deleted"));
    scene.round();
    assertTrue(Files.isDirectory(path));
    assertFalse(scene.log(struck).contains("is full"));
    assertTrue(Tasks.await(PATIENCE, () -> troubles(site, struck).equals("[]")));
  }

  @ParameterizedTest
  @CsvSource({"sent", "audit/main"})
  void oneThatRoundsCanDoWithoutIsToldAndStopsNothing(String folder) throws IOException {
    scene.cluster().awaitHealthy(PATIENCE);
    String struck = scene.leaderOf("bank0").node();
    Path path = scene.cluster().data(struck).resolve(folder);
    org.crosscut.base.files.Disk.deleteTree(path);
    Files.createDirectories(path.getParent());
    Files.createFile(path);
    try {
      String words = "fails in " + path.getFileName();
      assertTrue(Tasks.await(PATIENCE, () -> troubles("bank0", struck).contains(words)));
      scene.round();
    } finally {
      Files.delete(path);
    }
    assertTrue(Tasks.await(PATIENCE, () -> troubles("bank0", struck).equals("[]")));
  }

  private static String troubles(String site, String node) {
    return scene.client().site(site).status(node).map(seen -> seen.troubles() + "").orElse("");
  }
}

package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small graph on the paths of a large one: workers compute, and porters carry the uploads. */
class LargeRoundTest {
  private static final Size SITE = new Size(3, 3);

  private static HostFaults hosts;
  private static Scene scene;
  private static Manifest clean;

  @BeforeAll
  static void start(@TempDir Path folder) {
    hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(3000, 2);
    Policy allLarge = new Policy(7, Weighting.AMOUNT, null, null, 1L);
    scene =
        new Scene(
            new ClusterSpec(
                dataset.bankNames(), SITE, SITE, 0, false, false, allLarge, false, Set.of()),
            hosts.jvmOption());
    scene.ingest(dataset, 0);
    clean = scene.round();
  }

  @AfterAll
  static void close() {
    scene.close();
  }

  @Test
  void ranksFetchFromPortersWithinTheBoundOnBytes() {
    assertTrue(logs(workers("hub")).contains("fetching uploads from the porter"));
    assertTrue(clean.bytes().total() < clean.bytes().bound());
  }

  private static List<String> workers(String site) {
    return IntStream.range(SITE.voters(), SITE.nodes())
        .mapToObj(n -> site + "-" + (n + 1))
        .toList();
  }

  private static String logs(List<String> nodes) {
    return nodes.stream().map(scene::log).collect(Collectors.joining());
  }
}

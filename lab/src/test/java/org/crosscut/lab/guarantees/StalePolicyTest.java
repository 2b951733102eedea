package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.crosscut.base.Weighting;
import org.crosscut.client.Tasks;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalePolicyTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void aLeaderWithAnOldShorterWindowDropsNoTransfer(@TempDir Path folder) throws IOException {
    HostFaults hosts = new HostFaults(folder);
    Dataset payments = Scene.payments(500, 1);
    Policy policy = new Policy(7, Weighting.AMOUNT, "P90D", null);
    ClusterSpec spec =
        new ClusterSpec(
            payments.bankNames(),
            new Size(3, 0),
            new Size(1, 0),
            0,
            false,
            false,
            policy,
            true,
            Set.of());
    try (Scene scene = new Scene(spec, hosts.jvmOption())) {
      LocalCluster cluster = scene.cluster();
      scene.ingest(payments, 0);
      long before = transfers(scene.round());
      List<String> all = cluster.nodes();
      all.forEach(cluster::stop);
      all.forEach(node -> hosts.setClock(node, Duration.ofDays(5)));
      // Two of three, so that one of them is elected soon.
      for (String node : List.of("bank0-1", "bank0-2")) {
        Path config = cluster.folder().config(node);
        Files.writeString(config, Files.readString(config).replace("P90D", "P2D"));
      }
      all.forEach(cluster::launch);
      assertTrue(
          Tasks.await(
              PATIENCE, () -> hasTrouble(scene, "bank0-1") && hasTrouble(scene, "bank0-2")));
      scene.ingest(payments, 1);
      if (scene.client().site("bank0").findLeader().orElseThrow().equals("bank0-3")) {
        cluster.kill("bank0-3");
      }

      assertEquals(2 * before, transfers(scene.round()));
    }
  }

  private static boolean hasTrouble(Scene scene, String node) {
    return scene
        .client()
        .site("bank0")
        .status(node)
        .filter(status -> status.ready() && status.unreachable().isEmpty())
        .stream()
        .flatMap(status -> status.troubles().stream())
        .anyMatch(trouble -> trouble.kind().equals("policy"));
  }

  private static long transfers(Manifest manifest) {
    return manifest.cuts().values().stream().mapToLong(Manifest.Cut::transfers).sum();
  }
}

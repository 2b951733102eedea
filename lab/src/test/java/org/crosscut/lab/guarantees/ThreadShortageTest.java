package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.crosscut.base.Weighting;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host that is at its limit of tasks for a while. */
class ThreadShortageTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Dataset PAYMENTS = Scene.payments(500, 1);

  @Test
  void aShortageIsNamedAndEndsNoVoterNorLeavesOneStuck(@TempDir Path folder)
      throws InterruptedException {
    HostFaults hosts = new HostFaults(folder);
    Policy policy = new Policy(7, Weighting.AMOUNT, null, null);
    ClusterSpec.Size three = new ClusterSpec.Size(3, 0);
    ClusterSpec.Size one = new ClusterSpec.Size(1, 0);
    ClusterSpec spec =
        new ClusterSpec(PAYMENTS.bankNames(), three, one, 0, false, false, policy, true, Set.of());
    try (Scene scene = new Scene(spec, hosts.jvmOption())) {
      scene.ingest(PAYMENTS, 0);
      SiteClient bank = scene.client().site("bank0");
      List<String> nodes = scene.cluster().nodes();

      nodes.forEach(node -> hosts.denyThreads(node, 70));
      for (int election = 0; election < 3; election++) {
        String leader = bank.findLeader().orElse(bank.nodes().getFirst());
        scene.cluster().pause(leader);
        Thread.sleep(2000);
        scene.cluster().resume(leader);
        Thread.sleep(1000);
      }
      nodes.forEach(node -> hosts.denyThreads(node, 0));
      for (String node : nodes) assertTrue(scene.cluster().isRunning(node), () -> scene.log(node));
      scene.cluster().awaitHealthy(PATIENCE);
      scene.round();

      hosts.denyThreads("hub-1", 100);
      String refusal =
          String.valueOf(assertThrows(RuntimeException.class, scene::round).getMessage());
      assertTrue(refusal.contains("could not start a thread"), () -> refusal + scene.log("hub-1"));
      assertTrue(scene.leaderOf("hub").troubles().toString().contains("denies it new threads"));
      hosts.denyThreads("hub-1", 0);
      scene.round();
    }
  }
}

package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemovedRankTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String BANK = "bank0";

  @Test
  void aRoundOutlastsTheRemovalOfTheVoterThatComputesIt(@TempDir Path folder) {
    HostFaults hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(2000, 1);
    ClusterSpec three = ClusterSpec.of(dataset.bankNames(), 3);
    try (Scene scene =
        new Scene(three.withSizes(three.bank(), new ClusterSpec.Size(1, 0)), hosts.jvmOption())) {
      scene.ingest(dataset, 0);
      hosts.holdAtStage("hub-1", "merge");
      long round = scene.client().startRound(RoundRequest.of(Scene.K));
      assertTrue(Tasks.await(PATIENCE, () -> "solve at hub".equals(scene.leaderOf(BANK).stage())));
      String computing = scene.leaderOf(BANK).team().getFirst();
      scene
          .client()
          .site(BANK)
          .send(Request.postJson("/v1/voters/remove", Map.of("node", computing)), PATIENCE)
          .orFail();
      assertTrue(Tasks.await(PATIENCE, () -> !scene.cluster().isRunning(computing)));
      hosts.holdAtStage("hub-1", "");
      assertEquals(round, scene.client().awaitRound(round, Reporter.SILENT).id());
    }
  }
}

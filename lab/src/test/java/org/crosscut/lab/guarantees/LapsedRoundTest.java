package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.protocol.control.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All nodes are killed in a round, and come back once the hub may have told of its refusal. */
class LapsedRoundTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> HUB = List.of("hub-1", "hub-2", "hub-3");

  @Test
  void itIsRefusedForThatAndTheNextIsPublished(@TempDir Path folder) {
    HostFaults hosts = new HostFaults(folder);
    Dataset dataset = Scene.payments(2000, 1);
    ClusterSpec spec =
        ClusterSpec.of(dataset.bankNames(), 1)
            .withSizes(new ClusterSpec.Size(1, 0), new ClusterSpec.Size(HUB.size(), 0));
    try (Scene scene = new Scene(spec, hosts.jvmOption())) {
      scene.ingest(dataset, 0);
      HUB.forEach(node -> hosts.holdAtStage(node, "merge"));
      long id = scene.client().startRound(RoundRequest.of(Scene.K));
      assertTrue(
          Tasks.await(PATIENCE, () -> HUB.stream().anyMatch(it -> hosts.isHeldAt(it, "merge"))));

      List<String> all = scene.cluster().nodes();
      scene.cluster().kill(all.toArray(String[]::new));
      all.forEach(node -> hosts.setClock(node, Duration.ofMillis(Timing.OUTAGE_MILLIS)));
      scene.cluster().up(spec.forSmallGraphs(), Reporter.SILENT);

      Request round = Request.get("/v1/rounds/" + id);
      assertTrue(
          Tasks.await(PATIENCE, () -> scene.client().hub().send(round).text().contains("refused")));
      String ended = scene.client().hub().send(round).text();
      assertTrue(ended.contains("were down until it was overdue"), ended);

      HUB.forEach(node -> hosts.holdAtStage(node, ""));
      assertEquals(id + 1, scene.round().id());
    }
  }
}

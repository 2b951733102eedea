package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.Test;

class OutgrownRoundTest {
  /** The vectors fit, and so does the estimate. The dense matrices of so high a k do not. */
  @Test
  void aRankThatOutgrowsItsEstimateIsRefusedWithMoreHeapNamedAndItsVotersGoOn() {
    ClusterSpec spec =
        ClusterSpec.of(List.of("bank0"), 1).withSizes(new Size(1, 0), new Size(3, 0));
    try (Scene scene = new Scene(spec, "-Xms64m", "-Xmx144m", "-XX:TieredStopAtLevel=4")) {
      scene.ingest(Scene.payments(2100, 1), 0);
      LocalCluster cluster = scene.cluster();
      var before = cluster.nodes().stream().map(cluster::process).toList();

      RoundRequest dense = new RoundRequest(800, null, null, "textbook");
      Failure refusal =
          assertThrows(Failure.class, () -> scene.client().round(dense, Reporter.SILENT));

      String reason = String.valueOf(refusal.getMessage());
      assertTrue(
          reason.matches(
              "(?s).*not enough memory: hub needs .* or [3-5]\\d\\d MiB of heap.*too small.*"),
          reason);
      assertEquals(Scene.K, scene.round().k());
      assertEquals(before, cluster.nodes().stream().map(cluster::process).toList());
    }
  }

  @Test
  void theTroubleOfARefusalPassesToTheNextLeaderAndEndsWithAPublication() {
    ClusterSpec spec =
        ClusterSpec.of(List.of("bank0"), 1).withSizes(new Size(1, 0), new Size(3, 0));
    try (Scene scene = new Scene(spec, "-Xms64m", "-Xmx144m")) {
      scene.ingest(Scene.payments(12_000, 1), 0);
      refuseForMemory(scene);
      String first = scene.leaderOf("hub").node();
      assertEquals(List.of(first), troubled(scene));

      SiteClient hub = scene.client().site("hub");
      scene.cluster().pause(first);
      await(() -> hub.findLeader().filter(leader -> !leader.equals(first)).isPresent());
      scene.cluster().resume(first);
      await(() ->
          hub.nodes().stream().allMatch(n -> hub.status(n).filter(NodeStatus::ready).isPresent()));
      await(() ->
          hub.findLeader().filter(leader -> troubled(scene).equals(List.of(leader))).isPresent());

      assertEquals(Scene.K, scene.round().k());
      await(() -> troubled(scene).isEmpty());
      refuseForMemory(scene);
      await(() -> troubled(scene).size() == 1);
    }
  }

  private static void refuseForMemory(Scene scene) {
    RoundRequest huge = new RoundRequest(3000, null, null, "textbook");
    Failure refusal =
        assertThrows(Failure.class, () -> scene.client().round(huge, Reporter.SILENT));
    String reason = String.valueOf(refusal.getMessage());
    assertTrue(reason.contains("not enough memory"), reason);
  }

  private static List<String> troubled(Scene scene) {
    SiteClient hub = scene.client().site("hub");
    return hub.nodes().stream()
        .filter(node ->
            hub.status(node).stream()
                .flatMap(status -> status.troubles().stream())
                .anyMatch(trouble -> trouble.kind().equals("round")))
        .toList();
  }

  private static void await(BooleanSupplier condition) {
    assertTrue(Tasks.await(Duration.ofSeconds(60), condition));
  }
}

package org.crosscut.lab.guarantees;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.ClusterSpec.Size;
import org.crosscut.cluster.LocalCluster;
import org.junit.jupiter.api.Test;

class OutgrownRoundTest {
  /** The vectors fit, and so does the estimate. The dense matrices of so high a k do not. */
  @Test
  void aRankThatOutgrowsItsEstimateIsRefusedWithMoreHeapNamedAndItsVotersGoOn() {
    ClusterSpec spec =
        ClusterSpec.of(List.of("bank0"), 1).withSizes(new Size(1, 0), new Size(3, 0));
    try (Scene scene = new Scene(spec, "-Xms64m", "-Xmx144m", "-XX:TieredStopAtLevel=4")) {
      scene.ingest(Scene.payments(1600, 1), 0);
      LocalCluster cluster = scene.cluster();
      var before = cluster.nodes().stream().map(cluster::process).toList();

      RoundRequest dense = new RoundRequest(600, null, null, "textbook", null);
      Failure refusal =
          assertThrows(Failure.class, () -> scene.client().round(dense, Reporter.SILENT));

      String reason = String.valueOf(refusal.getMessage());
      assertTrue(
          reason.matches(
              "(?s).*not enough memory: hub needs .* or [3-9]\\d\\d MiB of heap.*too small.*"),
          reason);
      assertEquals(Scene.K, scene.round().k());
      assertEquals(before, cluster.nodes().stream().map(cluster::process).toList());
    }
  }
}

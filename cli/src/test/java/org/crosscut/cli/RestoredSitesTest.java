package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The runbook's steps for a hub that has lost everything, and for a bank restored from a backup.
 */
class RestoredSitesTest {
  private static final int K = 4;

  @TempDir Path scratch;

  @Test
  void roundsGoOnAfterALostHubAnAcceptedLossAndACancellation() throws IOException {
    Path input = scratch.resolve("transfers");
    DatasetFiles.write(new Payments(400, 6_000, K, 1).banks(2).build(), input, true);
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank0", "bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("ingest", dir, input);
      succeed("round", dir, "--k", K);
      refuse("no loss", "accept-loss", dir, "bank0");

      cluster.kill("hub-1");
      Folders.delete(cluster.data("hub-1"));
      succeed("start", dir, "hub-1");
      awaitSuccess("round", dir, "--k", K);
      assertEquals(2, cluster.client().latestId());

      cluster.kill("bank0-1");
      Folders.delete(cluster.data("bank0-1"));
      succeed("start", dir, "bank0-1");
      awaitRefusal("older than clustering 2", "status", dir, "--check");
      awaitRefusal("bank0: its data is older than clustering 2", "round", dir, "--k", K);
      succeed("ingest", dir, input);
      succeed("accept-loss", dir, "bank0");
      succeed("round", dir, "--k", K);
      assertEquals(
          cut(cluster, 2).transfers(), cut(cluster, cluster.client().latestId()).transfers());

      refuse("no round is running", "cancel", dir);
      succeed("link", dir, "bank1", "--cut");
      long id = cluster.client().startRound(RoundRequest.of(K));
      succeed("cancel", dir);
      Failure end =
          assertThrows(Failure.class, () -> cluster.client().awaitRound(id, Reporter.SILENT));
      assertContains(String.valueOf(end.getMessage()), "cancelled by");
      succeed("link", dir, "bank1", "--heal");
      succeed("round", dir, "--k", K);
      awaitSuccess("status", dir, "--check");
    }
  }

  private static Manifest.Cut cut(LocalCluster cluster, long id) {
    return cluster.client().manifest("hub", id).cutOf("bank0");
  }
}

package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.notesOf;
import static org.crosscut.cli.Commands.succeed;
import static org.crosscut.testing.Trees.copy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bank is rolled back in place, and only its sender has heard from it since the snapshot. */
class ReceiptsTest {
  private static final String LACKS = "lacks a batch that it acknowledged";

  @TempDir Path scratch;

  @Test
  void theNextLoadShowsItOnce() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path data = cluster.data("bank1-1");
      Path receipt = dir.resolve("receipts/bank1");
      succeed("ingest", dir, payment("p", "q"));
      succeed("round", dir, "--k", 1);
      cluster.kill("hub-1", "bank1-1");
      copy(data, scratch.resolve("snapshot"));
      Path origin = Files.createLink(data.resolveSibling("origin"), data.resolve("origin"));
      cluster.start("bank1-1", Reporter.SILENT);
      assertFalse(notesOf("ingest", dir, payment("q", "r")).contains(LACKS));
      String ofTheLost = Files.readString(receipt);

      cluster.kill("bank1-1");
      Folders.delete(data);
      copy(scratch.resolve("snapshot"), data);
      Files.move(origin, data.resolve("origin"), StandardCopyOption.REPLACE_EXISTING);
      List.of("bank1-1", "hub-1").forEach(cluster::launch);
      awaitSuccess("status", dir, "--check");
      assertContains(notesOf("ingest", dir, payment("r", "s")), LACKS);
      awaitRefusal("its data is an old copy", "status", dir, "--check");
      awaitRefusal("its data is an old copy", "round", dir, "--k", 1);

      assertFalse(notesOf("ingest", dir, payment("q", "r")).contains(LACKS));
      succeed("accept-loss", dir, "bank1");
      // A sender that was away is told too, and opens no second loss. Nor does a made-up receipt.
      Files.writeString(receipt, ofTheLost);
      assertContains(notesOf("ingest", dir, payment("s", "t")), LACKS);
      Files.writeString(receipt, "AAAA" + ofTheLost.substring(4));
      assertFalse(notesOf("ingest", dir, payment("t", "u")).contains(LACKS));
      awaitSuccess("round", dir, "--k", 1);
      long latest = cluster.client().latestId();
      assertEquals(5, cluster.client().manifest("hub", latest).cutOf("bank1").transfers());
    }
  }

  @Test
  void aCopyOfACrashedFolderStaysInDoubtThoughTheHubThenClearsIt() throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("bank1"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path data = cluster.data("bank1-1");
      succeed("ingest", dir, payment("p", "q"));
      succeed("round", dir, "--k", 1);
      cluster.kill("hub-1", "bank1-1");
      copy(data, scratch.resolve("snapshot"));
      cluster.start("bank1-1", Reporter.SILENT);
      succeed("ingest", dir, payment("q", "r"));

      cluster.kill("bank1-1");
      Folders.delete(data);
      copy(scratch.resolve("snapshot"), data);
      cluster.start("bank1-1", Reporter.SILENT);
      assertContains(notesOf("ingest", dir, payment("r", "s")), LACKS);
      cluster.start("hub-1", Reporter.SILENT);
      awaitRefusal("its data is an old copy", "round", dir, "--k", 1);
    }
  }

  private Path payment(String payer, String payee) throws IOException {
    String text = "%s,transaction_id\nbank1,%s,bank1,%s,5,T%2$s\n";
    return Files.writeString(
        scratch.resolve("bank1.csv"), text.formatted(PlainLines.HEADER, payer, payee));
  }
}

package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoCurrenciesTest {
  private static final String HEADER = PlainLines.HEADER + ",currency\n";

  private static final List<String> BANKS = List.of("east", "west");

  @Test
  void ofTwoThatAreSentAtOnceOrWhileCutOffOnlyOneIsSaved() {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      List<String> banks = List.of("east", "west", "south");
      cluster.up(ClusterSpec.of(banks, 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      succeed("link", dir, "south", "--cut");
      var late = CompletableFuture.supplyAsync(() -> send(cluster, "south", "USD"));
      List<Integer> replies =
          Tasks.map(BANKS, bank -> send(cluster, bank, bank.equals("east") ? "$" : "¥"));
      assertEquals(List.of(200, 400), replies.stream().sorted().toList());
      succeed("link", dir, "south", "--heal");
      assertEquals(400, late.join());
      awaitSuccess("round", dir, "--k", 1);
    }
  }

  /** Earlier releases could come to that. Here the hub loses its disk in between. */
  @Test
  void roundsAreRefusedUntilOneBankIsLoadedAgain(@TempDir Path scratch) throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(BANKS, 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path yen = Files.writeString(scratch.resolve("west.csv"), HEADER + "west,c,west,d,160,JPY");
      succeed("link", dir, "east", "--cut");
      succeed("ingest", dir, yen);
      succeed("link", dir, "west", "--cut");
      cluster.kill("hub-1");
      Folders.delete(cluster.data("hub-1"));
      succeed("start", dir, "hub-1");
      succeed("link", dir, "east", "--heal");
      assertEquals(200, send(cluster, "east", "EUR"));
      succeed("link", dir, "west", "--heal");

      awaitRefusal("amounts are in", "round", dir, "--k", 1);
      awaitRefusal("in EUR, but west's are in JPY", "status", dir, "--check");

      cluster.kill("west-1");
      Folders.delete(cluster.data("west-1"));
      succeed("start", dir, "west-1");
      succeed("ingest", dir, yen, "--rates", "EUR=1,JPY=0.00625");
      awaitSuccess("accept-loss", dir, "west");
      awaitSuccess("round", dir, "--k", 1);
      awaitSuccess("status", dir, "--check");
    }
  }

  private static int send(LocalCluster cluster, String bank, String currency) {
    byte[] csv = (HEADER + "%s,a,%1$s,b,1,%s".formatted(bank, currency)).getBytes(UTF_8);
    return cluster.client().site(bank).send(Request.transfers("key", csv)).status();
  }
}

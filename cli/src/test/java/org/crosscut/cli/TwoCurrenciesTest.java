package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.client.input.PlainLines;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoCurrenciesTest {
  private static final String HEADER = PlainLines.HEADER + ",currency\n";

  @Test
  void roundsAreRefusedUntilOneBankIsLoadedAgain(@TempDir Path scratch) throws IOException {
    try (TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1")) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(ClusterSpec.of(List.of("east", "west"), 1).forSmallGraphs(), Reporter.SILENT);
      Path dir = cluster.folder().path();
      Path yen = Files.writeString(scratch.resolve("west.csv"), HEADER + "west,c,west,d,160,JPY");
      succeed("link", dir, "west", "--cut");
      succeed("ingest", dir, yen);
      byte[] euros = (HEADER + "east,a,east,b,1,EUR").getBytes(UTF_8);
      cluster.client().site("east").send(Request.transfers("key", euros)).orFail();
      succeed("link", dir, "west", "--heal");

      awaitRefusal("amounts are in", "round", dir, "--k", 1);
      awaitRefusal("in EUR, but west's are in JPY", "status", dir, "--check");

      cluster.kill("west-1");
      Folders.delete(cluster.data("west-1"));
      succeed("start", dir, "west-1");
      succeed("ingest", dir, yen, "--rates", "EUR=1,JPY=0.00625");
      awaitSuccess("accept-loss", dir, "west");
      awaitSuccess("round", dir, "--k", 1);
    }
  }
}

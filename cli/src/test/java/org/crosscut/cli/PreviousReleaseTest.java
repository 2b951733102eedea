package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.http.NodeStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Needs the launcher of a real build of the previous release, which bin/check-upgrade makes. */
@EnabledIfSystemProperty(named = PreviousReleaseTest.LAUNCHER, matches = ".+")
class PreviousReleaseTest {
  static final String LAUNCHER = "crosscut.previous";

  private final TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1");
  private final LocalCluster cluster = temporary.cluster();
  private final Path dir = cluster.folder().path();

  @AfterEach
  void stop() {
    temporary.close();
  }

  @Test
  void eachSiteFollowsTheRunbookInTurnWhileIngestAndRoundsGoOn() throws IOException {
    previous("up", dir, "--banks", "north,south");
    int before = Levels.OFFERED.newest() - 1;
    SteadyLoad load = new SteadyLoad(dir, "north");
    try (load) {
      for (String site : List.of("north", "hub", "south")) {
        Runbook runbook = new Runbook("Upgrading", Map.of("DIR", dir, "north", site));
        previous(runbook.next("level"));
        Object[] check = runbook.next("status");
        for (int voter = 1; voter <= 3; voter++) {
          upgrade(site + "-" + voter, check);
          assertRound(before, load);
        }
        cluster.stop(site + "-2");
        previous("start", dir, site + "-2");
        awaitSuccess(check);
        assertRound(before, load);
        upgrade(site + "-2", check);
        succeed(runbook.next("level"));
        runbook.assertDone();
        assertTrue(Tasks.await(Duration.ofMinutes(1), () -> hasRisen(site)));
      }
    }
    cluster.kill("north-1", "north-2", "north-3");
    succeed("up", dir);
    awaitSuccess("status", dir, "--check");
    assertEquals(load.acknowledged(), assertRound(Levels.OFFERED.newest(), load));
  }

  private void upgrade(String node, Object[] check) {
    cluster.stop(node);
    cluster.start(node, Reporter.SILENT);
    awaitSuccess(check);
  }

  private boolean hasRisen(String site) {
    return cluster
        .client()
        .site(site)
        .status(site + "-1")
        .map(NodeStatus::level)
        .filter(level -> level.site() == Levels.OFFERED.newest())
        .isPresent();
  }

  private long assertRound(int level, SteadyLoad load) {
    int least = load.acknowledged();
    Manifest round = cluster.client().round(RoundRequest.of(2), Reporter.SILENT);
    long transfers = round.cutOf("north").transfers();
    assertEquals(level, round.level());
    assertTrue(
        transfers >= least && transfers <= load.acknowledged() + 1, transfers + " of " + least);
    return transfers;
  }

  private static void previous(Object... words) throws IOException {
    List<String> line =
        Stream.concat(
                Stream.of(System.getProperty(LAUNCHER)), Stream.of(words).map(String::valueOf))
            .toList();
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.onExit().join().exitValue(), said);
  }
}

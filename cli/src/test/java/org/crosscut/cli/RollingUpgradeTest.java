package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.host.MadeUpRelease;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest {
  private static final MadeUpRelease THIS = new MadeUpRelease(0);
  private static final MadeUpRelease NEXT = new MadeUpRelease(1);

  private final TemporaryCluster temporary =
      new TemporaryCluster("-XX:TieredStopAtLevel=1", MadeUpRelease.JVM_OPTION);
  private final LocalCluster cluster = temporary.cluster();
  private final Path dir = cluster.folder().path();

  RollingUpgradeTest() throws IOException {}

  @AfterEach
  void stop() {
    temporary.close();
  }

  @Test
  void aSiteFollowsTheRunbookWhileIngestAndRoundsGoOn() throws IOException {
    ClusterSpec three = ClusterSpec.of(List.of("north"), 3).forSmallGraphs().withStandby();
    cluster.up(three.withSizes(three.bank(), new ClusterSpec.Size(1, 0)), Reporter.SILENT);
    Runbook runbook = new Runbook("Upgrading", Map.of("DIR", dir));
    SteadyLoad load = new SteadyLoad(dir, "north");
    try (load) {
      assertContains(succeed(runbook.next("level")), "north is held at level " + THIS.level());
      restart("north-1", new MadeUpRelease(2));
      awaitRefusal(
          "north-1 runs Crosscut " + new MadeUpRelease(2).version(), "status", dir, "--check");
      Object[] check = runbook.next("status");
      for (String node : List.of("north-1", "north-2", "north-3")) {
        restart(node, NEXT);
        if (node.equals("north-1")) restart("hub-1", NEXT);
        awaitSuccess(check);
        assertEquals(THIS.level(), round().level());
      }

      restart("north-2", THIS);
      assertContains(awaitSuccess(check), "north is held at level " + THIS.level());
      assertContains(succeed(runbook.next("level")), "north is at level " + THIS.level());
      runbook.assertDone();
      restart("north-2", NEXT);
      awaitStatus("north is at level " + NEXT.level());
      awaitStatus("Behind its leader, or silent: standby.");
      assertEquals(THIS.level(), round().level());

      restart("standby-1", NEXT);
      restart("north-3", THIS);
      assertTrue(Tasks.await(Duration.ofMinutes(1), () -> !cluster.isRunning("north-3")));
      assertContains(
          Files.readString(cluster.log("north-3")),
          "is in a newer format: the site has risen to level " + NEXT.level());
      restart("north-3", NEXT);
      awaitStatus("The level is " + NEXT.level());
    }
    Manifest last = round();
    assertEquals(NEXT.level(), last.level());
    assertEquals(load.acknowledged(), last.cutOf("north").transfers());
    assertContains(
        cluster.client().site("north").send(Request.get("/metrics")).text(),
        "crosscut_level " + NEXT.level());
  }

  private void restart(String node, MadeUpRelease release) {
    cluster.stop(node);
    release.install(cluster, node);
    cluster.launch(node);
  }

  private void awaitStatus(String words) {
    assertTrue(
        Tasks.await(
            Duration.ofMinutes(1), () -> awaitSuccess("status", dir, "--check").contains(words)),
        () -> succeed("status", dir));
  }

  private Manifest round() {
    return cluster.client().round(RoundRequest.of(2), Reporter.SILENT);
  }
}

package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.awaitRefusal;
import static org.crosscut.cli.Commands.awaitSuccess;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.host.MadeUpRelease;
import org.crosscut.node.Preparation;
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
      succeed("backup", dir, "north", "--out", temporary.scratch("before"));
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
          logOf("north-3"), "is in a newer format: the site has risen to level " + NEXT.level());
      restart("north-3", NEXT);
      awaitStatus("The level is " + NEXT.level());
    }
    Manifest last = round();
    assertEquals(NEXT.level(), last.level());
    assertEquals(load.acknowledged(), last.cutOf("north").transfers());
    assertContains(
        cluster.client().site("north").send(Request.get("/metrics")).text(),
        "crosscut_level " + NEXT.level());

    // A disk from before the rise must catch up, also beside the release after next.
    cluster.stop("north-2");
    Folders.delete(cluster.data("north-2"));
    succeed("restore", temporary.scratch("before"), "--config", cluster.folder().config("north-2"));
    cluster.stop("north-1");
    cluster.start("north-2", Reporter.SILENT);
    restart("north-1", new MadeUpRelease(2));
    awaitSuccess("status", dir, "--check");
  }

  @Test
  void aNodeWhoseJarsWereReplacedComputesNothingAndSaysSo() throws IOException {
    ClusterSpec one = ClusterSpec.of(List.of("north"), 1).forSmallGraphs();
    cluster.up(one, Reporter.SILENT);
    new SteadyLoad(dir, "north").close();
    Path jar = temporary.scratch("crosscut-more.jar");
    new JarOutputStream(Files.newOutputStream(jar)).close();
    List<String> command =
        Commands.inOwnJvm(
            List.of("-D" + Preparation.CROWDED_PROPERTY + "=true"),
            "node",
            "--config",
            cluster.folder().config("north-1"));
    int classPath = command.indexOf("-cp") + 1;
    command.set(classPath, command.get(classPath) + File.pathSeparator + jar);
    cluster.stop("north-1");
    Process node =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(cluster.log("north-1").toFile())
            .start();
    try {
      awaitSuccess("round", dir, "--k", 2);
      // A round may have been refused while the node started, and taken a number.
      long published = cluster.client().latestId();

      Files.delete(jar);
      node.children().forEach(ProcessHandle::destroyForcibly);

      awaitRefusal("its jars were replaced", "status", dir, "--check");
      cluster.client().hub().send(Request.postJson("/v1/rounds", RoundRequest.of(2))).orFail();
      assertTrue(
          Tasks.await(
              Duration.ofMinutes(1),
              () -> logOf("hub-1").contains("north-1: its jars were replaced")));
      assertEquals(published, cluster.client().latestId());
    } finally {
      node.destroyForcibly().onExit().join();
    }
  }

  private String logOf(String node) {
    try {
      return Files.readString(cluster.log(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

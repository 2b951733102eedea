package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.crosscut.client.Tasks;
import org.crosscut.site.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** As much of the manifest and the unit as can be tried with no kubelet and no systemd. */
class PackagingTest {
  private static final Path MANIFEST = Path.of("../packaging/site.yaml");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path scratch;

  @Test
  void aChangedSecretReachesARunningPod() throws Exception {
    Path dir = scratch.resolve("north");
    succeed("hosts", dir, Files.writeString(scratch.resolve("list"), "hub h\nnorth n\n"));
    pack(dir);
    Path etc = scratch.resolve("etc");
    String script =
        Files.readString(MANIFEST)
            .replaceFirst("(?s).*restartPolicy: Always.*?- \\|\n(.*?done\n).*", "$1")
            .replace("/secret/", scratch + "/")
            .replace("/etc/crosscut", etc.toString());
    assertTrue(script.strip().startsWith("trap"), "no container keeps unpacking the secret");
    ProcessBuilder container = new ProcessBuilder("bash", "-euc", script);
    container.environment().put("NODE", "north-1");
    Process unpack = container.start();
    try {
      assertTrue(Tasks.await(PATIENCE, () -> Files.exists(etc.resolve("node.json"))));
      succeed("rotate-token", dir, "north", "--role=ingest", "--grace=0s");
      pack(dir);
      Tokens rotated = Tokens.read(dir.resolve("nodes/north-1/keys"));
      assertTrue(Tasks.await(PATIENCE, () -> rotated.equals(Tokens.read(etc.resolve("keys")))));
    } finally {
      unpack.destroy();
      unpack.waitFor();
    }
  }

  @Test
  void nothingRestartsTwoVotersAtOnceOrOneThatWasRemoved() throws IOException {
    assertContains(Files.readString(MANIFEST), "updateStrategy:\n    type: OnDelete");
    assertContains(
        Files.readString(MANIFEST.resolveSibling("crosscut.service")),
        "\nRestartPreventExitStatus=0\n");
  }

  @Test
  void noLimitOnCpuStopsTheLogAndTheEngineStillKnowsItsCores() throws IOException {
    String manifest = Files.readString(MANIFEST);
    assertTrue(manifest.lines().noneMatch(line -> line.matches(".*limits:.*cpu.*")));
    assertContains(manifest, "-XX:ActiveProcessorCount=$(CORES)");
  }

  private void pack(Path dir) throws IOException, InterruptedException {
    Path draft = scratch.resolve("draft");
    assertEquals(
        0,
        new ProcessBuilder("tar", "-C", dir + "/nodes", "-czf", draft.toString(), "north-1")
            .start()
            .waitFor());
    Files.move(draft, scratch.resolve("north-1.tgz"), StandardCopyOption.ATOMIC_MOVE);
  }
}

package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.notesOf;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.site.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command undoes or ignores a setting in silence. */
class SettingsTest {
  @TempDir Path scratch;

  @Test
  void upKeepsEditsAndAnOptionSetsOnlyItself() throws IOException {
    Path dir = scratch.resolve("cluster");
    succeed(
        "up",
        dir,
        "--banks=a",
        "--nodes-per-bank=1",
        "--hub-nodes=1",
        "--small",
        "--window-days=30");
    try {
      Path file = new ClusterFolder(dir).config("a-1");
      edit(file, "P30D", "P365D");
      edit(file, "\"flows\" : true", "\"flows\" : false");
      refuse("running with other options", "up", dir, "--flows");
      succeed("down", dir);

      edit(file, "\"window\"", "\"windows\"");
      refuse("\"windows\" is no setting", "up", dir);
      edit(file, "\"windows\"", "\"window\"");

      assertContains(notesOf("up", dir, "--keep=9"), "node.json of a-1.");
      assertEquals(List.of(365, false, 9), choices(file));
      succeed("down", dir);

      Path disk = Files.move(file.resolveSibling("data"), scratch.resolve("big-disk"));
      edit(file, ": \"data\"", ": \"" + disk + "\"");
      edit(file, "\"keys\" :", "\"temporary\" : \"../../fast-disk\", \"keys\" :");
      Path hub = new ClusterFolder(dir).config("hub-1");
      edit(hub, "\"flows\"", "\"takeover_after\" : \"PT0S\", \"flows\"");
      succeed("up", dir, "--window-days=30", "--standby");
      assertEquals(List.of(30, false, 9), choices(file));
      assertEquals(
          NodeConfig.read(hub).policy(),
          NodeConfig.read(new ClusterFolder(dir).config("standby-1")).policy());
      assertContains(succeed("add-voter", dir, "a"), "a-2 is a voter");
      assertTrue(Files.isDirectory(dir.resolve("fast-disk/a-1")));
      assertEquals(dir.resolve("fast-disk/a-1"), NodeConfig.read(file).temporaryFolder());
    } finally {
      succeed("down", dir);
    }
  }

  @Test
  void hostsRefusesEachOptionThatItWouldNotApply() throws IOException {
    Path list = Files.writeString(scratch.resolve("list"), "hub h\nnorth n\nstandby s\n");
    Path dir = scratch.resolve("north");
    succeed("hosts", dir, list, "--site=north", "--keep=3");
    for (String option :
        List.of(
            "--no-flows", "--window-days=9", "--bind=::1", "--data=/d", "--audit", "--capture")) {
      refuse("nothing was changed", "hosts", dir, list, "--site=north", option);
    }
    refuse("not the folder of hub", "hosts", dir, list, "--site=hub");
    assertContains(
        succeed("hosts", dir, list, "--site=north", "--keep=3"), "no node.json was changed");
  }

  private static void edit(Path file, String old, String now) throws IOException {
    assertContains(Files.readString(file), old);
    Files.writeString(file, Files.readString(file).replace(old, now));
  }

  private static List<Object> choices(Path file) {
    NodeConfig.Policy policy = NodeConfig.read(file).policy();
    return List.of(policy.windowDays(), policy.searchesFlows(), policy.keptClusterings());
  }
}

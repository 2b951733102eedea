package org.crosscut.cli;

import static org.crosscut.cli.Commands.assertContains;
import static org.crosscut.cli.Commands.refuse;
import static org.crosscut.cli.Commands.succeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.crosscut.base.files.ContentName;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.protocol.Json;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.backup.Backup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups that name no cluster, as release 0.5 made them. */
class RestoreTest {
  private static final int NOBODY = 65534;

  @TempDir Path scratch;

  @Test
  void aBanksNeedsItsSecretAndAHubsCannotBeChecked() throws IOException {
    Path nodes = nodes();
    refuse(
        "--new-keys", "restore", backupOf("north"), "--config", nodes.resolve("north-1/node.json"));
    assertContains(
        succeed("restore", backupOf("hub"), "--config", nodes.resolve("hub-1/node.json")),
        "does not name its cluster");
    assertTrue(Files.exists(nodes.resolve("hub-1/data/level.hold")));
  }

  @Test
  void rootGivesANewDataFolderToTheOwnerOfItsParent() throws IOException {
    assumeTrue(Files.getAttribute(scratch, "unix:uid").equals(0));
    Path home = Files.setAttribute(nodes().resolve("hub-1"), "unix:uid", NOBODY);
    succeed("restore", backupOf("hub"), "--config", home.resolve("node.json"));
    assertEquals(NOBODY, Files.getAttribute(home.resolve("data"), "unix:uid"));
    assertEquals(NOBODY, Files.getAttribute(home.resolve("data/log/lineage"), "unix:uid"));
  }

  @Test
  void aSiteThatIsMadeAgainKeepsItsVoters() throws IOException {
    Path first = nodes().resolve("north-1/node.json");
    VoterSet voting = new VoterSet(5, List.of("north-2"), List.of(), List.of(), List.of("north-1"));
    NodeConfig second =
        NodeConfig.read(
            Files.writeString(first, Files.readString(first).replace("north-1", "north-2")));
    Files.write(first, Json.write(second.withMembers(second.members(), voting)));
    Path again = scratch.resolve("again");
    succeed("hosts", again, scratch.resolve("hosts"), "--site", "north", "--like", first);
    assertEquals(voting, NodeConfig.read(again.resolve("nodes/north-2/node.json")).voting());
  }

  private Path nodes() throws IOException {
    Path list = Files.writeString(scratch.resolve("hosts"), "hub localhost\nnorth localhost\n");
    succeed("hosts", scratch.resolve("cluster"), list);
    return scratch.resolve("cluster/nodes");
  }

  private Path backupOf(String site) throws IOException {
    Path folder = scratch.resolve(site);
    Path file = Files.createFile(Files.createDirectories(folder.resolve("log")).resolve("lineage"));
    Path about =
        Files.write(
            folder.resolve("backup.json"),
            Json.write(new Backup(site, site + "-1", Instant.EPOCH, "0.5.0", 2, 1, 0)));
    Files.writeString(
        folder.resolve("SHA256SUMS"),
        ContentName.of(about) + "  backup.json\n" + ContentName.of(file) + "  log/lineage\n");
    return folder;
  }
}

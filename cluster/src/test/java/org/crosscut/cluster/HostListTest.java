package org.crosscut.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostListTest {
  private static final List<String> LIST =
      List.of("hub h0 # first", "", "b h1", "b,h2", "a\th1", "b h3", "b h4", "a h5");

  @TempDir Path scratch;

  @Test
  void firstHostsVoteAndSharedHostsGetTheirOwnPorts() {
    Topology topology = HostList.parse(LIST, 3, 7400);
    assertEquals(List.of("b", "a", "hub"), List.copyOf(topology.sites().keySet()));
    assertEquals(List.of(true, true, true, false), voting(topology, "b"));
    assertEquals(List.of(true, false), voting(topology, "a"));
    assertEquals(7400 + Topology.PORTS_A_NODE, topology.members("a").getFirst().httpPort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a h1", "hub h0", "hub h0;a", "hub h0;../a h1", "hub h0;a h1;A h2"})
  void refusesAListThatIsNoCluster(String lines) {
    assertThrows(Failure.class, () -> HostList.parse(List.of(lines.split(";")), 3, 7400));
  }

  @Test
  void theSameListGivesTheSameConfigurationAndOnlyVotersGetSecrets() throws IOException {
    ClusterFolder first = make("first");
    ClusterFolder second = make("second");
    for (ClusterFile.Node node : ClusterFile.read(first.path()).nodes()) {
      assertEquals(
          Files.readString(first.config(node.name())),
          Files.readString(second.config(node.name())));
    }
    assertEquals("/srv/b-4", NodeConfig.read(first.config("b-4")).data());
    assertTrue(Files.exists(first.keys("b-3").resolve(NodeConfig.SECRET_FILE)));
    assertFalse(Files.exists(first.keys("b-4").resolve(NodeConfig.SECRET_FILE)));
    assertThrows(Failure.class, () -> make("first"));
  }

  @Test
  void aRotatedTokenLastsItsGraceAndNoLonger() {
    ClusterFolder folder = make("cluster");
    ClusterFile.Site before = ClusterFile.read(folder.path()).site("b");
    String old = String.valueOf(before.roleTokens().get("ingest"));
    String fresh = SiteTokens.rotate(folder, "b", "ingest", Duration.ofHours(1));

    Tokens tokens = Tokens.read(folder.keys("b-2"));
    Instant later = Instant.now().plus(Duration.ofHours(2));
    assertTrue(tokens.find(old, Instant.now()).isPresent());
    assertFalse(tokens.find(old, later).isPresent());
    assertTrue(tokens.find(before.token(), later).isPresent());
    assertEquals(Set.of(Tokens.Role.INGEST), tokens.find(fresh, later).orElseThrow().roles());
    assertEquals(fresh, ClusterFile.read(folder.path()).site("b").roleTokens().get("ingest"));

    SiteTokens.rotate(folder, "b", "ingest", Duration.ZERO);
    assertFalse(Tokens.read(folder.keys("b-2")).find(old, Instant.now()).isPresent());
  }

  @Test
  void whatAKilledRunLeftIsMadeAgainUnlessANodeHasRunThere() throws IOException {
    ClusterFolder folder = make("killed");
    assertThrows(Failure.class, () -> make("killed"));
    Path mark = Files.createFile(folder.path().resolve(ClusterFolder.UNFINISHED));
    Files.delete(folder.path().resolve(ClusterFile.NAME));
    assertTrue(make("killed").isMade());

    Files.createFile(mark);
    Path data = Files.createDirectory(folder.node("b-1").resolve("data"));
    assertThrows(Failure.class, () -> make("killed"));
    assertTrue(Files.exists(data));
  }

  private ClusterFolder make(String name) {
    ClusterFolder folder = new ClusterFolder(scratch.resolve(name));
    var settings =
        new ClusterFolder.Settings(
            "127.0.0.1", "/srv", null, false, false, NodeConfig.Policy.DEFAULT);
    folder.make(HostList.parse(LIST, 3, 7400), settings);
    return folder;
  }

  private static List<Boolean> voting(Topology topology, String site) {
    return topology.members(site).stream().map(NodeConfig.Member::voter).toList();
  }
}

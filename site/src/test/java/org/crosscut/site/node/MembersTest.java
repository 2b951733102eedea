package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembersTest {
  private static final Member VOTER = new Member("voter", "127.0.0.1", null, true, 0, 0, 0);
  private static final Member WORKER = new Member("worker", "127.0.0.1", null, false, 0, 0, 0);

  @Test
  void onlyAWorkerTakesAMovedVotersAddressFromItsLeader(@TempDir Path folder) throws IOException {
    try (LocalNodes site = new LocalNodes(folder, "voter", "worker")) {
      site.get("voter").handle("echo", (_, body) -> body);
      int port = site.get("voter").address().getPort();
      List<Member> leaders =
          List.of(new Member("voter", "127.0.0.1", null, true, 0, port, 0), WORKER);

      Members atWorker = new Members(config("worker"), site.get("worker"), folder.resolve("none"));
      atWorker.adopt(leaders);
      assertEquals(leaders, atWorker.all());
      byte[] body = {7};
      assertArrayEquals(
          body, site.get("worker").call("voter", "echo", body, Duration.ofMinutes(1)).join());

      Members atVoter = new Members(config("voter"), site.get("voter"), folder.resolve("none"));
      atVoter.adopt(leaders);
      assertEquals(List.of(VOTER, WORKER), atVoter.all());
    }
  }

  @Test
  void aVoterThatRestartsStillKnowsAWorkerThatHadJoined(@TempDir Path folder) throws IOException {
    Member added = new Member("added", "127.0.0.1", null, false, 0, 0, 0);
    Path file = folder.resolve("workers");
    try (LocalNodes site = new LocalNodes(folder, "before", "after")) {
      Members before = new Members(config("voter"), site.get("before"), file);
      before.adopt(List.of(VOTER, WORKER, added));
      before.save();
      assertEquals(before.all(), new Members(config("voter"), site.get("after"), file).all());
      assertEquals(added, before.all().getLast());
    }
  }

  private static NodeConfig config(String name) {
    return new NodeConfig(
        NodeConfig.VERSION,
        NodeConfig.HUB,
        name,
        "",
        "",
        "127.0.0.1",
        List.of(),
        List.of(VOTER, WORKER),
        Map.of(),
        null,
        false,
        false,
        NodeConfig.Policy.DEFAULT,
        null,
        null);
  }
}

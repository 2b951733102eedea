package org.crosscut.site.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TeamCallsTest {
  /** To the caller, a handler that never returns is a connection that has gone silent. */
  @Test
  void aCallWhoseConnectionFallsSilentIsMadeAgainOnAnother(@TempDir Path folder)
      throws IOException {
    CompletableFuture<Void> swallowed = new CompletableFuture<>();
    CompletableFuture<byte[]> silence = new CompletableFuture<>();
    try (LocalNodes nodes = new LocalNodes(folder, "leader", "seat")) {
      nodes.get("seat").setAddress("leader", nodes.get("leader").address());
      new TeamDesk(nodes.get("leader"), "desk", () -> false, _ -> new TeamDesk.Closed())
          .serve("echo", (_, body) -> swallowed.complete(null) ? silence.join() : body);
      TeamCalls calls = new TeamCalls(nodes.get("seat"), "leader", "desk", Duration.ofMillis(200));
      assertArrayEquals(new byte[] {7}, calls.call("echo", "", new byte[] {7}));
    } finally {
      silence.complete(TeamCalls.NOTHING);
    }
  }
}

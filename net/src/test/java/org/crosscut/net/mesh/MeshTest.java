package org.crosscut.net.mesh;

import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MeshTest {
  private static final List<String> NODES = List.of("0-0", "0-1", "0-2");

  private List<Rpc> site;
  private List<Mesh> meshes;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    site = new TestNetwork(folder, 3).startSite(0, 3);
    meshes = site.stream().map(Mesh::new).toList();
  }

  @AfterEach
  void stop() {
    site.forEach(Rpc::close);
  }

  @Test
  void everyMessageReachesItsRankInItsStepAndItsTeam() {
    meshes.getFirst().warm(NODES);
    for (int team = 0; team < 40; team++) runWholeTeam("team" + team, team < 2 ? 30 : 2);
  }

  @Test
  void oneRanksAbortReachesAllWithItsReasonAndTheNextTeamWorks() {
    var first = exchangeOnce(meshes.get(0).join("a", NODES), 1);
    var second = exchangeOnce(meshes.get(1).join("a", NODES), 1);
    meshes.get(2).join("a", NODES).abort("out of memory");
    assertEquals("out of memory", reasonOf(first).getMessage());
    assertEquals("out of memory", reasonOf(second).getMessage());
    runWholeTeam("b", 3);
  }

  @Test
  void aDeadRankAbortsTheOthers() {
    var first = exchangeOnce(meshes.get(0).join("a", NODES), 1);
    var second = exchangeOnce(meshes.get(1).join("a", NODES), 1);
    site.get(2).close();
    reasonOf(first);
    reasonOf(second);
  }

  @Test
  void aRankThatLeavesEarlyAbortsThoseWaitingForIt() {
    var waiting = exchangeOnce(meshes.get(0).join("a", NODES.subList(0, 2)), 1);
    meshes.get(1).join("a", NODES.subList(0, 2)).close();
    assertEquals("0-1 left the team early", reasonOf(waiting).getMessage());
  }

  @Test
  void abortFreesARankThatIsWritingToAPausedOne() {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> woken = new CompletableFuture<>();
    site.get(1)
        .handlePosts(
            Mesh.STEP,
            (_, _, _) -> {
              paused.complete(null);
              woken.join();
            });
    MeshTeam team = meshes.get(0).join("a", NODES.subList(0, 2));
    MeshTeam other = meshes.get(1).join("a", NODES.subList(0, 2));
    exchangeOnce(other, 1);
    exchangeOnce(team, 1).join();
    paused.join();

    var stuck = exchangeOnce(team, 32 << 20);
    team.abort("0-1 is silent");
    assertEquals("0-1 is silent", reasonOf(stuck).getMessage());
    woken.complete(null);
  }

  @Test
  void aTeamIdIsUsedOnce() {
    meshes.get(0).join("a", NODES.subList(0, 1)).close();
    assertThrows(Aborted.class, () -> meshes.get(0).join("a", NODES));
  }

  private void runWholeTeam(String id, int steps) {
    IntStream.range(0, NODES.size())
        .mapToObj(rank -> CompletableFuture.runAsync(() -> runRank(id, rank, steps), Threads.POOL))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void runRank(String id, int rank, int steps) {
    try (MeshTeam team = meshes.get(rank).join(id, NODES)) {
      for (int step = 0; step < steps; step++) {
        byte[][] outgoing = new byte[team.size()][];
        for (int to = 0; to < team.size(); to++) outgoing[to] = message(id, step, rank, to);
        byte[][] incoming = team.exchange(outgoing);
        for (int from = 0; from < team.size(); from++) {
          assertArrayEquals(message(id, step, from, rank), incoming[from]);
        }
      }
    }
  }

  private static byte[] message(String team, int step, int from, int to) {
    return randomBytes(
        (1 << (step + from + to) % 21) - 1, List.of(team, step, from, to).hashCode());
  }

  private static CompletableFuture<byte[][]> exchangeOnce(MeshTeam team, int bytes) {
    byte[][] outgoing = new byte[team.size()][];
    Arrays.fill(outgoing, new byte[bytes]);
    return CompletableFuture.supplyAsync(() -> team.exchange(outgoing), Threads.POOL);
  }

  private static Aborted reasonOf(CompletableFuture<?> exchange) {
    return assertInstanceOf(
        Aborted.class, assertThrows(CompletionException.class, exchange::join).getCause());
  }
}

package org.crosscut.net.mesh;

import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.bsp.SteppedTeam;
import org.crosscut.bsp.Team;
import org.crosscut.bsp.Wires.Message;
import org.crosscut.net.Relay;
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
  private static final int UNREAD_BYTES = 1 << 20;
  private static final Seat A = new Seat(0, 0, "0-0");
  private static final Seat B = new Seat(1, 1, "0-1");
  private static final Seat C = new Seat(2, 2, "0-2");
  private static final Seat SPARE_B = new Seat(3, 1, "0-3");

  @TempDir Path folder;
  private List<Rpc> site;
  private List<Mesh> meshes;

  @BeforeEach
  void start() throws IOException {
    site = new TestNetwork(folder, 4).startSite(0, 4);
    meshes = site.stream().map(rpc -> new Mesh(rpc, logs(), 0, UNREAD_BYTES)).toList();
  }

  @AfterEach
  void stop() {
    site.forEach(Rpc::close);
  }

  @Test
  void everyMessageReachesItsRankInItsStepAndItsTeam() throws IOException {
    for (int number = 0; number < 40; number++) {
      String team = "team" + number;
      int steps = number < 2 ? 30 : 2;
      List<MeshWires> all = join(team, 3, A, B, C);
      all.stream().map(wires -> run(team, wires, steps)).toList().forEach(CompletableFuture::join);
      assertEquals(0, all.stream().mapToLong(MeshWires::balance).sum());
      all.forEach(wires -> wires.close("done"));
    }
    try (Stream<Path> left = Files.list(logs())) {
      assertEquals(List.of(), left.toList());
    }
  }

  @Test
  void aDeadRankIsRunAgainFromItsPeersLogsWhileTheyWait() {
    List<MeshWires> all = join("a", 3, A, B, C);
    var waiting = List.of(run("a", all.get(0), 30), run("a", all.get(2), 30));
    run("a", all.get(1), 21).join();
    site.get(1).close();
    // The logs must now be read from the disk.
    System.gc();

    MeshWires spare = meshes.get(3).join("a", 3, SPARE_B);
    Stream.of(all.get(0), all.get(2), spare).forEach(wires -> wires.reseat(List.of(A, SPARE_B, C)));
    run("a", spare, 30).join();
    waiting.forEach(CompletableFuture::join);
    assertEquals(0, all.get(0).balance() + spare.balance() + all.get(2).balance());
  }

  @Test
  void seatsThatAreNeverReplayedUseTheirBufferAgain() {
    MeshWires sender = meshes.get(0).joinOnce("a", 2, A);
    MeshWires receiver = meshes.get(1).joinOnce("a", 2, B);
    Stream.of(sender, receiver).forEach(wires -> wires.reseat(List.of(A, B)));
    for (int burst = 0; burst < 4; burst++) {
      for (int piece = 0; piece < 12; piece++) sender.send(1, new Message(0, piece(burst, piece)));
      // The buffer must now be read from the disk.
      System.gc();
      for (int piece = 0; piece < 12; piece++) {
        assertArrayEquals(piece(burst, piece), receiver.receive(0).body());
      }
    }
  }

  private static byte[] piece(int burst, int number) {
    byte[] body = new byte[1 << 20];
    new SplittableRandom(100L * burst + number).nextBytes(body);
    return body;
  }

  @Test
  void twoSeatsOfOneRankMayRaceEvenOnOneNode() {
    List<MeshWires> all = join("a", 3, A, B, C, new Seat(3, 1, "0-0"));
    all.stream().map(wires -> run("a", wires, 25)).toList().forEach(CompletableFuture::join);
    assertEquals(all.get(1).balance(), all.get(3).balance());
  }

  @Test
  void aRankThatSendsOtherMessagesWhenRunAgainIsCaught() {
    List<MeshWires> all = join("a", 2, A, B, SPARE_B);
    all.get(1).send(0, new Message(0, new byte[] {1}));
    assertArrayEquals(new byte[] {1}, all.get(0).receive(1).body());

    all.get(2).send(0, new Message(0, new byte[] {2}));
    assertNotEquals(0, all.get(0).balance() + all.get(2).balance());
    all.get(2).send(0, new Message(0, new byte[] {3}));
    assertEquals(
        "rank 1 sent other messages when it was run again",
        assertThrows(Aborted.class, () -> all.get(0).receive(1)).getMessage());
  }

  @Test
  void brokenConnectionsLoseNothing() throws IOException {
    try (Relay relay = new Relay(site.get(1)::address, () -> false)) {
      site.get(0).setAddress("0-1", relay.address());
      List<MeshWires> all = join("a", 2, A, B);
      for (int number = 0; number < 60; number++) {
        all.get(0).send(1, new Message(0, message("a", number, 0, 1)));
      }
      for (int number = 0; number < 60; number++) {
        assertArrayEquals(message("a", number, 0, 1), all.get(1).receive(0).body());
        if (number % 19 == 0) relay.breakAll();
      }
    }
  }

  @Test
  void aSeatThatDoesNotReadHoldsLittleAndHoldsUpNobody() {
    List<MeshWires> all = join("a", 3, A, B, C);
    for (int number = 0; number < 64; number++) {
      all.get(0).send(1, new Message(0, new byte[UNREAD_BYTES]));
    }
    all.get(0).send(2, new Message(0, new byte[] {7}));
    assertArrayEquals(new byte[] {7}, all.get(2).receive(0).body());
    all.get(1).receive(0);
    assertTrue(site.get(1).receivedBytes("0-0") < 4 * UNREAD_BYTES);
    for (int number = 1; number < 64; number++) all.get(1).receive(0);
  }

  @Test
  void aFullDiskCostsOnlyTheReplay() {
    meshes = site.stream().map(rpc -> new Mesh(rpc, logs(), Long.MAX_VALUE, UNREAD_BYTES)).toList();
    List<MeshWires> all = join("a", 3, A, B, C);
    all.stream().map(wires -> run("a", wires, 22)).toList().forEach(CompletableFuture::join);
    System.gc();

    var _ = meshes.get(3).join("a", 3, SPARE_B);
    all.get(0).reseat(List.of(A, SPARE_B, C));
    assertEquals(
        "0-0 cannot send a message again: its disk had no room for a log",
        assertThrows(Aborted.class, () -> all.get(0).receive(2)).getMessage());
  }

  @Test
  void aWaitingRankSaysWhatForAndClosingFreesItWithTheReason() {
    List<MeshWires> all = join("a", 2, A, B);
    var waiting = run("a", all.get(0), 1);
    TestNetwork.await("a wait", () -> all.get(0).headway().awaited() != null);
    assertEquals(new Headway(0, List.of(0, 1), new Headway.Wait(1, 0, 0)), all.get(0).headway());
    all.get(0).close("0-1 is silent");
    Throwable thrown = assertThrows(CompletionException.class, waiting::join).getCause();
    assertEquals("0-1 is silent", assertInstanceOf(Aborted.class, thrown).getMessage());
  }

  @Test
  void aSeatIsTakenOnce() {
    var _ = meshes.get(0).join("a", 1, A);
    assertThrows(Aborted.class, () -> meshes.get(0).join("a", 1, A));
  }

  private Path logs() {
    return folder.resolve("sent");
  }

  private List<MeshWires> join(String team, int ranks, Seat... seats) {
    List<MeshWires> all =
        Arrays.stream(seats)
            .map(seat -> meshes.get(seat.node().charAt(2) - '0').join(team, ranks, seat))
            .toList();
    all.forEach(wires -> wires.reseat(List.of(seats)));
    return all;
  }

  private static CompletableFuture<Void> run(String id, MeshWires wires, int steps) {
    Team team = new SteppedTeam(wires);
    return CompletableFuture.runAsync(
        () -> IntStream.range(0, steps).forEach(step -> exchange(id, team, step)), Threads.POOL);
  }

  private static void exchange(String id, Team team, int step) {
    byte[][] outgoing = new byte[team.size()][];
    Arrays.setAll(outgoing, to -> message(id, step, team.rank(), to));
    byte[][] incoming = team.exchange(outgoing);
    for (int from = 0; from < team.size(); from++) {
      assertArrayEquals(message(id, step, from, team.rank()), incoming[from]);
    }
  }

  private static byte[] message(String team, int step, int from, int to) {
    return randomBytes(
        (1 << (step + from + to) % 21) - 1, List.of(team, step, from, to).hashCode());
  }
}

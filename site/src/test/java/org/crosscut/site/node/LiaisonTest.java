package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Background;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.mesh.Seat;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.tls.Credentials;
import org.crosscut.net.tls.KeyFolders;
import org.crosscut.protocol.Json;
import org.crosscut.site.team.Ending;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seat has read a brief and a message at one desk, and sent a message. Then the desk changes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LiaisonTest {
  private static final String NODE = "a";

  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private Rpc rpc;
  private Liaison liaison;

  @BeforeEach
  void work(@TempDir Path folder) throws IOException, InterruptedException {
    Path keys = folder.resolve("keys");
    KeyFolders.create(
        List.of(
            new KeyFolders.Site(
                "hub",
                folder.resolve("authority"),
                List.of(new KeyFolders.Node(NODE, List.of(), keys)))));
    rpc =
        new Rpc(
            NODE,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Map.of(),
            Credentials.load(keys, List.of()));
    liaison =
        new Liaison(
            rpc,
            new Seat(0, 0, NODE),
            new SentBodies(folder),
            _ -> Optional.empty(),
            NODE,
            "first",
            failure::complete);
    open("first", "brief", CompletableFuture.completedFuture("body"));
    liaison.brief();
    assertEquals("body", new String(liaison.receive(1, "in"), UTF_8));
    liaison.send(1, "out", TeamCalls.NOTHING);
    assertEquals("first got 1 out", heard.take());
  }

  @AfterEach
  void close() {
    liaison.stop("the test is over");
    rpc.close();
  }

  @Test
  void aResultReachesANewLeaderOnlyAfterAllThatWasSentAndRead() throws InterruptedException {
    liaison.report(Ending.done(0), TeamCalls.NOTHING);
    assertEquals("first got a result", heard.take());
    CompletableFuture<String> late = new CompletableFuture<>();
    open("second", "brief", late);
    assertEquals("second got 1 out", heard.take());
    assertNull(heard.poll(300, TimeUnit.MILLISECONDS));
    assertNull(liaison.settledAt());
    late.complete("body");
    assertEquals("second got a result", heard.take());
    while (!"second".equals(liaison.settledAt())) Thread.onSpinWait();
    assertFalse(failure.isDone());
  }

  @ParameterizedTest
  @CsvSource({"brief, other, a message", "other, body, the brief"})
  void aResultFromOtherInputsNeverDoes(String brief, String body, String changed)
      throws InterruptedException {
    open("second", brief, CompletableFuture.completedFuture(body));
    liaison.report(Ending.done(0), TeamCalls.NOTHING);
    assertEquals(changed + " changed with the site's leader", failure.join());
    assertEquals("second got 1 out", heard.take());
    assertNull(heard.poll(300, TimeUnit.MILLISECONDS));
  }

  @Test
  void aRankWaitsIdleAtADeposedLeaderAndGoesOnAtTheNext() {
    new TeamDesk(rpc, "first", () -> true, _ -> new TeamDesk.Closed())
        .serve(
            CourierRelay.AWAIT,
            (_, _) -> {
              throw new Aborted("this node no longer leads");
            });
    try (Aside<byte[]> rank = new Aside<>("rank", () -> liaison.receive(1, "next"))) {
      while (!liaison.receiving() || Background.isAtWork()) Thread.onSpinWait();
      open("second", "brief", CompletableFuture.completedFuture("body"));
      assertEquals("body", new String(rank.await(), UTF_8));
    }
  }

  /** Serves a desk at which every message has this body, and sends the seat there. */
  private void open(String name, String brief, CompletableFuture<String> body) {
    TeamDesk desk = new TeamDesk(rpc, name, () -> false, _ -> new TeamDesk.Closed());
    Arrivals.Desk arrivals =
        new Arrivals.Desk(_ -> Json.write(new Ticket(null, 1, 1, 0, body.join().hashCode(), 0)));
    desk.serve(Liaison.BRIEF, (_, _) -> brief.getBytes(UTF_8));
    desk.serve(Liaison.ENDED, (_, _) -> note(name + " got a result"));
    desk.serve(CourierRelay.SEND, (key, _) -> note(name + " got " + key));
    desk.serve(CourierRelay.AWAIT, (_, question) -> arrivals.apply(question));
    desk.serve(CourierRelay.RECEIVE, (_, _) -> body.join().getBytes(UTF_8));
    liaison.follow(NODE, name);
  }

  private byte[] note(String event) {
    heard.add(event);
    return TeamCalls.NOTHING;
  }
}

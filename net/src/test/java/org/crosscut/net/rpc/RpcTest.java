package org.crosscut.net.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.net.TestNetwork.PATIENCE;
import static org.crosscut.net.TestNetwork.randomBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.socket.Connection;
import org.crosscut.net.socket.Listener;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RpcTest {
  private static final byte[] EMPTY = {};

  private final CountDownLatch release = new CountDownLatch(1);
  private TestNetwork network;
  private Rpc caller;
  private Rpc server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 2, 2);
    List<Rpc> site = network.startSite(0, 2);
    caller = site.get(0);
    server = site.get(1);
    server.handle("echo", (_, body) -> body);
    server.handle(
        "hang",
        (_, body) -> {
          release.await();
          return body;
        });
  }

  @AfterEach
  void stop() {
    release.countDown();
    caller.close();
    server.close();
  }

  @Test
  void bulkCallsTakeTurnsAndOneWithNoRoomFailsAlone() {
    AtomicInteger making = new AtomicInteger();
    server.handleBulk(
        "large",
        (call, body) -> {
          if (body.length == 0) throw new NoRoom("too small", 1);
          call.awaitReply(BulkCall.MOST_BYTES);
          int together = making.incrementAndGet();
          Thread.sleep(5);
          making.decrementAndGet();
          return new byte[together];
        },
        cause -> new Refusal("the voter is " + cause.getMessage()));
    var replies = IntStream.range(0, 16).mapToObj(_ -> call("large", new byte[1])).toList();
    replies.forEach(reply -> assertEquals(1, reply.join().length));

    Throwable failure = call("large", EMPTY).handle((_, thrown) -> thrown).join();
    assertTrue(failure instanceof RpcException thrown && thrown.isRefusal());
    assertEquals("the voter is too small", failure.getMessage());
    assertEquals(1, call("large", new byte[1]).join().length);
  }

  @Test
  void concurrentCallsOfAnySizeGetTheirOwnReplies() {
    List<byte[]> bodies =
        IntStream.range(0, 24).mapToObj(i -> randomBytes((1 << i) - 1, i)).toList();
    for (int pass = 0; pass < 2; pass++) {
      var replies = bodies.stream().map(body -> call("echo", body)).toList();
      for (int i = 0; i < bodies.size(); i++) {
        assertArrayEquals(bodies.get(i), replies.get(i).join());
      }
    }
  }

  @Test
  void theHandlerLearnsTheCallerFromItsCertificate() {
    server.handle("who", (from, _) -> from.getBytes(UTF_8));
    assertEquals("0-0", new String(call("who", EMPTY).join(), UTF_8));
  }

  @Test
  void aHandlersFailureReachesTheCaller() {
    server.handle(
        "fail",
        (_, _) -> {
          throw new IllegalStateException("no room");
        });
    RpcException failure = failureOf(call("fail", EMPTY));
    assertEquals("IllegalStateException", failure.remoteType());
    assertEquals("no room", failure.getMessage());
    assertEquals("failed with IllegalStateException", failure.reason());
    assertTrue(failureOf(call("unknown", EMPTY)).remote());
  }

  @Test
  void aStuckCallHoldsUpNoOtherAndItsLateReplyReachesNoOne() {
    var stuck = caller.call("0-1", "hang", new byte[] {1}, Duration.ofSeconds(1));
    assertArrayEquals(new byte[] {2}, call("echo", new byte[] {2}).join());
    assertFalse(failureOf(stuck).remote());
    release.countDown();
    assertArrayEquals(new byte[] {3}, call("echo", new byte[] {3}).join());
  }

  @Test
  void aPausedNodeCostsOnlyTheTimeout() throws IOException {
    try (Listener neverAccepts = new Listener(TestNetwork.ANY_PORT)) {
      caller.setAddress("0-1", neverAccepts.address());
      var call = caller.call("0-1", "echo", new byte[8 << 20], Duration.ofMillis(200));
      assertEquals("0-1 did not answer echo in 200 ms", failureOf(call).getMessage());
    }
  }

  @Test
  void callsThatTimeOutDuringAHandshakeShareItAndAreNeverSent() throws IOException {
    try (Listener busy = new Listener(TestNetwork.ANY_PORT)) {
      caller.setAddress("0-1", busy.address());
      for (int call = 0; call < 5; call++) {
        failureOf(caller.call("0-1", "stale", EMPTY, Duration.ofMillis(1)));
      }
      CompletableFuture<RpcHead> first = new CompletableFuture<>();
      AtomicInteger connections = new AtomicInteger();
      SSLContext context = network.credentials(0, 1).siteContext();
      var protocol = network.credentials(0, 1).inSite(RpcHead.PROTOCOL);
      busy.start(
          Threads.POOL,
          socket -> {
            connections.incrementAndGet();
            first.complete(
                RpcHead.decode(Connection.server(socket, context, protocol).read(0).head()));
          });
      failureOf(call("fresh", EMPTY));
      assertEquals("fresh", first.join().name());
      assertEquals(1, connections.get());
    }
  }

  @Test
  void callsFailWhileANodeIsDownAndWorkOnceItIsBack() throws IOException {
    call("echo", EMPTY).join();
    InetSocketAddress address = server.address();
    var interrupted = call("hang", EMPTY);
    server.close();
    assertFalse(failureOf(interrupted).remote());
    assertFalse(failureOf(call("echo", EMPTY)).remote());

    server = new Rpc("0-1", address, Map.of(), network.credentials(0, 1));
    server.handle("echo", (_, body) -> body);
    assertArrayEquals(new byte[] {7}, call("echo", new byte[] {7}).join());
  }

  @Test
  void anotherSitesNodeCannotCall() throws IOException {
    try (Rpc outsider = network.startSite(1, 1).getFirst()) {
      outsider.setAddress("0-1", server.address());
      assertFalse(failureOf(outsider.call("0-1", "echo", EMPTY, PATIENCE)).remote());
    }
  }

  @Test
  void aCallNeverGoesToTheWrongNode() {
    caller.setAddress("0-2", server.address());
    RpcException failure = failureOf(caller.call("0-2", "echo", EMPTY, PATIENCE));
    assertTrue(failure.toString().contains("0-1 answered"), failure.toString());
  }

  private CompletableFuture<byte[]> call(String method, byte[] body) {
    return caller.call("0-1", method, body, PATIENCE);
  }

  private static RpcException failureOf(CompletableFuture<byte[]> call) {
    return assertInstanceOf(
        RpcException.class, assertThrows(CompletionException.class, call::join).getCause());
  }
}

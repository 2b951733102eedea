package org.crosscut.site.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosscut.base.Aborted;
import org.crosscut.base.Halt;
import org.crosscut.base.Periodic;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.net.gateway.Ticket;
import org.crosscut.net.socket.Threads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker reads from two voters, of which the first holds its answer back. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RoutesTest {
  private static final List<String> VOTERS = List.of("a", "b");
  private static final Duration NO_LIMIT = Duration.ofDays(1);

  private final CompletableFuture<byte[]> late = new CompletableFuture<>();
  private final AtomicInteger readsOfFirst = new AtomicInteger();
  private LocalNodes site;
  private Routes routes;
  private Routes atFirst;
  private Periodic steps;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    site = new LocalNodes(folder, "a", "b", "worker");
    VOTERS.forEach(name -> site.get("worker").setAddress(name, site.get(name).address()));
    atFirst = new Routes(site.get("a"));
    var _ = new Routes(site.get("b"));
    routes = new Routes(site.get("worker"));
    site.get("a")
        .handle(
            "read",
            (_, _) -> {
              readsOfFirst.incrementAndGet();
              return late.join();
            });
    site.get("b").handle("read", (_, _) -> "b".getBytes(UTF_8));
    steps = Threads.repeat("routes", Duration.ofMillis(10), routes::step);
  }

  @AfterEach
  void close() {
    late.complete(TeamCalls.NOTHING);
    steps.close();
    site.close();
  }

  @Test
  void aPorterThatHasLostOneBodyIsAskedForTheNext() {
    site.get("a")
        .handle(
            Porters.FETCH,
            (_, _) -> {
              if (readsOfFirst.incrementAndGet() == 1) throw new Aborted("it fails its checksum");
              return new byte[1];
            });
    Porters porters = new Porters(routes);
    assertTrue(porters.fetch(new Ticket("a", 1, 0, 1, 0, 0)).isEmpty());
    assertTrue(porters.fetch(new Ticket("a", 1, 0, 1, 0, 1)).isPresent());
  }

  @Test
  void votersThatAllLackTheRoomRefuseTheRound() {
    for (String voter : VOTERS) {
      site.get(voter)
          .handleBulk(
              "large",
              (_, _) -> {
                throw new Refusal("too small");
              },
              _ -> new Refusal(""));
    }
    Refusal refusal =
        assertThrows(Refusal.class, () -> routes.callAny(VOTERS, "large", new byte[1], NO_LIMIT));
    assertEquals("too small", refusal.getMessage());
  }

  @Test
  void aRouteThatIsSilentIsLeftAndThenAvoidedUntilItWorksAgain() {
    site.get("a").handle(Routes.PROBE, (_, _) -> late.join());
    assertEquals("b", read());
    assertEquals("b", read());
    assertTrue(routes.isBroken("a"));
    assertEquals(1, readsOfFirst.get());

    late.complete(TeamCalls.NOTHING);
    while (routes.avoids("a")) Thread.yield();
    assertEquals("", read());
  }

  @Test
  void aVoterWithABadDiskIsLeftThoughItCanBeReached() {
    atFirst.unfitWhile(() -> true);
    assertEquals("b", read());
    assertFalse(routes.isBroken("a"));
  }

  @Test
  void aVoterThatIsAvoidedStillCountsIfNoOtherAnswers() {
    atFirst.unfitWhile(() -> true);
    site.get("b")
        .handle(
            "read",
            (_, _) -> {
              late.complete("a".getBytes(UTF_8));
              throw new Unavailable("it lacks the cut");
            });
    assertEquals("a", read());
  }

  @Test
  void aVoterThatLetsACallRunOutIsAvoided() {
    assertThrows(
        Aborted.class,
        () -> routes.callAny(List.of("a"), "read", TeamCalls.NOTHING, Duration.ofMillis(50)));
    while (!routes.avoids("a")) Thread.yield();
    assertEquals("b", read());
  }

  @Test
  void aHaltEndsTheWait() {
    Halt halt = new Halt();
    site.get("a")
        .handle(
            "read",
            (_, _) -> {
              halt.call("cancelled");
              return late.join();
            });
    assertEquals(
        "cancelled", assertThrows(Aborted.class, () -> halt.govern(this::read)).getMessage());
  }

  private String read() {
    return new String(routes.callAny(VOTERS, "read", TeamCalls.NOTHING, NO_LIMIT), UTF_8);
  }
}

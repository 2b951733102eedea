package org.crosscut.site.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Aside;
import org.crosscut.base.Method;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Periodic;
import org.crosscut.base.Refusal;
import org.crosscut.base.Unavailable;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.Wires.Message;
import org.crosscut.net.socket.Threads;
import org.crosscut.protocol.Courier;
import org.crosscut.protocol.RoundSpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real child process, whose ranks do what their brief says. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EngineTest {
  private static final RoundSpec SPEC =
      new RoundSpec(1, 2, 0.5, 0, Method.MULTILEVEL, List.of("a"), false, Weighting.AMOUNT);

  private final Loopback node = new Loopback();
  private final Queue<String> marks = new ConcurrentLinkedQueue<>();
  private List<String> command;
  private Engine engine;

  @BeforeEach
  void start(@TempDir Path scratch) {
    command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx96m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Scripted.class.getName());
    engine = new Engine(new Engine.Launch(command, 96 << 20, scratch), _ -> new Refusal("full"));
  }

  @AfterEach
  void stop() {
    engine.close();
  }

  /** The other range leaves as soon as this one waits. */
  @Test
  void aWaitForAnotherSiteEndsWhenTheOtherRangeLeavesAndCanBeMadeAgain() {
    assertArrayEquals(noise(9), run("desert"));
  }

  @Test
  void messagesOfAnyLengthComeBackWholeAndCrossTheNodeInPieces() {
    int piece = Cohort.PIECE_BYTES;
    for (int length : new int[] {0, 1, piece - 1, piece, piece + 1, 3 * piece, 5 * piece + 77}) {
      assertArrayEquals(noise(length), run("echo " + length));
    }
    assertEquals(piece, node.longestPiece.get());
  }

  @Test
  void aFullHeapEndsOnlyTheEngineAndTheNextRankGetsAnother() {
    NoRoom lack = assertThrows(NoRoom.class, () -> run("hoard"));
    assertEquals("a heap of 96 MiB is too small", lack.getMessage());
    assertEquals(1, run("count")[0]);
  }

  @Test
  void anEngineThatCannotStartIsATroubleUntilOneCan(@TempDir Path folder) throws IOException {
    List<String> slip = new ArrayList<>(command);
    slip.add(1, "@" + folder.resolve("options"));
    try (Engine broken =
        new Engine(new Engine.Launch(slip, 96 << 20, folder), _ -> new Refusal("full"))) {
      broken.doubt();
      broken.tryIfInDoubt();
      assertTrue(broken.startTrouble().orElseThrow().contains("ended with code 1"));
      Files.createFile(folder.resolve("options"));
      broken.tryIfInDoubt();
      assertTrue(broken.startTrouble().isEmpty());
    }
  }

  @Test
  void aComputationLastsUntilItIsForgotten() {
    run("count");
    assertEquals(2, run("count")[0]);
    engine.forget();
    assertEquals(1, run("count")[0]);
  }

  @Test
  void aStandInUsesNothingThatAnEarlierRunHasKept() {
    run("count");
    assertEquals(1, run("count", true, new CompletableFuture<>())[0]);
    assertEquals(1, run("count", true, new CompletableFuture<>())[0]);
    assertEquals(2, run("count")[0], "a later attempt may use what it has kept");
  }

  @Test
  void aRefusalKeepsItsReasonButAnUnforeseenFailureTellsOnlyItsClass() {
    assertEquals("k is too high", assertThrows(Refusal.class, () -> run("refuse")).getMessage());
    assertEquals(
        "a rank failed with IllegalStateException",
        assertThrows(Unavailable.class, () -> run("account 17")).getMessage());
  }

  @Test
  void anInterruptedWaitEndsAtTheNodeToo() throws InterruptedException {
    run("abandon");
    assertTrue(node.abandoned.await(60, TimeUnit.SECONDS));
  }

  @Test
  void aRankThatIgnoresItsHaltIsKilled() {
    var halt = node.staged.thenApply(_ -> "the attempt has ended");
    assertThrows(Unavailable.class, () -> run("hang", halt));
    assertFalse(ProcessHandle.of(Long.parseLong(node.staged.join())).isPresent());
  }

  @Test
  void aFrozenEngineIsKilled() throws IOException {
    try (Aside<byte[]> rank = new Aside<>("rank", () -> run("hang"));
        Periodic _ = Threads.repeat("leader", Duration.ofMillis(250), engine::condition)) {
      new ProcessBuilder("sh", "-c", "kill -STOP " + node.staged.join()).start();
      assertThrows(Unavailable.class, rank::await);
    }
  }

  @Test
  void aRanksStagesAndTheSpansBesideThemReachItsNode() {
    run("stages");
    assertEquals("[+read, +flows, -read, +sample, -flows, -sample]", marks.toString());
  }

  private byte[] run(String script) {
    return run(script, new CompletableFuture<>());
  }

  private byte[] run(String script, CompletableFuture<String> halt) {
    return run(script, false, halt);
  }

  private byte[] run(String script, boolean standsIn, CompletableFuture<String> halt) {
    Marks noted = (stage, begins, _, _) -> marks.add((begins ? "+" : "-") + stage);
    RankServices services =
        new RankServices(
            node, node, (_, _, request) -> request, node.staged::complete, noted, _ -> {});
    return engine
        .run("test", SPEC, Part.WHOLE, script.getBytes(UTF_8), standsIn, services, halt)
        .bytes();
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  /** Gives back what was sent. */
  private static final class Loopback implements Mates, Courier {
    final AtomicInteger longestPiece = new AtomicInteger();
    final CountDownLatch abandoned = new CountDownLatch(1);
    final CompletableFuture<String> staged = new CompletableFuture<>();
    private final Queue<Message> pieces = new ConcurrentLinkedQueue<>();
    private final Map<String, CompletableFuture<byte[]>> topics = new ConcurrentHashMap<>();

    @Override
    public long id() {
      return 0;
    }

    @Override
    public int rank() {
      return 0;
    }

    @Override
    public int ranks() {
      return 2;
    }

    @Override
    public List<Integer> cohort() {
      return topic("answer is awaited").isDone() ? List.of(0) : List.of(0, 1);
    }

    @Override
    public void watch(IntConsumer listener) {
      var _ = topic("answer is awaited").thenRun(() -> listener.accept(1));
    }

    @Override
    public void send(int cohort, int to, Message message) {
      longestPiece.accumulateAndGet(message.body().length, Math::max);
      pieces.add(message);
    }

    @Override
    public void send(int site, String topic, byte[] body) {
      topic(topic).complete(body);
    }

    @Override
    public Message receive(int cohort, int from) {
      return pieces.remove();
    }

    @Override
    public byte[] receive(int site, String topic) {
      topic(topic + " is awaited").complete(new byte[0]);
      try {
        return topic(topic).get();
      } catch (InterruptedException | ExecutionException e) {
        abandoned.countDown();
        throw new Aborted("interrupted", e);
      }
    }

    private CompletableFuture<byte[]> topic(String name) {
      return topics.computeIfAbsent(name, _ -> new CompletableFuture<>());
    }
  }

  static final class Scripted implements Ranks.Program {
    public static void main(String[] arguments) throws IOException {
      Ranks.serve(new Scripted());
    }

    @Override
    public Computation begin(RoundSpec spec) {
      AtomicInteger runs = new AtomicInteger();
      return rank -> {
        String[] words = new String(rank.brief(), UTF_8).split(" ", -1);
        return switch (words[0]) {
          case "echo" -> echo(rank, noise(Integer.parseInt(words[1])));
          case "hoard" -> Stream.generate(() -> noise(1000)).toList().getFirst();
          case "count" -> new byte[] {(byte) runs.incrementAndGet()};
          case "refuse" -> throw new Refusal("k is too high");
          case "abandon" -> abandon(rank);
          case "desert" -> desert(rank);
          case "stages" -> stages(rank);
          case "hang" -> hang(rank);
          default -> throw new IllegalStateException(String.join(" ", words));
        };
      };
    }

    private static byte[] desert(Rank rank) {
      assertThrows(Aborted.class, () -> rank.untilDeserted().receive(1, "answer"));
      assertEquals(1, rank.survivors().get().orElseThrow().size());
      assertTrue(rank.survivors().get().isEmpty());
      rank.courier().send(1, "answer", noise(9));
      return rank.untilDeserted().receive(1, "answer");
    }

    private static byte[] echo(Rank rank, byte[] message) {
      rank.team().send(1, message);
      rank.courier().send(1, "of " + message.length, rank.team().receive(1));
      return rank.voters().ask(0, "echo", rank.courier().receive(1, "of " + message.length));
    }

    private static byte[] abandon(Rank rank) {
      try (Aside<byte[]> _ = new Aside<>("waiting", () -> rank.courier().receive(1, "never"))) {
        return rank.courier().receive(1, "never is awaited");
      }
    }

    private static byte[] stages(Rank rank) {
      rank.progress().stage("read");
      try (var _ = rank.progress().span("flows")) {
        rank.progress().stage("sample");
      }
      return new byte[0];
    }

    private static byte[] hang(Rank rank) {
      rank.progress().stage(Long.toString(ProcessHandle.current().pid()));
      return new CompletableFuture<byte[]>().join();
    }

    @Override
    public void rehearse(boolean inTeams) {}
  }
}

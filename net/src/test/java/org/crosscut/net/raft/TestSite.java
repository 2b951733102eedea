package org.crosscut.net.raft;

import static org.crosscut.net.TestNetwork.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.crosscut.base.Unavailable;
import org.crosscut.base.files.Disk;
import org.crosscut.net.Relay;
import org.crosscut.net.TestNetwork;
import org.crosscut.net.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** Voters on real sockets and disks, and its own record of what they acknowledged. */
final class TestSite implements AutoCloseable {
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(200);
  private static final Duration ASK_AGAIN = Duration.ofSeconds(2);

  /** One voter. Each start listens at a new address. */
  final class Node {
    final int number;
    final LogConfig config;
    final IdMachine machine;
    final AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
    volatile boolean cutOff;
    private volatile @Nullable Rpc rpc;
    private volatile @Nullable ReplicatedLog log;

    private Node(int number, List<String> voters, UnaryOperator<LogConfig> tune)
        throws IOException {
      this.number = number;
      machine = new IdMachine(folder.resolve("machine" + number));
      config =
          tune.apply(
              LogConfig.of(
                      folder.resolve("log" + number), voters.get(number), VoterSet.first(voters))
                  .withElectionTimeout(ELECTION_TIMEOUT)
                  .withCheckpoints(1L << 30, Duration.ofDays(1))
                  .withFreeBytes(freeBytes::get));
    }

    ReplicatedLog log() {
      return Objects.requireNonNull(log);
    }

    Optional<ReplicatedLog> running() {
      return Optional.ofNullable(log);
    }

    Rpc listen() throws IOException {
      Rpc started =
          new Rpc(config.self(), TestNetwork.ANY_PORT, Map.of(), network.credentials(0, number));
      for (Node other : nodes) {
        started.setAddress(
            other.config.self(), relays.get(number * nodes.size() + other.number).address());
      }
      rpc = started;
      return started;
    }

    void start() throws IOException {
      log = ReplicatedLog.start(config, machine, listen());
    }

    /** The network goes first, so that the others see a crash and not a farewell. */
    void stop() {
      Optional<ReplicatedLog> stopping = running();
      log = null;
      Optional.ofNullable(rpc).ifPresent(Rpc::close);
      stopping.ifPresent(ReplicatedLog::close);
    }

    /** As before a planned stop: the log goes first, and can say farewell. */
    void shutDown() {
      log().close();
      log = null;
      stop();
    }

    /** From now on calls to it are refused, as they are by a machine whose process is gone. */
    void stopForGood() throws IOException {
      stop();
      for (Node from : nodes) relays.get(from.number * nodes.size() + number).close();
    }

    void wipe() throws IOException {
      stop();
      Disk.deleteTree(config.folder());
    }

    /** Stops, and leaves its folder as a release before 0.4 would have. */
    void downgrade() throws IOException {
      stop();
      for (String file : List.of("lineage", "committed", "floor")) {
        Files.deleteIfExists(config.folder().resolve(file));
      }
    }

    /** Stops, and keeps a copy of the disk for {@link #restoreBackup}. */
    void backUp() throws IOException {
      stop();
      copy(config.folder(), folder.resolve("backup" + number));
    }

    void restoreBackup() throws IOException {
      stop();
      copy(folder.resolve("backup" + number), config.folder());
    }

    /** Waits until its status says so. */
    void awaitStatus(String part) {
      await(number + " says: " + part, () -> log().status().contains(part));
    }

    List<Path> segments() {
      return files(LogFiles.folderOf(config)).stream()
          .flatMap(file -> Segment.named(file).stream())
          .sorted((a, b) -> Long.compare(a.first(), b.first()))
          .map(Segment::file)
          .toList();
    }

    long logBytes() {
      return segments().stream().mapToLong(file -> file.toFile().length()).sum();
    }

    List<Path> checkpoints() {
      return files(config.folder().resolve("checkpoints"));
    }

    /**
     * Takes a checkpoint, and waits until no log is left. It asks again only after a while, since a
     * request too many stays open, and would take away the entries that a test appends next.
     */
    void compact() {
      long[] dueNanos = {System.nanoTime()};
      await(
          "the log of " + number + " is empty",
          () -> {
            if (segments().isEmpty() && checkpoints().size() == 1) return true;
            if (System.nanoTime() - dueNanos[0] >= 0) {
              log().requestCheckpoint();
              dueNanos[0] = System.nanoTime() + ASK_AGAIN.toNanos();
            }
            return false;
          });
    }
  }

  final List<Node> nodes = new ArrayList<>();
  private final Path folder;
  private final TestNetwork network;
  private final List<Relay> relays = new ArrayList<>();
  private final Map<Long, Integer> acknowledgedPlace = new ConcurrentHashMap<>();
  private final AtomicLong nextId = new AtomicLong();

  TestSite(Path folder, int size, UnaryOperator<LogConfig> tune) throws IOException {
    this.folder = folder;
    network = new TestNetwork(folder.resolve("keys"), size);
    List<String> voters = IntStream.range(0, size).mapToObj(number -> "0-" + number).toList();
    for (int number = 0; number < size; number++) nodes.add(new Node(number, voters, tune));
    for (Node from : nodes) {
      for (Node to : nodes) {
        relays.add(
            new Relay(
                () -> Optional.ofNullable(to.rpc).map(Rpc::address).orElse(TestNetwork.ANY_PORT),
                () -> from.cutOff || to.cutOff));
      }
    }
  }

  static TestSite started(Path folder, int size) throws IOException {
    return new TestSite(folder, size, config -> config).startAll();
  }

  TestSite startAll() throws IOException {
    for (Node node : nodes) if (node.running().isEmpty()) node.start();
    awaitReady();
    return this;
  }

  void awaitReady() {
    for (Node node : nodes) {
      node.running().ifPresent(log -> await(node.number + " has caught up", log::caughtUp));
    }
  }

  /** The leader, followed by the others. */
  List<Node> leaderFirst() {
    List<Node> order = new ArrayList<>();
    await(
        "there is a leader",
        () -> {
          nodes.stream()
              .filter(node ->
                  !node.cutOff && node.running().filter(ReplicatedLog::isLeader).isPresent())
              .limit(1)
              .forEach(order::add);
          return !order.isEmpty();
        });
    nodes.stream().filter(node -> node != order.getFirst()).forEach(order::add);
    return order;
  }

  /** Appends a new id once, and says whether it was acknowledged. */
  boolean tryAppend(ReplicatedLog log, int bytes) {
    return tryAppend(log, nextId.getAndIncrement(), bytes);
  }

  private boolean tryAppend(ReplicatedLog log, long id, int bytes) {
    try {
      acknowledgedPlace.put(
          id, ByteBuffer.wrap(log.append(IdMachine.entry(id, bytes)).join()).getInt());
      return true;
    } catch (CompletionException e) {
      assertInstanceOf(Unavailable.class, e.getCause());
      return false;
    }
  }

  /** Gets that many entries acknowledged. */
  void append(Node through, int count, int bytes) {
    for (int i = 0; i < count; i++)
      await("an append succeeds", () -> tryAppend(through.log(), bytes));
  }

  /** Gets that many entries acknowledged, which the test means to lose. */
  void appendAndGiveUp(Node through, int count) {
    Set<Long> before = Set.copyOf(acknowledgedPlace.keySet());
    append(through, count, 100);
    acknowledgedPlace.keySet().retainAll(before);
  }

  /** Makes checkpoints large. Each try has its own id, since one that failed may be in the log. */
  void addBallast(Node through) {
    await("the ballast is in", () -> tryAppend(through.log(), ~nextId.getAndIncrement(), 8));
  }

  int acknowledged() {
    return acknowledgedPlace.size();
  }

  /** An append that timed out may be in the log too, so counting entries would not tell this. */
  long acknowledgedButMissingAt(Node node) {
    Set<Long> held = Set.copyOf(node.machine.ids());
    return acknowledgedPlace.keySet().stream().filter(id -> !held.contains(id)).count();
  }

  /** Every running voter has each acknowledged entry, once, in the place that its reply named. */
  void assertNothingLost() {
    for (Node node : nodes) {
      if (node.running().isEmpty()) continue;
      await(node.number + " is current", () -> isCurrent(node.log()));
      List<Long> ids = node.machine.ids();
      assertEquals(ids.size(), Set.copyOf(ids).size(), "an entry was applied twice");
      acknowledgedPlace.forEach((id, place) ->
          assertEquals(id, place < ids.size() ? ids.get(place) : null, "at " + node.number));
    }
  }

  static String refusal(CompletableFuture<byte[]> append) {
    Throwable cause = assertThrows(CompletionException.class, append::join).getCause();
    return String.valueOf(assertInstanceOf(Unavailable.class, cause).getMessage());
  }

  static void flipByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 0x55;
    Files.write(file, bytes);
  }

  @Override
  public void close() throws IOException {
    nodes.parallelStream().forEach(Node::stop);
    for (Relay relay : relays) relay.close();
  }

  private static boolean isCurrent(ReplicatedLog log) {
    try {
      log.awaitCurrent();
      return true;
    } catch (Unavailable notYet) {
      return false;
    }
  }

  private static List<Path> files(Path folder) {
    try {
      return Disk.list(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void copy(Path from, Path to) throws IOException {
    Disk.deleteTree(to);
    Files.copy(from, to);
    for (Path child : Disk.list(from)) copy(child, to.resolve(from.relativize(child)));
  }
}

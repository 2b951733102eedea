package org.crosscut.site.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.crosscut.base.NoRoom;
import org.crosscut.base.Refusal;
import org.crosscut.base.ThreadSupply;
import org.crosscut.base.Troubles;
import org.crosscut.base.files.Disk;
import org.crosscut.net.gateway.GatewayConfig;
import org.crosscut.net.mesh.Mesh;
import org.crosscut.net.raft.VoterSet;
import org.crosscut.net.rpc.Rpc;
import org.crosscut.net.socket.Threads;
import org.crosscut.net.tls.Credentials;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.NodeConfig.Member;
import org.crosscut.site.engine.Engine;
import org.crosscut.site.keys.KeyWatch;
import org.crosscut.site.team.Lineup;
import org.crosscut.site.team.Shortfall;
import org.crosscut.site.timeline.Logbook;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's keys and connections to the rest of its site, and the parts that it must close. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /**
   * For tests, the fewest pairs of a bank whose round is divided. Its voters then count as apart,
   * though on one machine that only costs memory and time (journal/divided-bank.md).
   */
  public static final String DIVIDED_PROPERTY = "crosscut.dividedPairs";

  /**
   * Set on a node that will run just one round, and soon, as {@code run} does. Its engine starts at
   * once and neither rehearses nor prepares, which would cost more than it saves that round. It is
   * off because a lasting node has idle time for it (journal/engine.md).
   */
  public static final String ONE_ROUND_PROPERTY = "crosscut.oneRound";

  static final String SENT_FOLDER = "sent";

  /** In the temporary folder, for the files of engines. */
  public static final String SCRATCH_FOLDER = "scratch";

  /** Messages that come before a rank asks for them may fill one such share of the heap. */
  private static final int UNREAD_SHARES = 32;

  private final NodeConfig config;
  private final Credentials credentials;
  private final Consortium consortium;
  private final Rpc rpc;
  private final Mesh mesh;
  private final Members members;
  private final Routes routes;
  private final Engine engine;
  private final Logbook logbook;
  private final KeyWatch keys;
  private final long startedMillis = monotonicMillis();
  private final Troubles troubles = new Troubles();
  private final LastRefusal lastRefusal = new LastRefusal();
  private final CompletableFuture<Void> chosen = new CompletableFuture<>();

  private final CompletableFuture<String> removal = new CompletableFuture<>();
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private volatile boolean inRound;
  private volatile Supplier<@Nullable String> readiness = () -> null;

  private volatile BooleanSupplier expectsLargeRounds = () -> true;

  public Node(NodeConfig config, Engine.Launch launch) throws IOException {
    this.config = config;
    credentials = KeyWatch.load(config);
    if (config.self().voter()
        && (config.voterSet().removed().contains(config.name())
            || credentials.isRetired(config.name()))) {
      throw new IOException(removalNotice(config));
    }
    consortium = new Consortium(config, credentials);
    DataFolder.ready(config);
    rpc =
        own(
            new Rpc(
                config.name(),
                new InetSocketAddress(config.bind(), config.self().rpcPort()),
                config.members().stream()
                    .collect(
                        Collectors.toMap(
                            Member::name, m -> new InetSocketAddress(m.host(), m.rpcPort()))),
                credentials));
    long unreadBytes = Runtime.getRuntime().maxMemory() / UNREAD_SHARES;
    mesh = new Mesh(rpc, temporary(SENT_FOLDER), Disk.FLOOR_BYTES, unreadBytes);
    members = new Members(config, rpc, path("workers"));
    routes = new Routes(rpc);
    engine = own(new Engine(launch, this::tooSmall));
    logbook = new Logbook(this);
    own(
        Threads.repeat(
            "data-folder", DataFolder.CLOSE_EVERY, () -> DataFolder.keepPrivate(config)));
    repeat("workers", Duration.ofSeconds(1), members::save);
    repeat("routes", Routes.STEP, routes::step);
    repeat("jars", Duration.ofSeconds(5), engine::lookAtJars);
    troubles().watch("version", engine::trouble);
    repeat("engine", Duration.ofSeconds(5), engine::tryIfInDoubt);
    troubles().watch("engine", engine::startTrouble);
    keys = KeyWatch.start(this);
    troubles().watch("threads", ThreadSupply::trouble);
    if (lineup().indispensable()) {
      expectToCompute();
    }
  }

  /** Milliseconds on a clock that never jumps. */
  public static long monotonicMillis() {
    return System.nanoTime() / 1_000_000;
  }

  /** Refuses a round of which this voter's own part has not fitted its heap. */
  public Refusal tooSmall(NoRoom cause) {
    long heapBytes = Runtime.getRuntime().maxMemory() + cause.lackingBytes();
    return new Refusal(
        Shortfall.ofVoters(
            config.site(), config.name(), heapBytes, String.valueOf(cause.getMessage())));
  }

  public NodeConfig config() {
    return config;
  }

  public Credentials credentials() {
    return credentials;
  }

  public Consortium consortium() {
    return consortium;
  }

  public KeyWatch keys() {
    return keys;
  }

  /** Where any part says what is wrong, for the status and the metrics. */
  public Troubles troubles() {
    return troubles;
  }

  LastRefusal lastRefusal() {
    return lastRefusal;
  }

  public Rpc rpc() {
    return rpc;
  }

  Mesh mesh() {
    return mesh;
  }

  public Engine engine() {
    return engine;
  }

  public Logbook logbook() {
    return logbook;
  }

  public Routes routes() {
    return routes;
  }

  /** The site's nodes: its voters and its workers. */
  public List<Member> members() {
    return members.all();
  }

  /** Who votes now. The configuration may be out of date. */
  public VoterSet voterSet() {
    return members.voters();
  }

  /**
   * Those that count in it, as far as their addresses are known, and this node if it is a voter.
   */
  public List<Member> voters() {
    return members().stream().filter(Member::voter).toList();
  }

  /**
   * Completes, with words for the operator, once this voter knows that it has been removed. It must
   * then stop.
   */
  public CompletionStage<String> removal() {
    return removal;
  }

  void noteRemoved() {
    removal.complete(removalNotice(config));
  }

  private static String removalNotice(NodeConfig config) {
    return "%s was removed from the voters of %s, and cannot run again. 'add-voter' makes a new one."
        .formatted(config.name(), config.site());
  }

  Members directory() {
    return members;
  }

  Lineup lineup() {
    boolean isBank = config.hub().isEmpty();
    boolean areApart = isBank && System.getProperty(DIVIDED_PROPERTY) != null;
    return new Lineup(members(), config.self(), isBank, areApart);
  }

  long ageMillis() {
    return monotonicMillis() - startedMillis;
  }

  /** Whether rounds are likely to run here, and not at another voter on this machine. */
  public boolean computes() {
    return chosen.isDone();
  }

  /** Runs a short task once this node {@link #computes}, which may be now or never. */
  public void onceComputing(Runnable preparation) {
    var _ = chosen.thenRun(preparation).exceptionally(Node::logFailure);
  }

  void expectToCompute() {
    chosen.complete(null);
  }

  /** Whether this site's rounds may run on several ranks with one program. */
  public boolean sharesRounds() {
    return config.hub().isPresent()
        && (!config.self().voter() || lineup().ranks(Integer.MAX_VALUE) > 1);
  }

  /** Whether another voter of this site runs on this one's machine. */
  public boolean sharesMachine() {
    return !lineup().indispensable();
  }

  /** The names of the site's nodes that do not vote, in order. */
  public List<String> workers() {
    return members().stream().filter(node -> !node.voter()).map(Member::name).sorted().toList();
  }

  /** In words, what a bank's voter has prepared for the next round. */
  public @Nullable String readiness() {
    return readiness.get();
  }

  public void tellReadiness(Supplier<@Nullable String> words) {
    readiness = words;
  }

  /** Whether this node has computed for a round that is not yet over. */
  public boolean inRound() {
    return inRound;
  }

  void enterRound() {
    inRound = true;
  }

  void leaveRound() {
    inRound = false;
  }

  /** Whether a round here may be a large one. Only a node with a ledger can rule that out. */
  public boolean expectsLargeRounds() {
    return expectsLargeRounds.getAsBoolean();
  }

  public void expectLargeRoundsOnce(BooleanSupplier condition) {
    expectsLargeRounds = condition;
  }

  GatewayConfig gatewayConfig() {
    return new GatewayConfig(
        new InetSocketAddress(config.bind(), config.self().gatewayPort()),
        consortium.gateways(),
        config.link() == null ? null : config.link().socket(),
        temporary("messages"),
        config.capture() ? path("link.capture") : null);
  }

  /** A path in this node's data folder. */
  public Path path(String name) {
    return Path.of(config.data(), name);
  }

  /** A path in its temporary folder. */
  public Path temporary(String name) {
    return config.temporaryFolder().resolve(name);
  }

  /** Runs a task on a thread of its own, with a pause before each run, until the node closes. */
  public void repeat(String name, Duration pause, Runnable task) {
    own(Threads.repeat(name, pause, task));
  }

  private static @Nullable Void logFailure(Throwable failure) {
    LOG.error("preparing for rounds failed", failure);
    return null;
  }

  /** Has the part closed with the node, before all parts that were owned earlier. */
  public synchronized <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("a part of the node did not close cleanly", e);
      }
    }
  }
}

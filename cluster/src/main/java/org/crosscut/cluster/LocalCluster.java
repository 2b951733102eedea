package org.crosscut.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.ClusterFile.Node;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.Readiness.Goal;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine: a JVM for each node, and one for the link between sites.
 *
 * <p>All state is in the folder, so any process can open a cluster that another started. Methods
 * may be called from several threads.
 *
 * <pre>{@code
 * try (var cluster = LocalCluster.at(folder, Lifetime.OWNED)) {
 *   cluster.up(ClusterSpec.of(List.of("a", "b"), 3), Reporter.SILENT);
 *   cluster.kill("a-1");
 *   cluster.client().round(RoundRequest.of(10), Reporter.SILENT);
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration PORT_PATIENCE = Duration.ofSeconds(10);

  private final ClusterFolder folder;
  private final Lifetime lifetime;
  private final Processes processes;
  private final List<String> jvmOptions;
  private @Nullable ClusterClient client;
  private volatile boolean closed;
  private volatile boolean repeatable;

  /** How long the processes that this object starts live. */
  public enum Lifetime {
    /** Until {@link LocalCluster#down}, which may come from another process. */
    DETACHED,
    /** At most until {@link LocalCluster#close}, or until this JVM ends in any way. */
    OWNED
  }

  private LocalCluster(ClusterFolder folder, Lifetime lifetime, List<String> jvmOptions) {
    this.folder = folder;
    this.lifetime = lifetime;
    this.jvmOptions = jvmOptions;
    processes = new Processes(folder, lifetime == Lifetime.OWNED);
  }

  /**
   * The cluster in a folder, which need not exist yet.
   *
   * @param jvmOptions for every node that this object starts, such as {@code -Dcrosscut.threads=2}
   */
  public static LocalCluster at(Path path, Lifetime lifetime, String... jvmOptions) {
    return new LocalCluster(new ClusterFolder(realPath(path)), lifetime, List.of(jvmOptions));
  }

  /**
   * Gives a cluster that is yet to be made the same pseudonyms every time, and so the same clusters
   * for the same transfers and seed. Anyone can then compute them, so this is only for a cluster
   * whose hub and banks are all run by someone who holds the whole input.
   */
  public LocalCluster repeatable() {
    repeatable = true;
    return this;
  }

  /** Processes are known by their folder, so every spelling of it must come to the same. */
  private static Path realPath(Path path) {
    Path absolute = path.toAbsolutePath();
    Path parent = absolute.getParent();
    try {
      return Files.exists(absolute) || parent == null
          ? absolute.toRealPath()
          : realPath(parent).resolve(absolute.getFileName()).normalize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ClusterFolder folder() {
    return folder;
  }

  /**
   * What the cluster was last started as, with its present banks; empty if the folder holds none
   * yet.
   */
  public Optional<ClusterSpec> spec() {
    return folder.isMade() ? Optional.of(settings().presentSpec()) : Optional.empty();
  }

  /** A client, which is closed with this object. Ask again after {@link #up}. */
  public synchronized ClusterClient client() {
    if (client == null) {
      client = ClusterClient.open(folder.path());
    }
    return client;
  }

  /**
   * Makes the cluster if need be, starts what is not running, and waits until all sites hear each
   * other. If that fails, it stops what it started.
   *
   * @param spec may differ from an existing cluster's only in what {@link Changes} allows
   */
  public void up(ClusterSpec spec, Reporter reporter) {
    up(spec, OwnSettings.change(spec().orElse(spec), spec), reporter);
  }

  /** The same, where {@code options} alone says what changes in an existing node's own settings. */
  public void up(ClusterSpec spec, UnaryOperator<OwnSettings> options, Reporter reporter) {
    OpenFiles.check(spec);
    createFolder();
    List<String> started = new ArrayList<>();
    List<PortBlock> claim = new ArrayList<>();
    try {
      folder.locked(() -> {
        requireOpen();
        LocalSetup setup = new LocalSetup(this, folder, repeatable);
        setup.prepare(spec, options, claim, reporter);
        setup.spawnAll(started, reporter);
      });
      closeClient();
      Readiness readiness = readiness(reporter);
      Tasks.await(Readiness.PATIENCE, () -> linkAnswers(readiness));
      List<String> inDoubt = voters(reporter).inDoubt();
      readiness.await(
          nodes().stream().filter(node -> !inDoubt.contains(node)).toList(),
          Goal.READY,
          Readiness.PATIENCE);
      try {
        voters(reporter).settle();
      } catch (Failure e) {
        // Only a running site can give a newcomer up.
        started.clear();
        throw new Failure(
            e.getMessage() + " The other nodes run on, so 'remove-voter' can give it up.", e);
      }
      Goal goal = link().awaitCutSites(Readiness.PATIENCE).isEmpty() ? Goal.CONNECTED : Goal.READY;
      // An admission or a departure may have been cut short.
      List<Node> members = client().amongMembers().file().nodes();
      readiness.await(members.stream().map(Node::name).toList(), goal, Readiness.PATIENCE);
      reopenClient();
    } catch (RuntimeException failure) {
      if (!started.isEmpty())
        processes.kill(allNodes().stream().filter(node -> started.contains(node.name())).toList());
      throw failure;
    } finally {
      claim.forEach(PortBlock::close);
    }
  }

  /** Stops every process, and keeps the data. */
  public void down() {
    settings();
    folder.locked(() -> processes.stop(allNodes()));
  }

  /**
   * Starts a stopped node at its old address, and waits until it has caught up. If other voters of
   * its site are silent it may need them for that, so then it only has to answer. Nor is an
   * overrule waited for.
   */
  public void start(String node, Reporter reporter) {
    launch(node);
    SiteClient site = client().site(file().siteOf(node));
    boolean whole =
        site.nodes().stream()
            .allMatch(voter -> voter.equals(node) || site.status(voter).isPresent());
    readiness(reporter)
        .await(List.of(node), whole ? Goal.SETTLED : Goal.LISTENING, Readiness.PATIENCE);
  }

  /** Starts further workers at a running site, and returns their names once they have joined. */
  public List<String> addWorkers(String site, int count, Reporter reporter) {
    if (client().site(site).findLeader().isEmpty()) {
      throw new Failure(site + " has no leader for workers to join. See 'status'.");
    }
    List<String> names = new ArrayList<>();
    try (PortBlock block = PortBlock.claimAny(count)) {
      folder.locked(() -> names.addAll(NewWorkers.here(folder, site, count, block)));
      folder.locked(() -> names.forEach(this::spawn));
      closeClient();
      readiness(reporter).await(names, Goal.READY, Readiness.PATIENCE);
    }
    return names;
  }

  /** Makes and starts a bank that is yet to be admitted. It takes batches already. */
  public void startNewcomer(String bank, Reporter reporter) {
    new LocalBanks(this, folder, reporter).start(bank);
  }

  /** Starts a bank, has all members admit it, and waits until it is one of them. */
  public void admit(String bank, Reporter reporter) {
    new LocalBanks(this, folder, reporter).admit(bank);
  }

  /** Has a bank leave, and stops its nodes. Their data stays in the folder. */
  public void leave(String bank, Reporter reporter) {
    new LocalBanks(this, folder, reporter).leave(bank);
  }

  /** Adds, removes and moves voters. */
  public VoterChanges voters(Reporter reporter) {
    return new VoterChanges(this, reporter);
  }

  void await(List<String> nodes, Goal goal, Reporter reporter) {
    readiness(reporter).await(nodes, goal, Readiness.PATIENCE);
  }

  void stopSite(String site) {
    processes.stop(file().site(site).all().toList());
  }

  boolean isAnyRunning() {
    return allNodes().stream().anyMatch(node -> processes.find(node).isPresent());
  }

  /** Has the client, which others may be using, go by cluster.json as it is now. */
  synchronized void reopenClient() {
    if (client != null) client.reread();
  }

  /** Starts a node unless it is running, and does not wait. */
  public void launch(String node) {
    NodeConfig.Member self = settings().topology().member(node);
    // A killed process leaves the process list a moment before the kernel closes its sockets.
    if (!Tasks.await(
        PORT_PATIENCE, () -> isRunning(node) || PortBlock.isFreeFrom(self.httpPort()))) {
      throw new Failure("another program holds a port of " + node + "; 'down' and 'up' move it.");
    }
    folder.locked(() -> spawn(node));
  }

  /** Waits until a running node has caught up. */
  void awaitReady(String node, Reporter reporter) {
    readiness(reporter).await(List.of(node), Goal.READY, Readiness.PATIENCE);
  }

  /** Waits until all nodes, which must be running, have caught up and hear every site. */
  public void awaitHealthy(Duration patience) {
    readiness(Reporter.SILENT).await(nodes(), Goal.CONNECTED, patience);
  }

  /** Ends nodes with SIGKILL, all at once. */
  public void kill(String... nodes) {
    processes.kill(Stream.of(nodes).map(this::node).toList());
  }

  /** Lets a node shut down. */
  public void stop(String node) {
    processes.stop(List.of(node(node)));
  }

  /** Freezes a node, whose sockets stay open. */
  public void pause(String node) {
    processes.signal(node(node), "STOP");
  }

  public void resume(String node) {
    processes.signal(node(node), "CONT");
  }

  /** Freezes a node's engine, if it has one, or lets that go on. The node itself runs. */
  public void setEnginePaused(String node, boolean paused) {
    process(node).stream()
        .flatMap(ProcessHandle::children)
        .forEach(engine -> Processes.signal(engine, paused ? "STOP" : "CONT"));
  }

  public boolean isRunning(String node) {
    return process(node).isPresent();
  }

  /** The process of a node, or of {@code "link"}, if it is running. */
  public Optional<ProcessHandle> process(String node) {
    return processes.find(node(node));
  }

  /** The names of all voters and workers. */
  public List<String> nodes() {
    return file().nodes().stream().map(Node::name).toList();
  }

  /** The folder that is a node's disk. cluster.json says where it was, should it have moved. */
  public Path data(String node) {
    return Path.of(NodeConfig.read(folder.config(node(node).name())).data());
  }

  /** The file with a node's output. */
  public Path log(String node) {
    return processes.log(node(node).name());
  }

  public Link link() {
    LocalSettings settings = settings();
    if (!isRunning(Link.NAME)) {
      throw new Failure("the link process is not running. Start it with 'crosscut up'.");
    }
    return new Link(folder.path(), settings);
  }

  /** Closes the client and, if the processes are {@link Lifetime#OWNED}, kills them. */
  @Override
  public void close() {
    closed = true;
    closeClient();
    if (lifetime == Lifetime.OWNED && Files.isDirectory(folder.path())) {
      folder.locked(() -> processes.kill(folder.isMade() ? allNodes() : List.of()));
    }
  }

  private void createFolder() {
    if (!folder.isMade()) {
      folder.requireUnused();
    }
    try {
      Files.createDirectories(folder.path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a process unless it is running, and says whether it did. The lock must be held. */
  boolean spawn(String name) {
    requireOpen();
    if (isRunning(name)) {
      return false;
    }
    ClusterSpec spec = settings().spec();
    Jvm jvm = new Jvm(kindOf(name), spec.small(), spec.nodes(), spec.computingNodes(), jvmOptions);
    long pid = processes.start(name, jvm);
    file().withPids(Map.of(name, pid)).write(folder.path());
    return true;
  }

  private Jvm.Kind kindOf(String name) {
    if (name.equals(Link.NAME)) {
      return Jvm.Kind.LINK;
    }
    return file().hubs().contains(file().siteOf(name)) ? Jvm.Kind.HUB : Jvm.Kind.BANK;
  }

  private boolean linkAnswers(Readiness readiness) {
    readiness.requireRunning(node(Link.NAME));
    return link().answers();
  }

  private void requireOpen() {
    if (closed) {
      throw new Failure("the cluster is being shut down.");
    }
  }

  private synchronized void closeClient() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private Readiness readiness(Reporter reporter) {
    return new Readiness(client(), processes, reporter);
  }

  LocalSettings settings() {
    return LocalSettings.read(folder.path());
  }

  ClusterFile file() {
    return ClusterFile.read(folder.path());
  }

  /** The link and then the nodes, with their latest process ids. */
  private List<Node> allNodes() {
    ClusterFile file = file();
    return Stream.concat(Stream.ofNullable(file.link()), file.nodes().stream()).toList();
  }

  private Node node(String name) {
    return allNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> ClusterFile.noSuchNode(name));
  }
}

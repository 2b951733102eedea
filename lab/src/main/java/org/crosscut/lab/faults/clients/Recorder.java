package org.crosscut.lab.faults.clients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.lab.faults.history.HistoryWriter;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.history.Workload;
import tools.jackson.databind.JsonNode;

/** Runs all clients against a cluster, through any outage, until it is told to finish. */
public final class Recorder implements AutoCloseable {
  private static final int SENDERS_A_BANK = 12;
  private static final Duration PATIENCE = Duration.ofMinutes(4);
  private static final Duration UNMARKING_PATIENCE = Duration.ofSeconds(10);

  /** Rounds begin once the graph has this many transfers an account. */
  private static final int FIRST_ROUND_DENSITY = 5;

  private final ClusterClient cluster;
  private final Wire wire;
  private final Workload workload;
  private final HistoryWriter history;
  private final Reporter reporter;
  private final SplittableRandom random;
  private final List<Feed> feeds;
  private final RoundDriver rounds;
  private final Map<String, Reader> readers = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> sending = new ArrayList<>();
  private final List<Future<?>> publishing = new ArrayList<>();
  private final List<Future<?>> background = new CopyOnWriteArrayList<>();
  private volatile boolean running = true;

  public Recorder(
      ClusterClient cluster, Wire wire, Plan plan, HistoryWriter history, Reporter reporter) {
    this.cluster = cluster;
    this.wire = wire;
    this.history = history;
    this.reporter = reporter;
    workload = new Workload(plan);
    random = new SplittableRandom(plan.seed());
    feeds = plan.banks().stream().map(_ -> new Feed(workload)).toList();
    rounds = new RoundDriver(cluster, plan, history, reporter);
  }

  /** Starts the clients, and returns once a first clustering is published. */
  public void start() {
    requireUnused();
    List<String> banks = workload.plan().banks();
    List<String> sites = List.copyOf(cluster.file().sites().keySet());
    for (String site : sites) {
      int bank = banks.indexOf(site);
      readAtEachVoter(site);
      for (int sender = 0; bank >= 0 && sender < SENDERS_A_BANK; sender++) {
        Caller caller = caller(site, cluster.site(site)::nodes);
        sending.add(threads.submit(() -> feeds.get(bank).send(caller)));
      }
    }
    background.add(threads.submit(this::pace));
    long needed = (long) FIRST_ROUND_DENSITY * workload.plan().accounts();
    while (acknowledged() < needed) {
      long before = acknowledged();
      if (!Tasks.await(PATIENCE, () -> acknowledged() > before)) {
        throw new Failure("the banks acknowledge nothing; see " + history.folder() + ".");
      }
    }
    Map<String, Caller> hubs = new HashMap<>();
    cluster.file().hubs().forEach(hub -> hubs.put(hub, caller(hub, cluster.site(hub)::nodes)));
    publishing.add(
        threads.submit(() ->
            rounds.drive(() -> Objects.requireNonNull(hubs.get(cluster.hubs().publisher())))));
    publishing.add(threads.submit(rounds::export));
    background.add(threads.submit(() -> followVoters(sites)));
    if (!Tasks.await(PATIENCE, () -> rounds.published() > 0)) {
      throw new Failure("no round is published even without faults; see " + history.folder() + ".");
    }
  }

  /**
   * Learns the fate of every batch that was sent, runs a last round over them all, and reads it at
   * every node. If the cluster stays broken it gives up, which the history then shows.
   */
  public void finish() {
    reporter.note("Finishing: the last batches, and a round over everything.");
    feeds.forEach(Feed::close);
    Tasks.await(PATIENCE, () -> sending.stream().allMatch(Future::isDone));
    rounds.close();
    Tasks.await(PATIENCE, () -> publishing.stream().allMatch(Future::isDone));
    Tasks.await(
        UNMARKING_PATIENCE,
        () ->
            readers.values().stream()
                .allMatch(each -> each.caller().newestUnmarked() == rounds.recent(0)));
    close();
    Stream.of(sending, publishing, background).flatMap(List::stream).forEach(Tasks::result);
  }

  @Override
  public void close() {
    synchronized (this) {
      running = false;
    }
    feeds.forEach(Feed::abandon);
    rounds.abandon();
    threads.close();
  }

  private void followVoters(List<String> sites) {
    while (running) {
      sites.forEach(this::readAtEachVoter);
      Tasks.sleep(Duration.ofMillis(500));
    }
  }

  /** An analyst and a monitor stay with a voter for as long as it is listed. */
  private synchronized void readAtEachVoter(String site) {
    for (String node : cluster.site(site).nodes()) {
      if (!running || readers.containsKey(node)) continue;
      BooleanSupplier listed = () -> running && cluster.site(site).nodes().contains(node);
      int bank = workload.plan().banks().indexOf(site);
      Reader reader = new Reader(caller(site, () -> List.of(node)), workload, bank, rounds);
      readers.put(node, reader);
      background.add(
          threads.submit(() -> {
            reader.readWhile(listed);
            readers.remove(node);
          }));
      Caller monitor = caller(site, () -> List.of(node));
      background.add(threads.submit(() -> Reader.watchWhile(monitor, listed)));
    }
  }

  /** Makes batches due at the plan's rate, however far behind a bank is. */
  private void pace() {
    Plan plan = workload.plan();
    long began = history.nowMillis();
    for (int batch = 0; running; batch++) {
      long due = began + 1000L * batch * plan.batchRows() / plan.transfersASecond();
      Tasks.sleep(Duration.ofMillis(due - history.nowMillis()));
      feeds.get(workload.owner(batch)).offer(batch);
      reporter.progress(
          "%,d transfers acknowledged, %d rounds published"
              .formatted(acknowledged(), rounds.published()));
    }
  }

  private long acknowledged() {
    return feeds.stream().mapToLong(Feed::acknowledgedBatches).sum() * workload.plan().batchRows();
  }

  private Caller caller(String site, Supplier<List<String>> nodes) {
    return new Caller(wire, history, site, nodes, random.split());
  }

  /** Snapshots are rebuilt from the history alone, and made-up transfers cannot be taken back. */
  private void requireUnused() {
    boolean used =
        !cluster.hub().send(Request.get("/v1/rounds")).orFail().json().path("rounds").isEmpty();
    for (String bank : cluster.banks()) {
      JsonNode peers =
          cluster.site(bank).send(Request.get("/v1/reconciliation")).orFail().json().path("peers");
      used |=
          peers
              .valueStream()
              .anyMatch(peer ->
                  peer.path("owned_rows").asLong() + peer.path("mirrored_rows").asLong() > 0);
    }
    if (used) {
      throw new Failure(
          "the fault test needs a new cluster, and this one has transfers or rounds.");
    }
  }
}

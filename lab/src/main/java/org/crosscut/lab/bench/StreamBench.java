package org.crosscut.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;

/**
 * Live ingest and account look-ups at nine banks with three voters each: with no round, during
 * rounds, and across the death of the busiest bank's leader.
 */
public final class StreamBench {
  private static final int ROWS_A_BATCH = 100;
  private static final int LOOK_UPS_A_SECOND = 200;
  private static final int CONNECTIONS_A_BANK = 16;
  private static final int TRANSFERS_AN_ACCOUNT = 15;

  private final Rig rig;
  private final Dataset dataset;
  private final RoundRequest round;
  private final int transfersASecond;
  private final Duration phase;
  private final SkewedTraffic traffic;
  private final SplittableRandom random;
  private final AtomicLong acknowledged = new AtomicLong();
  private final Clients payers;
  private final Clients analysts;
  private long batches;

  public StreamBench(
      Rig rig, int accounts, int k, long seed, int transfersASecond, Duration phase) {
    this.rig = rig;
    this.dataset = new Payments(accounts, (long) TRANSFERS_AN_ACCOUNT * accounts, k, seed).build();
    this.round = RoundRequest.of(k);
    this.transfersASecond = transfersASecond;
    this.phase = phase;
    this.traffic = new SkewedTraffic(dataset);
    this.random = new SplittableRandom(seed);
    this.payers = new Clients(dataset.banks());
    this.analysts = new Clients(dataset.banks());
  }

  /** On a temporary cluster on this machine. */
  public void run() throws IOException {
    rig.up(ClusterSpec.of(dataset.bankNames(), 3).withWan(ClusterSpec.DEFAULT_WAN_MBPS));
    measureHealthy();
    measure("across a leader's death", _ -> killBusiestLeader());
    checkSaved();
  }

  /** On a new cluster that runs elsewhere, whose nodes cannot be killed from here. */
  public void runAgainst(Path cluster) throws IOException {
    rig.attach(cluster);
    if (!rig.client().banks().equals(dataset.bankNames())) {
      throw new Failure(
          "the cluster's banks must be " + String.join(",", dataset.bankNames()) + ".");
    }
    measureHealthy();
    checkSaved();
  }

  private void measureHealthy() throws IOException {
    acknowledged.set(rig.ingest(rig.generate("input", dataset)).owned());
    rig.client().round(round, rig.reporter());
    measure("warming up", _ -> {});
    measure("no round", _ -> {});
    measure("during rounds", this::runRounds);
  }

  private void checkSaved() {
    Manifest last = rig.client().round(round, rig.reporter());
    long clustered = last.cuts().values().stream().mapToLong(Manifest.Cut::transfers).sum();
    if (clustered != acknowledged.get()) {
      throw new Failure(acknowledged + " transfers were acknowledged and " + clustered + " cut.");
    }
    rig.print("the last round holds each of the %,d acknowledged transfers once", clustered);
  }

  /**
   * Callers with a pool of connections to each bank. Without a limit, a stall opens a connection
   * for every call, and their handshakes prolong it. The wait for a connection counts as latency.
   */
  private final class Clients {
    private final List<Semaphore> connections;

    Clients(int banks) {
      connections =
          Stream.generate(() -> new Semaphore(CONNECTIONS_A_BANK, true)).limit(banks).toList();
    }

    Reply send(int bank, Request request) {
      connections.get(bank).acquireUninterruptibly();
      try {
        return site(bank).send(request);
      } finally {
        connections.get(bank).release();
      }
    }
  }

  private interface Meanwhile {
    void run(Future<?> load);
  }

  private void measure(String name, Meanwhile meanwhile) {
    rig.reporter().progress("Measuring: " + name);
    dataset.bankNames().forEach(bank -> rig.client().site(bank).findLeader());
    SplittableRandom forLookUps = random.split();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      double batchesASecond = (double) transfersASecond / ROWS_A_BATCH;
      Future<Histogram> ingest =
          threads.submit(() -> OpenLoop.run(batchesASecond, phase, _ -> batch()));
      Future<Histogram> lookUps =
          threads.submit(() -> OpenLoop.run(LOOK_UPS_A_SECOND, phase, _ -> lookUp(forLookUps)));
      meanwhile.run(ingest);
      rig.print("%s: acknowledgment %s", name, OpenLoop.summary(Tasks.result(ingest)));
      rig.print("%s: look-up %s", name, OpenLoop.summary(Tasks.result(lookUps)));
    }
  }

  private Runnable batch() {
    int bank = traffic.bank(random);
    Request request =
        Request.transfers("live-" + batches++, traffic.batch(bank, ROWS_A_BATCH, random));
    return () -> {
      payers.send(bank, request).orFail();
      acknowledged.addAndGet(ROWS_A_BATCH);
    };
  }

  /** A few generated accounts make no transfer, so 404 is an answer too. */
  private Runnable lookUp(SplittableRandom chance) {
    int bank = traffic.bank(chance);
    Request request =
        Request.get("/v1/clusterings/latest/accounts/" + traffic.account(bank, chance));
    return () -> {
      int status = analysts.send(bank, request).status();
      if (!List.of(200, 404).contains(status)) {
        throw new Failure("a look-up was answered with " + status);
      }
    };
  }

  private void runRounds(Future<?> load) {
    while (!load.isDone()) {
      Manifest manifest = rig.client().round(round, rig.reporter());
      rig.print("round %d under load: %.2f s", manifest.id(), manifest.seconds().total());
    }
  }

  private void killBusiestLeader() {
    Tasks.sleep(phase.dividedBy(3));
    rig.cluster().kill(site(0).findLeader().orElseThrow());
  }

  private SiteClient site(int bank) {
    return rig.client().site(dataset.bankNames().get(bank));
  }
}

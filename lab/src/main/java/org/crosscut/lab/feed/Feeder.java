package org.crosscut.lab.feed;

import java.time.Duration;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.lab.bench.OpenLoop;
import org.crosscut.lab.generate.Batches;
import org.crosscut.lab.generate.Batches.Batch;
import org.crosscut.lab.generate.Dataset;

/**
 * Sends some banks one night's transfers as they are made. Keys follow from the night and a batch's
 * place in it, so a feed that is run again resumes.
 */
public final class Feeder {
  private static final int BATCHES_IN_FLIGHT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Rows that the largest bank owns in a batch. With mirrors and UUIDs that is under 4 MB. */
  private static final int OWNED_A_BATCH = 17_000;

  /** A live batch has a bank's rows among this many of the whole consortium's. */
  private static final int LIVE_TRANSFERS_A_BATCH = 1_000;

  private static final Duration REPORTED_SPAN = Duration.ofSeconds(10);

  private final ClusterClient cluster;
  private final MadeUpGraph graph;
  private final Dataset dataset;
  private final String name;
  private final int[] banks;
  private final List<Receipts> receipts;
  private final LongAdder owned = new LongAdder();

  public Feeder(
      ClusterClient cluster, MadeUpGraph graph, List<String> banks, int night, long transfers) {
    banks.forEach(cluster::site);
    this.cluster = cluster;
    this.graph = graph;
    this.dataset = graph.dataset(cluster, night, transfers);
    this.name = "feed/%d/%d/".formatted(night, transfers);
    this.banks = banks.stream().mapToInt(cluster.banks()::indexOf).toArray();
    this.receipts = cluster.banks().stream().map(bank -> new Receipts(cluster, bank)).toList();
    graph.record(cluster);
    banks.forEach(bank -> cluster.site(bank).findLeader());
  }

  /** Sends all as fast as the banks take it, and returns how many transfers they own of it. */
  public long load(Reporter reporter) {
    int transfersABatch = (int) (OWNED_A_BATCH / largestShare());
    int chunksAGroup = Math.max(1, transfersABatch / Dataset.DRAWS_PER_CHUNK);
    int groups = Math.ceilDiv(dataset.chunks(), chunksAGroup);
    Tasks.map(
        Collections.nCopies(BATCHES_IN_FLIGHT * banks.length, new AtomicInteger()),
        next -> {
          for (int group = next.getAndIncrement(); group < groups; group = next.getAndIncrement()) {
            make(group * chunksAGroup, chunksAGroup, transfersABatch).forEach(Runnable::run);
            reporter.progress(
                "Fed %,d transfers, %d%%".formatted(owned.sum(), 100L * group / groups));
          }
          return next;
        });
    return owned.sum();
  }

  private double largestShare() {
    int[] accounts = new int[dataset.banks()];
    for (byte bank : dataset.bankOf()) {
      accounts[bank]++;
    }
    return (double) Arrays.stream(accounts).max().orElseThrow() / dataset.accounts();
  }

  /**
   * Sends at a steady rate, whether or not the banks keep up, and reports how long they take to
   * acknowledge. {@code rate} counts the transfers of all banks, also those that others feed.
   */
  public long live(int rate, Duration length, Consumer<String> figures) {
    double callsASecond = (double) rate / LIVE_TRANSFERS_A_BATCH * banks.length;
    Queue<Runnable> ready = new ArrayDeque<>();
    AtomicInteger chunk = new AtomicInteger();
    for (Duration left = length; left.isPositive(); left = left.minus(REPORTED_SPAN)) {
      Duration span = Collections.min(List.of(left, REPORTED_SPAN));
      // Made beforehand, so that making them is not timed.
      while (ready.size() < callsASecond * span.toSeconds() && chunk.get() < dataset.chunks()) {
        ready.addAll(make(chunk.getAndIncrement(), 1, LIVE_TRANSFERS_A_BATCH));
      }
      LocalTime began = LocalTime.now().truncatedTo(ChronoUnit.SECONDS);
      Histogram micros =
          OpenLoop.run(callsASecond, span, _ -> ready.isEmpty() ? () -> {} : ready.remove());
      figures.accept("from %tT: %s".formatted(began, OpenLoop.summary(micros)));
    }
    return owned.sum();
  }

  /** The calls that send some chunks, cut after every {@code transfersABatch} of all banks. */
  private List<Runnable> make(int firstChunk, int chunks, int transfersABatch) {
    Batches batches = new Batches(dataset, graph.ids(), banks);
    List<Runnable> calls = new ArrayList<>();
    Runnable cut =
        () -> {
          String key =
              name + transfersABatch + "/" + firstChunk + "/" + calls.size() / banks.length;
          batches.take().forEach(batch -> calls.add(() -> send(key, batch)));
        };
    int[] made = {0};
    for (int chunk = firstChunk; chunk < Math.min(dataset.chunks(), firstChunk + chunks); chunk++) {
      dataset.transfers(
          chunk,
          (payer, payee, amount) -> {
            batches.transfer(payer, payee, amount);
            if (++made[0] % transfersABatch == 0) {
              cut.run();
            }
          });
    }
    if (made[0] % transfersABatch != 0) {
      cut.run();
    }
    return calls;
  }

  private void send(String key, Batch batch) {
    Request request = Request.transfers(key, batch.csv()).withTimeout(TIMEOUT);
    Reply reply = cluster.site(cluster.banks().get(batch.bank())).send(request, PATIENCE).orFail();
    receipts.get(batch.bank()).add(key, reply.json().path("position").asLong(), batch);
    owned.add(batch.owned());
  }
}

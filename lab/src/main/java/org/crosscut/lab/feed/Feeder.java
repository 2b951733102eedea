package org.crosscut.lab.feed;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
import org.crosscut.lab.generate.Flow;
import org.crosscut.lab.generate.Month;
import org.jspecify.annotations.Nullable;

/**
 * Sends some banks one night's transfers as they are made. Each bank's rows are a stream, whose
 * offsets follow from the night, so a feed that is run again resumes.
 */
public final class Feeder {
  private static final int BATCHES_IN_FLIGHT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Rows that the largest bank owns in a batch. With mirrors and UUIDs that is under 4 MB. */
  private static final int OWNED_A_BATCH = 17_000;

  /** The same, with room for a date and a transaction id. */
  private static final int OWNED_A_WIDE_BATCH = 12_000;

  /** The same, so that one batch holds a whole chunk of a month. */
  private static final int OWNED_A_MONTHS_BATCH = 13_000;

  /** The heap that a sender holds for each bank: a batch, and the buffer that it grew in. */
  private static final long BYTES_A_BANK = 12 << 20;

  /** A live batch has a bank's rows among this many of the whole consortium's. */
  private static final int LIVE_TRANSFERS_A_BATCH = 1_000;

  private static final Duration REPORTED_SPAN = Duration.ofSeconds(10);

  private final ClusterClient cluster;
  private final MadeUpGraph graph;
  private final Dataset dataset;
  private final String name;
  private final int night;
  private final Columns columns;
  private final int[] banks;
  private final double largestShare;
  private final List<Receipts> receipts;
  private final LongAdder owned = new LongAdder();

  /**
   * What rows have beyond the five columns.
   *
   * @param day the last booking date, if rows have one
   * @param days over how many days, up to that one, the rows are spread evenly
   */
  public record Columns(@Nullable LocalDate day, int days, boolean transactionIds) {
    public static final Columns FIVE = new Columns(null, 1, false);
  }

  /** One day's transfers, as a stream of this name. */
  private record Day(Dataset transfers, String name, @Nullable LocalDate date) {}

  /** One bank's batch, and a name that no other has. */
  private record Made(String key, Batch batch) {}

  public Feeder(
      ClusterClient cluster,
      MadeUpGraph graph,
      List<String> banks,
      int night,
      long transfers,
      Columns columns) {
    this.night = night;
    this.columns = columns;
    banks.forEach(cluster::site);
    this.cluster = cluster;
    this.graph = graph;
    this.dataset = graph.dataset(cluster, night, transfers);
    this.largestShare = largestShare(dataset);
    this.name = "feed/%d/%d/".formatted(night, transfers);
    this.banks = banks.stream().mapToInt(cluster.banks()::indexOf).toArray();
    this.receipts = cluster.banks().stream().map(bank -> new Receipts(cluster, bank)).toList();
    graph.record(cluster);
    banks.forEach(bank -> cluster.site(bank).findLeader());
  }

  /** Sends all as fast as the banks take it, and returns how many transfers they own of it. */
  public long load(Reporter reporter) {
    for (int day = 0; day < columns.days; day++) load(day, reporter);
    return owned.sum();
  }

  private Day day(int index) {
    LocalDate date = columns.day == null ? null : columns.day.minusDays(columns.days - 1L - index);
    if (graph.month() && date != null) {
      // The date alone decides, so days can be added, or split over several feeds.
      return new Day(dataset.part((int) date.toEpochDay(), Month.DAYS), name + date + "/", date);
    }
    return new Day(
        dataset.part(index, columns.days),
        columns.days == 1 ? name : "%s%d-of-%d/".formatted(name, index + 1, columns.days),
        date);
  }

  /** As many as keep the banks busy, if they fit in half of the heap that the accounts leave. */
  static int senders(long heap, int accounts, int banks) {
    return Math.clamp((heap - accounts) / 2 / (banks * BYTES_A_BANK), 1, BATCHES_IN_FLIGHT * banks);
  }

  private void load(int index, Reporter reporter) {
    Day day = day(index);
    int wide = graph.month() ? OWNED_A_MONTHS_BATCH : OWNED_A_WIDE_BATCH;
    int ownedABatch = columns.equals(Columns.FIVE) ? OWNED_A_BATCH : wide;
    int transfersABatch = (int) (ownedABatch / largestShare);
    int chunksAGroup = Math.max(1, transfersABatch / Dataset.DRAWS_PER_CHUNK);
    int groups = Math.ceilDiv(day.transfers.chunks(), chunksAGroup);
    int senders = senders(Runtime.getRuntime().maxMemory(), dataset.accounts(), banks.length);
    // Groups are made side by side, and each then takes its offsets from the one before.
    List<CompletableFuture<long[]>> offsets =
        Stream.generate(CompletableFuture<long[]>::new).limit(groups + 1L).toList();
    offsets.getFirst().complete(new long[dataset.banks()]);
    Tasks.map(
        Collections.nCopies(senders, new AtomicInteger()),
        next -> {
          Batches batches = newBatches();
          for (int group = next.getAndIncrement(); group < groups; group = next.getAndIncrement()) {
            List<Made> made =
                make(day, batches, group * chunksAGroup, chunksAGroup, transfersABatch);
            // If the sender before has failed, this wait is interrupted.
            long[] sent = Tasks.result(offsets.get(group));
            List<Runnable> calls = place(day, made, transfersABatch, sent);
            offsets.get(group + 1).complete(sent);
            calls.forEach(Runnable::run);
            long percent = 100 * ((long) index * groups + group) / groups / columns.days;
            reporter.progress("Fed %,d transfers, %d%%".formatted(owned.sum(), percent));
          }
          return next;
        });
  }

  private static double largestShare(Dataset dataset) {
    int[] accounts = new int[dataset.banks()];
    for (byte bank : dataset.bankOf()) {
      accounts[Byte.toUnsignedInt(bank)]++;
    }
    return (double) Arrays.stream(accounts).max().orElseThrow() / dataset.accounts();
  }

  /**
   * Sends at a steady rate, whether or not the banks keep up, and reports how long they take to
   * acknowledge. {@code rate} counts the transfers of all banks, also those that others feed.
   */
  public long live(int rate, Duration length, Consumer<String> figures) {
    return live(
        rate,
        length,
        (began, micros) -> {
          figures.accept("from %tT: %s".formatted(began, OpenLoop.summary(micros)));
          return true;
        });
  }

  /** The same, until {@code goesOn}, which hears each span's microseconds, says no. */
  public long live(int rate, Duration length, BiPredicate<LocalTime, Histogram> goesOn) {
    double callsASecond = (double) rate / LIVE_TRANSFERS_A_BATCH * banks.length;
    Queue<Runnable> ready = new ArrayDeque<>();
    AtomicInteger chunk = new AtomicInteger();
    long[] sent = new long[dataset.banks()];
    Day day = new Day(dataset, name, columns.day);
    for (Duration left = length; left.isPositive(); left = left.minus(REPORTED_SPAN)) {
      Duration span = Collections.min(List.of(left, REPORTED_SPAN));
      // Made beforehand, so that making them is not timed.
      while (ready.size() < callsASecond * span.toSeconds() && chunk.get() < dataset.chunks()) {
        List<Made> made =
            make(day, newBatches(), chunk.getAndIncrement(), 1, LIVE_TRANSFERS_A_BATCH);
        ready.addAll(place(day, made, LIVE_TRANSFERS_A_BATCH, sent));
      }
      LocalTime began = LocalTime.now().truncatedTo(ChronoUnit.SECONDS);
      Histogram micros =
          OpenLoop.run(callsASecond, span, _ -> ready.isEmpty() ? () -> {} : ready.remove());
      if (!goesOn.test(began, micros)) break;
    }
    return owned.sum();
  }

  private Batches newBatches() {
    return new Batches(dataset, graph.ids(), banks, further(columns.day, ""));
  }

  private Batches.Further further(@Nullable LocalDate date, String idPrefix) {
    return new Batches.Further(date, columns.transactionIds ? idPrefix : null);
  }

  /** The batches of some chunks, cut after every {@code transfersABatch} of all banks. */
  private List<Made> make(
      Day day, Batches batches, int firstChunk, int chunks, int transfersABatch) {
    String idPrefix =
        "N%d-%x-%d-%d-".formatted(night, day.name.hashCode(), transfersABatch, firstChunk);
    batches.restart(further(day.date, idPrefix));
    List<Made> all = new ArrayList<>();
    Runnable cut =
        () -> {
          String key =
              day.name + transfersABatch + "/" + firstChunk + "/" + all.size() / banks.length;
          batches.take().forEach(batch -> all.add(new Made(key, batch)));
        };
    int[] made = {0};
    Flow.Sink cutting =
        new Flow.Sink() {
          @Override
          public void transfer(int payer, int payee, double amount) {
            batches.transfer(payer, payee, amount);
            count();
          }

          @Override
          public boolean needs(int bank) {
            return batches.needs(bank);
          }

          @Override
          public void pass() {
            batches.pass();
            count();
          }

          private void count() {
            if (++made[0] == transfersABatch) {
              made[0] = 0;
              cut.run();
            }
          }
        };
    for (int chunk = firstChunk;
        chunk < Math.min(day.transfers.chunks(), firstChunk + chunks);
        chunk++) {
      day.transfers.transfers(chunk, cutting);
    }
    if (made[0] > 0) {
      cut.run();
    }
    return all;
  }

  /** Gives each batch the offsets after the rows that its bank has been {@code sent}. */
  private List<Runnable> place(Day day, List<Made> made, int transfersABatch, long[] sent) {
    List<Runnable> calls = new ArrayList<>();
    for (Made each : made) {
      long first = sent[each.batch.bank()] + 1;
      sent[each.batch.bank()] += each.batch.rows();
      String offsets = day.name + transfersABatch + " " + first + " " + sent[each.batch.bank()];
      calls.add(() -> send(each.key, offsets, each.batch));
    }
    return calls;
  }

  private void send(String key, String offsets, Batch batch) {
    Request request =
        Request.transfers(key, batch.csv()).withHeader("Load", offsets).withTimeout(TIMEOUT);
    Reply reply = cluster.site(cluster.banks().get(batch.bank())).send(request, PATIENCE).orFail();
    receipts.get(batch.bank()).add(key, reply.json().path("position").asLong(), batch);
    owned.add(batch.owned());
  }
}

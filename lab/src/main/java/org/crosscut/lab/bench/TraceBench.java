package org.crosscut.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.scams.Scams;
import org.crosscut.lab.scams.Scams.Row;
import org.crosscut.lab.scams.Scams.Scam;
import org.crosscut.lab.scams.Score;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Scores traces as a case system would see them. The banks get two weeks of {@link Scams}, each
 * scam is reported, and the last week then follows, a day at a time, while the accounts are armed.
 */
public final class TraceBench {
  private static final int BANKS = 9;
  private static final double PAYMENTS_A_DAY = 3;
  private static final int ROWS_A_BATCH = 10_000;
  private static final int REPORTED_ON_DAY = 14;
  private static final int REPORTS_A_SECOND = 2;
  private static final Duration POLL = Duration.ofMillis(200);

  /** Longer than a bank may take for one hop. */
  private static final Duration QUIET = Duration.ofSeconds(15);

  private record Alert(String trace, int account, int hop, long nanos) {}

  private final Rig rig;
  private final Scams scams;
  private final long seed;
  private final Instant firstDay =
      Instant.now().truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(Scams.DAYS));
  private final ConcurrentLinkedQueue<Alert> alerts = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> reportedAtNanos = new ConcurrentHashMap<>();
  private volatile long lastNewsNanos;
  private volatile boolean isOver;

  /**
   * @param each how many reports of each shape
   */
  public TraceBench(Rig rig, int accounts, int each, long seed) {
    this.rig = rig;
    this.seed = seed;
    scams = Scams.generate(accounts, PAYMENTS_A_DAY, each, seed);
  }

  /**
   * @param running a new cluster of any banks, or null for a temporary one with slow links
   */
  public void run(@Nullable Path running, int nodesPerSite) {
    if (running == null) {
      List<String> banks = IntStream.range(0, BANKS).mapToObj(bank -> "bank" + bank).toList();
      rig.up(ClusterSpec.of(banks, nodesPerSite).withWan(ClusterSpec.DEFAULT_WAN_MBPS));
    } else {
      rig.attach(running);
    }
    send(0, REPORTED_ON_DAY);
    Map<String, Scam> traces = new HashMap<>();
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> polls = new ArrayList<>();
      try {
        rig.client().banks().forEach(bank -> polls.add(threads.submit(() -> poll(bank))));
        rig.reporter().progress("Reporting the scams");
        for (Scam scam : scams.reports()) {
          traces.put(report(scam, traces.size()), scam);
          Tasks.sleep(Duration.ofSeconds(1).dividedBy(REPORTS_A_SECOND));
        }
        awaitQuiet();
        printTimes("any alert", _ -> true);
        printTimes("an alert at hop 5 or beyond", alert -> alert.hop >= 5);
        for (int day = REPORTED_ON_DAY; day < Scams.DAYS; day++) send(day, day + 1);
        awaitQuiet();
      } finally {
        isOver = true;
      }
      polls.forEach(Tasks::result);
    }
    printScore(traces);
  }

  private String bankOf(int account) {
    List<String> banks = rig.client().banks();
    return banks.get(Math.floorMod(Hashing.mix(seed, account), banks.size()));
  }

  private void send(int fromDay, int toDay) {
    rig.reporter().progress("Sending the days " + fromDay + " to " + (toDay - 1));
    List<Row> rows =
        scams.rows().stream()
            .filter(row -> row.second() >= fromDay * Scams.DAY && row.second() < toDay * Scams.DAY)
            .toList();
    Tasks.map(
        rig.client().banks(),
        bank -> {
          SiteClient site = rig.client().site(bank);
          rows.stream()
              .filter(row -> bankOf(row.payer()).equals(bank) || bankOf(row.payee()).equals(bank))
              .gather(Gatherers.windowFixed(ROWS_A_BATCH))
              .forEach(batch ->
                  site.send(Request.transfers(idOf(batch.getFirst()), csv(batch))).orFail());
          return bank;
        });
  }

  private String idOf(Row row) {
    return "T" + seed + "-" + row.id();
  }

  private byte[] csv(List<Row> rows) {
    StringBuilder text =
        new StringBuilder("from_bank,from_account,to_bank,to_account,amount,booked_at,txn_id\n");
    for (Row row : rows) {
      text.append(bankOf(row.payer())).append(",A").append(row.payer()).append(',');
      text.append(bankOf(row.payee())).append(",A").append(row.payee()).append(',');
      text.append(BigDecimal.valueOf(row.cents(), 2)).append(',');
      text.append(firstDay.plusSeconds(row.second())).append(',').append(idOf(row)).append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }

  private String report(Scam scam, int number) {
    Map<String, String> body =
        Map.of("reason", "a benchmark", "transaction_id", idOf(scam.reported()));
    Request request =
        Request.postJson("/v1/traces", body).withHeader("Idempotency-Key", seed + "-" + number);
    long began = System.nanoTime();
    SiteClient site = rig.client().site(bankOf(scam.reported().payer()));
    String trace = site.send(request).orFail().json().path("id").asString();
    reportedAtNanos.put(trace, began);
    return trace;
  }

  private void poll(String bank) {
    for (long after = 0; !isOver; Tasks.sleep(POLL)) {
      Request request = Request.get("/v1/alerts?limit=1000&after=" + after);
      for (JsonNode alert : rig.client().site(bank).send(request).orFail().json().path("alerts")) {
        after = alert.path("number").asLong();
        lastNewsNanos = System.nanoTime();
        int account = Integer.parseInt(alert.path("account").asString().substring(1));
        alerts.add(
            new Alert(
                alert.path("trace").asString(), account, alert.path("hop").asInt(), lastNewsNanos));
      }
    }
  }

  private void awaitQuiet() {
    lastNewsNanos = System.nanoTime();
    while (System.nanoTime() - lastNewsNanos < QUIET.toNanos()) Tasks.sleep(POLL);
  }

  private void printTimes(String what, Predicate<Alert> wanted) {
    double[] seconds =
        alerts.stream()
            .filter(wanted)
            .mapToDouble(
                one -> (one.nanos - reportedAtNanos.getOrDefault(one.trace, one.nanos)) / 1e9)
            .sorted()
            .toArray();
    if (seconds.length == 0) return;
    rig.print(
        "from a report to %s: median %.1f s, 99th percentile %.1f s, at most %.1f s, of %,d",
        what,
        seconds[seconds.length / 2],
        seconds[(int) (0.99 * seconds.length)],
        seconds[seconds.length - 1],
        seconds.length);
  }

  private void printScore(Map<String, Scam> traces) {
    Map<String, Set<Integer>> alerted = new HashMap<>();
    alerts.forEach(
        one -> alerted.computeIfAbsent(one.trace, _ -> new HashSet<>()).add(one.account));
    Score score = new Score();
    traces.forEach((id, scam) -> score.add(scam, alerted.getOrDefault(id, Set.of())));
    score.lines().forEach(line -> rig.print("%s", line));
  }
}

package org.crosscut.lab.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.faults.host.HostFaults;
import org.crosscut.lab.generate.AccountIds;
import org.crosscut.lab.generate.Batches;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Market;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;

/**
 * Night after night on one running cluster of two banks, with a window, while accounts close and
 * others open. Rows have UUIDs, booking dates and transaction ids. The nodes' clocks are moved on
 * by a day after each round, which must have exactly the window's transfers and accounts.
 *
 * @param churn the share of accounts that close each night
 */
public record NightsBench(
    int accounts, int k, long seed, int voters, int nights, int windowDays, double churn) {
  private static final List<String> BANKS = List.of("bank0", "bank1");
  private static final String WATCHED = "bank0-1";
  private static final int TRANSFERS_AN_ACCOUNT = 15;

  /** Of a day, in which the banks do what they do between rounds. */
  private static final Duration REAL_PART = Duration.ofMillis(1200);

  private static final String HEADINGS =
      "night  transfers  vertices  load s  round s  CPU s  all GiB | one voter: ids  MiB  disk MB  files  open";
  private static final String LINE =
      "%5d %,10d %,9d %7.1f %8.1f %6.1f %8.2f | %,14d %4d %8.1f %6d %5d";

  /** What one voter holds after a round. */
  public record Holding(long ids, long residentBytes, long diskBytes, int files, long openFiles) {}

  private record Day(long[] transfers, BitSet vertices) {}

  /** One holding for each night. */
  public List<Holding> run(Rig rig) throws IOException {
    HostFaults hosts = new HostFaults(rig.scratch("hosts"));
    try (TemporaryCluster temporary = new TemporaryCluster(hosts.jvmOption())) {
      LocalCluster cluster = temporary.cluster();
      cluster.up(spec(), rig.reporter());
      LocalDate first = LocalDate.now(ZoneOffset.UTC).plusDays(1);
      Deque<Day> window = new ArrayDeque<>();
      List<Holding> holdings = new ArrayList<>();
      rig.print(HEADINGS);
      for (int night = 0; night < nights; night++) {
        LocalDate today = first.plusDays(night);
        Duration ahead =
            Duration.between(Instant.now(), today.atTime(1, 0).toInstant(ZoneOffset.UTC));
        cluster.nodes().forEach(node -> hosts.setSkipped(node, ahead));
        double cpuBefore = rig.cpuSeconds();
        try (MemoryWatch memory = new MemoryWatch(rig.processes())) {
          long began = System.nanoTime();
          window.add(load(cluster, night, today));
          double loadSeconds = Rig.secondsSince(began);
          if (window.size() > windowDays + 1) window.remove();
          Manifest round = cluster.client().round(RoundRequest.of(k), rig.reporter());
          long transfers = check(round, window);
          Tasks.sleep(REAL_PART);
          Holding held = holding(cluster);
          holdings.add(held);
          rig.print(
              LINE,
              night + 1,
              transfers,
              round.vertices(),
              loadSeconds,
              round.seconds().total(),
              rig.cpuSeconds() - cpuBefore,
              memory.peakGibibytes(),
              held.ids,
              held.residentBytes >> 20,
              held.diskBytes / 1e6,
              held.files,
              held.openFiles);
        }
      }
      return holdings;
    }
  }

  private ClusterSpec spec() {
    var policy = new NodeConfig.Policy(windowDays, Weighting.AMOUNT, "P" + windowDays + "D", null);
    var bank = new ClusterSpec.Size(voters, 0);
    return new ClusterSpec(
        BANKS, bank, new ClusterSpec.Size(1, 0), 0, false, false, policy, false, Set.of());
  }

  private Day load(LocalCluster cluster, int night, LocalDate today) {
    Dataset dataset =
        new Payments(accounts, (long) TRANSFERS_AN_ACCOUNT * accounts / windowDays, k, seed)
            .banks(BANKS.size())
            .market(new Market(0, 0, 0, 0, churn))
            .night(night)
            .build();
    Day day = new Day(new long[BANKS.size()], new BitSet());
    int[] banks = IntStream.range(0, BANKS.size()).toArray();
    List<Batches.Batch> batches = new ArrayList<>();
    Batches making =
        new Batches(dataset, AccountIds.UUID, banks, new Batches.Further(today, "N" + night + "-"));
    long[] made = {0};
    for (int chunk = 0; chunk < dataset.chunks(); chunk++) {
      dataset.transfers(
          chunk,
          (payer, payee, amount) -> {
            making.transfer(payer, payee, amount);
            if (++made[0] % 10_000 == 0) batches.addAll(making.take());
            day.transfers[dataset.bank(payer)]++;
            if (payer != payee) {
              day.vertices.set(Math.toIntExact(dataset.serial(payer)));
              day.vertices.set(Math.toIntExact(dataset.serial(payee)));
            }
          });
    }
    batches.addAll(making.take());
    Tasks.map(
        BANKS,
        bank -> {
          for (int at = BANKS.indexOf(bank); at < batches.size(); at += BANKS.size()) {
            cluster
                .client()
                .site(bank)
                .send(Request.transfers(night + "/" + at, batches.get(at).csv()))
                .orFail();
          }
          return bank;
        });
    return day;
  }

  /** Returns how many transfers the round has. */
  private static long check(Manifest round, Deque<Day> window) {
    List<Long> cut = round.cuts().values().stream().map(Manifest.Cut::transfers).toList();
    List<Long> sent =
        IntStream.range(0, BANKS.size())
            .mapToObj(bank -> window.stream().mapToLong(day -> day.transfers[bank]).sum())
            .toList();
    BitSet vertices = new BitSet();
    window.forEach(day -> vertices.or(day.vertices));
    if (!cut.equals(sent) || round.vertices() != vertices.cardinality()) {
      throw new Failure(
          "round %d has %s transfers among %d accounts, and the window %s among %d."
              .formatted(round.id(), cut, round.vertices(), sent, vertices.cardinality()));
    }
    return cut.stream().mapToLong(Long::longValue).sum();
  }

  private static Holding holding(LocalCluster cluster) throws IOException {
    SiteClient site = cluster.client().site(BANKS.getFirst());
    String metrics = site.ask(WATCHED, Request.get("/metrics")).orFail().text();
    Map<Object, Long> sizes = new HashMap<>();
    addSizes(cluster.data(WATCHED).toFile(), sizes);
    return new Holding(
        metric(metrics, "crosscut_ledger_accounts"),
        metric(metrics, "process_resident_memory_bytes"),
        sizes.values().stream().mapToLong(Long::longValue).sum(),
        sizes.size(),
        metric(metrics, "process_open_fds"));
  }

  private static long metric(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Checkpoints are hard links, so each file counts once however many names it has. */
  private static void addSizes(File file, Map<Object, Long> sizes) {
    File[] children = file.listFiles();
    if (children != null) {
      for (File child : children) addSizes(child, sizes);
      return;
    }
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(file.toPath(), BasicFileAttributes.class);
      sizes.put(attributes.fileKey(), attributes.size());
    } catch (IOException deleted) {
      // A merge has just replaced it.
    }
  }
}

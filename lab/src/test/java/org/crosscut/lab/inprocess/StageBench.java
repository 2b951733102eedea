package org.crosscut.lab.inprocess;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.Disk;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.ledger.LocalLedger;
import org.crosscut.ledger.Snapshot;
import org.crosscut.node.inprocess.InProcessRound;
import org.crosscut.node.inprocess.Switchboard;
import org.crosscut.protocol.RoundSpec;

/**
 * What each stage of a first and a later round costs the first bank. It runs whole rounds in this
 * process, and then that bank again alone, on the messages that it got. CPU time is the least of
 * several runs, and includes the voter's part. The heap is the most that was live above the idle
 * process's, from one more run in which it is collected all the time.
 *
 * <p>Arguments: accounts, transfers, k, banks and runs.
 */
public final class StageBench implements Progress {
  private final Map<String, Cost> costs = new LinkedHashMap<>();
  private Cost current = new Cost();
  private long cpuNanos;
  private long wallNanos;

  private static final class Cost {
    long cpuNanos = Long.MAX_VALUE;
    long wallNanos = Long.MAX_VALUE;
    long liveBytes;

    // Of this run, which may enter a stage several times.
    long cpuSoFar;
    long wallSoFar;
  }

  public static void main(String[] args) throws IOException {
    int k = Integer.parseInt(args[2]);
    Dataset data =
        new Payments(Integer.parseInt(args[0]), Long.parseLong(args[1]), k, 1)
            .banks(Integer.parseInt(args[3]))
            .build();
    Path folder = Files.createTempDirectory("stages");
    List<LocalLedger> ledgers = Parallel.map(data.banks(), bank -> load(data, bank, folder));
    try {
      List<Snapshot> cuts = ledgers.stream().map(LocalLedger::cut).toList();
      run(data.bankNames(), cuts, k, Integer.parseInt(args[4]));
    } finally {
      ledgers.forEach(LocalLedger::close);
      Disk.deleteTree(folder);
    }
  }

  private static LocalLedger load(Dataset data, int bank, Path folder) {
    LocalLedger ledger = new LocalLedger(folder.resolve("bank" + bank), data.bankNames(), bank);
    for (int chunk = 0; chunk < data.chunks(); chunk++) {
      ledger.addCsv(DatasetFiles.batch(data, chunk, bank, true));
    }
    return ledger;
  }

  /** Prints both rounds' tables. */
  public static void run(List<String> banks, List<Snapshot> cuts, int k, int runs) {
    InProcessRound.Result last = null;
    for (int number = 1; number <= 2; number++) {
      RoundSpec spec =
          new RoundSpec(number, k, 0.5, 1, Method.MULTILEVEL, banks, false, Weighting.AMOUNT);
      StageBench bench = new StageBench();
      var round = new InProcessRound(spec, cuts, site -> site == 0 ? bench : Progress.NONE);
      Switchboard links = new Switchboard();
      last = (last == null ? round : round.after(last)).attempt(links, _ -> 1);
      round.restart(spec.hub(), 0);
      for (int run = 0; run < runs; run++) {
        bench.time(() -> round.replay(0, links));
      }
      long idleBytes = liveBytes();
      bench.weigh(() -> round.replay(0, links));
      bench.print(number, cuts.getFirst(), idleBytes);
      System.out.println("bytes between all sites: " + links.bytes());
    }
  }

  private void time(Runnable bank) {
    stage("start");
    costs.values().forEach(cost -> cost.cpuSoFar = cost.wallSoFar = 0);
    bank.run();
    stage("start");
    for (Cost cost : costs.values()) {
      cost.cpuNanos = Math.min(cost.cpuNanos, cost.cpuSoFar);
      cost.wallNanos = Math.min(cost.wallNanos, cost.wallSoFar);
    }
  }

  private void weigh(Runnable bank) {
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(this::noteHeap, 0, totalWall() / 200, TimeUnit.NANOSECONDS);
      bank.run();
    }
  }

  private long totalWall() {
    return costs.values().stream().mapToLong(cost -> cost.wallNanos).sum();
  }

  private synchronized void noteHeap() {
    current.liveBytes = Math.max(current.liveBytes, liveBytes());
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getCollectionUsage() != null)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  @Override
  public synchronized void stage(String name) {
    long cpu = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    long wall = System.nanoTime();
    current.cpuSoFar += cpu - cpuNanos;
    current.wallSoFar += wall - wallNanos;
    current = costs.computeIfAbsent(name, _ -> new Cost());
    cpuNanos = cpu;
    wallNanos = wall;
  }

  private void print(int round, Snapshot cut, long idleBytes) {
    double pairs = (double) cut.pairs();
    System.out.printf(
        Locale.ROOT,
        "round %d: %,d ids, about %,.0f pairs%n%-20s %9s %9s %9s%n",
        round,
        cut.accounts().size(),
        pairs,
        "ns a pair:",
        "CPU",
        "wall",
        "live MB");
    costs.forEach((stage, cost) ->
        System.out.printf(
            Locale.ROOT,
            "%-20s %9.1f %9.1f %9d%n",
            stage,
            cost.cpuNanos / pairs,
            cost.wallNanos / pairs,
            Math.max(0, cost.liveBytes - idleBytes) / 1_000_000));
    double cpu = costs.values().stream().mapToLong(cost -> cost.cpuNanos).sum() / pairs;
    System.out.printf(Locale.ROOT, "%-20s %9.1f %9.1f%n", "all", cpu, totalWall() / pairs);
  }
}

package org.crosscut.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosscut.base.Aside;
import org.crosscut.base.Method;
import org.crosscut.base.Parallel;
import org.crosscut.base.Progress;
import org.crosscut.base.Refusal;
import org.crosscut.base.Weighting;
import org.crosscut.bsp.LocalTeams;
import org.crosscut.bsp.SteppedTeam;
import org.crosscut.hub.round.HubMemory;
import org.crosscut.hub.round.HubRound;
import org.crosscut.lab.verify.Agreement;
import org.crosscut.protocol.RoundSpec;
import org.crosscut.protocol.wire.EdgePage;

/**
 * Times the hub's round on {@link MadeUpBanks}, with its ranks as threads of this process. It ends
 * where the hub would wait for the banks' sums. Bytes between ranks are counted, but cost nothing.
 */
public final class HubBench {
  private static final String LAST_STAGE = "score";
  private static final String FIRST_AFTER_MERGE = "measure at banks";
  private static final double GIGA = 1e9;
  private static final double MEGA = 1e6;

  private final MadeUpSample sample;
  private final MadeUpBanks banks;
  private final Consumer<String> out;
  private final List<SteppedTeam> ranks = new CopyOnWriteArrayList<>();
  private String stage = "";
  private final Spent first;
  private Spent merged;
  private Spent last;

  /**
   * How the uploads come. At full size one takes 33 s.
   *
   * @param staggerSeconds from the first bank's start to the last one's
   */
  public record Pace(double uploadSeconds, double staggerSeconds) {}

  private record Spent(long nanos, long cpuNanos, long exchanges, long sentBytes) {}

  private static final class Finished extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private HubBench(MadeUpSample sample, MadeUpBanks banks, Consumer<String> out) {
    this.sample = sample;
    this.banks = banks;
    this.out = out;
    this.first = spent();
    this.merged = first;
    this.last = first;
  }

  /** What is planted in the uploads. */
  public record Graph(int accounts, int clusters, boolean isMonth, long seed) {}

  /** Seeks k clusters, once for each night. The compiler works on during the first. */
  public static void run(
      Graph graph, int k, int ranks, Pace pace, int nights, Consumer<String> out) {
    if (ranks < 1) throw new Refusal("the hub needs at least one rank, got " + ranks);
    RoundSpec spec =
        new RoundSpec(
            MadeUpUploads.ROUND,
            k,
            RoundSpec.DEFAULT_EPSILON,
            graph.seed,
            Method.MULTILEVEL,
            IntStream.range(0, MadeUpSample.BANKS).mapToObj(b -> "bank" + b).toList(),
            false,
            Weighting.AMOUNT);
    MadeUpSample sample =
        new MadeUpSample(graph.accounts, graph.clusters, graph.isMonth, graph.seed);
    requireHeap(ranks * HubMemory.bytes(spec, graph.accounts, sample.ghosts(), ranks), out);
    try (MadeUpUploads uploads = new MadeUpUploads(sample)) {
      out.accept(
          String.format(
              Locale.ROOT,
              "%,d vertices and %,d edges come in %,.0f MB",
              (long) MadeUpSample.BANKS * sample.rows(),
              uploads.edges(),
              uploads.bytes() / MEGA));
      for (int night = 0; night < nights; night++) {
        new HubBench(sample, new MadeUpBanks(sample, uploads, pace, k), out).run(spec, ranks);
      }
    }
  }

  private void run(RoundSpec spec, int teamSize) {
    out.accept("| Stage | Seconds | CPU seconds | Exchanges | MB sent | Heap, GB | Files, GB |");
    out.accept("|---|--:|--:|--:|--:|--:|--:|");
    try (Aside<Spent> lastByte = new Aside<>("clock", this::atLastByte)) {
      LocalTeams.run(teamSize, team -> runRank(spec, team));
      report("until the components", first, merged);
      report("of that, after the last byte", lastByte.await(), merged);
    }
    report("all", first, last);
    judge();
  }

  private Spent atLastByte() {
    banks.await(MadeUpSample.BANKS - 1, 1);
    return spent();
  }

  private static void requireHeap(long bytes, Consumer<String> out) {
    if (bytes / 2 > Runtime.getRuntime().maxMemory()) {
      throw new Refusal(
          "these ranks need about %d GiB of heap together; give it with CROSSCUT_OPTS=-Xmx…"
              .formatted(Math.ceilDiv(bytes, 1 << 30)));
    }
    out.accept(String.format(Locale.ROOT, "estimated heap: %.1f GB", bytes / GIGA));
  }

  private boolean runRank(RoundSpec spec, SteppedTeam team) {
    ranks.add(team);
    Progress stages = team.rank() == 0 ? this::lap : Progress.NONE;
    try {
      return new HubRound(spec).run(team, banks, null, Instant.EPOCH, stages).isEmpty();
    } catch (Finished _) {
      return true;
    }
  }

  private void lap(String next) {
    Spent now = spent();
    if (!stage.isEmpty()) report(stage, last, now);
    stage = next;
    last = now;
    merged = next.equals(FIRST_AFTER_MERGE) ? now : merged;
    if (next.equals(LAST_STAGE)) throw new Finished();
  }

  private Spent spent() {
    return new Spent(
        System.nanoTime(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
            - banks.cpuNanos(),
        ranks.stream().mapToLong(team -> team.effort().exchanges()).max().orElse(0),
        ranks.stream().mapToLong(team -> team.effort().sentBytes()).sum());
  }

  private void report(String name, Spent from, Spent to) {
    out.accept(
        String.format(
            Locale.ROOT,
            "| %s | %.1f | %.1f | %d | %,.0f | %.1f | %.1f |",
            name,
            (to.nanos - from.nanos) / GIGA,
            (to.cpuNanos - from.cpuNanos) / GIGA,
            to.exchanges - from.exchanges,
            (to.sentBytes - from.sentBytes) / MEGA,
            Runtime.getRuntime().totalMemory() / GIGA,
            mappedBytes() / GIGA));
  }

  /** Temporary files have no names, so only Linux's list of mappings shows them. */
  private static double mappedBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/maps")).stream()
          .filter(line -> line.contains(".spill"))
          .map(line -> line.split("[- ]", 3))
          .mapToLong(range -> Long.parseLong(range[1], 16) - Long.parseLong(range[0], 16))
          .sum();
    } catch (IOException _) {
      return Double.NaN;
    }
  }

  private void judge() {
    Agreement all = new Agreement();
    for (Agreement ofBank : Parallel.map(MadeUpSample.BANKS, this::agreement)) {
      ofBank.cells().forEach(cell -> all.add(cell[0], cell[1], cell[2]));
    }
    out.accept(String.format(Locale.ROOT, "Adjusted Rand index: %.4f", all.adjustedRandIndex()));
  }

  private Agreement agreement(int bank) {
    Agreement agreement = new Agreement();
    for (int page = 0; page < EdgePage.count(sample.rows()); page++) {
      int[] planted = banks.planted(bank, page);
      int[] assigned = banks.assigned(bank, page);
      for (int row = 0; row < planted.length; row++) agreement.add(planted[row], assigned[row], 1);
    }
    return agreement;
  }
}

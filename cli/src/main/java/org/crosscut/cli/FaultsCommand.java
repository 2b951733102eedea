package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.lab.faults.FaultRun;
import org.crosscut.lab.faults.check.Checker;
import org.crosscut.lab.faults.check.Findings;
import org.crosscut.lab.faults.clients.Wire;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.faults.history.Plan;
import org.crosscut.lab.faults.nemesis.Guests;
import org.crosscut.lab.faults.nemesis.Promotions;
import org.crosscut.lab.faults.nemesis.Reseatings;
import org.crosscut.lab.faults.nemesis.Schedule;
import org.crosscut.lab.faults.nemesis.StageSweep;
import org.crosscut.lab.faults.nemesis.Sweep;
import org.crosscut.lab.faults.nemesis.Testbed;
import org.crosscut.lab.faults.nemesis.Upgrades;
import org.crosscut.site.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "faults",
    description = "Ingests, reads and runs rounds while nodes fail, and then checks every promise.",
    showDefaultValues = true,
    footer = {
      "  crosscut faults",
      "  crosscut faults --banks 3 --count 20 --rate 5000",
      "  crosscut faults --against cluster/ --seconds 300 --out run/",
      "  crosscut faults --check run/"
    })
final class FaultsCommand extends Action {
  /** Where the faults come from. By default, from a seeded schedule. */
  static final class Source {
    @Option(
        names = "--sweep",
        description = "Take one node at a time, at each moment of a round, and time the rounds.")
    private boolean sweep;

    @Option(
        names = "--stages",
        description = "Kill or pause a follower that computes, in each stage. 36 faults cover all.")
    private boolean stages;

    @Option(
        names = "--steady",
        description = "Strike every two seconds on average, and give no round time to end.")
    private boolean steady;

    @Option(
        names = "--promotions",
        description =
            "Have two hubs take turns in mid-round, with a further fault during each promotion.")
    private boolean promotions;

    @Option(
        names = "--members",
        description = "Have banks join and leave, with a further fault during each change.")
    private boolean members;

    @Option(
        names = "--upgrades",
        description = "Upgrade all sites, one voter at a time, with further faults in the middle.")
    private boolean upgrades;

    @Option(
        names = "--voters",
        description = "Add and remove voters, with a further fault during each change.")
    private boolean voters;

    @Option(
        names = "--against",
        paramLabel = "DIR",
        description =
            "Use this new cluster, which must keep audits, while you cause the faults. It is left full of made-up transfers.")
    private @Nullable Path cluster;

    @Option(names = "--check", paramLabel = "OUT", description = "Only check an earlier run again.")
    private @Nullable Path earlier;
  }

  @ArgGroup private Source source = new Source();

  @Option(names = "--count", paramLabel = "N", description = "Faults to cause.")
  private int count = 200;

  @Option(
      names = "--only",
      paramLabel = "KIND",
      split = ",",
      description = "Cause only these: ${COMPLETION-CANDIDATES}.",
      showDefaultValue = Visibility.NEVER)
  private Set<Fault.Kind> kinds = EnumSet.allOf(Fault.Kind.class);

  @Option(
      names = "--without",
      paramLabel = "KIND",
      split = ",",
      description = "Cause none of these.",
      showDefaultValue = Visibility.NEVER)
  private Set<Fault.Kind> spared = EnumSet.noneOf(Fault.Kind.class);

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "With --against: how long to go on after the first clustering.")
  private int seconds = 300;

  @Option(
      names = "--banks",
      paramLabel = "N",
      description = "Each has three voters, as has the hub.")
  private int banks = 9;

  @Option(
      names = "--staffed",
      paramLabel = "N",
      description =
          "Sites that also have four workers: the hub, then the first banks. Only for the usual faults, and --steady.")
  private int staffed = 2;

  /**
   * Off by default, since a round has either these paths or a small round's, and most have those.
   * Run both before a release: journal/fault-test-porters.md.
   */
  @Option(
      names = "--large",
      description =
          "Give every round porters and patient elections, as if it were large, and strike porters too.")
  private boolean large;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transfers a second. One bank takes half.")
  private int transfersASecond = 60_000;

  @Option(names = "--accounts", paramLabel = "N", description = "The size of the graph.")
  private int accounts = 20_000;

  @Option(names = "--k", description = "Clusters, planted and sought.")
  private int k = 30;

  @Option(names = "--seed", description = "Default: a fresh one, which is printed.")
  private @Nullable Long seed;

  @Option(
      names = "--out",
      paramLabel = "OUT",
      description =
          "Keep the history and the nodes' logs here. Default: a temporary folder, kept if the test fails.")
  private @Nullable Path out;

  @Override
  void run(Terminal terminal) throws IOException {
    Path folder =
        source.earlier != null
            ? source.earlier
            : out != null ? out : Files.createTempDirectory("crosscut-faults-");
    History history = source.earlier != null ? History.read(folder) : record(folder, terminal);
    Findings findings = Checker.check(history, terminal);
    findings.lines().forEach(line -> terminal.print("%s", line));
    if (!findings.broken().isEmpty()) {
      throw new Failure(
          "promises were broken with seed %d. The evidence is in %s."
              .formatted(history.plan().seed(), folder));
    }
    if (source.earlier == null && out == null) {
      Folders.delete(folder);
    }
  }

  private History record(Path folder, Terminal terminal) throws IOException {
    long chosen = Objects.requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000));
    terminal.print("seed %d, history in %s", chosen, folder);
    if (source.cluster != null) {
      try (ClusterClient cluster = ClusterClient.open(source.cluster)) {
        return new FaultRun(plan(chosen, cluster.banks()), folder, terminal)
            .record(cluster, Wire.to(cluster), _ -> Tasks.sleep(Duration.ofSeconds(seconds)));
      }
    }
    List<String> names = IntStream.range(0, banks).mapToObj(bank -> "bank" + bank).toList();
    FaultRun run = new FaultRun(plan(chosen, names), folder, terminal);
    try (Testbed bed = Testbed.at(folder)) {
      LocalCluster cluster = bed.cluster();
      ClusterSpec spec = Testbed.spec(names, chosen, large).withWan(ClusterSpec.DEFAULT_WAN_MBPS);
      cluster.up(source.promotions ? spec.withStandby() : spec, terminal);
      if (source.promotions) {
        return run.record(bed, new Promotions(chosen, count)::run);
      }
      if (source.members) {
        return run.record(bed, new Guests(run.plan(), count)::run);
      }
      if (source.upgrades) {
        return run.record(bed, new Upgrades(chosen, count)::run);
      }
      if (source.voters) {
        return run.record(bed, new Reseatings(chosen, count)::run);
      }
      if (source.sweep) {
        return run.record(bed, new Sweep(cluster, chosen, count)::run);
      }
      if (source.stages) {
        return run.record(bed, new StageSweep(cluster, chosen, count)::run);
      }
      bed.staff(
          Stream.concat(Stream.of(NodeConfig.HUB), names.stream())
              .limit(Math.max(0, staffed))
              .toList(),
          terminal);
      Schedule bursts = Schedule.draw(chosen, count, chosenKinds(), bed.sites(), bed.staffed());
      return run.record(bed, (source.steady ? bursts.steady() : bursts)::run);
    }
  }

  private Set<Fault.Kind> chosenKinds() {
    return kinds.stream()
        .filter(kind -> !spared.contains(kind) && (large || !kind.hitsPorter()))
        .collect(Collectors.toSet());
  }

  private Plan plan(long chosenSeed, List<String> names) {
    return new Plan(chosenSeed, names, accounts, k, transfersASecond);
  }
}

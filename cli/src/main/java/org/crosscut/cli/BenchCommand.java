package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.lab.bench.BulkBench;
import org.crosscut.lab.bench.FaultBench;
import org.crosscut.lab.bench.GroupsBench;
import org.crosscut.lab.bench.HubBench;
import org.crosscut.lab.bench.NameBench;
import org.crosscut.lab.bench.NightsBench;
import org.crosscut.lab.bench.Rig;
import org.crosscut.lab.bench.RoundBench;
import org.crosscut.lab.bench.StreamBench;
import org.crosscut.lab.bench.TraceBench;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Times a temporary local cluster on generated transfers.",
    showDefaultValues = true,
    footer = {
      "  crosscut bench round --verify",
      "  crosscut bench stream --accounts 500000 --k 300",
      "  crosscut bench bulk --accounts 1000000",
      "  crosscut bench nights --accounts 500000 --k 300 --nodes 3",
      "  crosscut bench hub --accounts 400000000 --nodes 5 --upload 33 --stagger 15",
      "  crosscut bench traces --reports 10"
    })
final class BenchCommand extends Action {
  private static final int WINDOW_DAYS = 7;
  private static final double CHURN = 0.05;

  private enum Kind {
    ROUND,
    STREAM,
    BULK,
    NIGHTS,
    NAMES,
    HUB,
    TRACES,
    GROUPS,
    FAULTS
  }

  @Parameters(
      paramLabel = "WHAT",
      description = {
        "round: the nightly round, over slow links.",
        "stream: live ingest and look-ups, during rounds and a leader's death.",
        "bulk: loading a file into one bank with three voters.",
        "nights: a month with a window of seven days, as accounts come and go.",
        "names: one voter's table of transaction ids, alone, as it grows.",
        "hub: the hub's round alone, in this process, on made-up uploads.",
        "traces: the alerts that reports of scams bring, and how soon.",
        "groups: how many planted groups are found, and how many schemes listed.",
        "faults: what one killed, paused or slow node costs a round, under a live feed."
      })
  private Kind kind;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      description =
          "By default 3333333, with 15 transfers each. groups: 100000. traces: 20000, with about 70.")
  private @Nullable Integer wantedAccounts;

  @Option(names = "--k", description = "Clusters, planted and sought.")
  private int k = 2000;

  @Option(names = "--planted", paramLabel = "N", description = "hub: plant so many, and not k.")
  private @Nullable Integer planted;

  @Option(names = "--month", description = "hub: most pairs cross banks, and merchants are huge.")
  private boolean month;

  @Option(names = "--upload", paramLabel = "SECONDS", description = "hub: how long each takes.")
  private double uploadSeconds;

  @Option(
      names = "--stagger",
      paramLabel = "SECONDS",
      description = "hub: how much later the last bank uploads than the first.")
  private double staggerSeconds;

  @Option(names = "--seed", description = "Default: a fresh one, which is printed.")
  private @Nullable Long seed;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "round, nights, traces, groups: nodes at each site. hub: ranks.")
  private int nodesPerSite = 1;

  @Option(
      names = "--nights",
      paramLabel = "N",
      description =
          "round: later rounds to time, by default 2. nights: by default 30. hub: by default 1.")
  private @Nullable Integer nights;

  @Option(names = "--verify", description = "round: check the first against every promise.")
  private boolean verify;

  @Option(names = "--rate", paramLabel = "N", description = "stream: transfers a second.")
  private int transfersASecond = 60_000;

  @Option(names = "--seconds", paramLabel = "N", description = "stream: the length of each phase.")
  private int phaseSeconds = 30;

  @Option(
      names = "--against",
      paramLabel = "DIR",
      description =
          "stream, traces: use this new cluster of bank0 to bank8, and kill no leader. It is left full of made-up transfers.")
  private @Nullable Path cluster;

  @Option(names = "--names", paramLabel = "N", description = "names: how many; 24 bytes each.")
  private long names = 100_000_000;

  @Option(names = "--reports", paramLabel = "N", description = "traces: of each of 12 shapes.")
  private int reports = 10;

  @Option(names = "--count", paramLabel = "N", description = "faults: how many, each in a round.")
  private int faults = 16;

  @Option(names = "--crossing", description = "groups: 85%% of pairs cross banks, and not 15%%.")
  private boolean crossing;

  @Override
  void run(Terminal terminal) throws IOException {
    long chosen = Objects.requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000));
    terminal.print("seed: %d", chosen);
    int accounts =
        Objects.requireNonNullElse(
            wantedAccounts,
            kind == Kind.TRACES ? 20_000 : kind == Kind.GROUPS ? 100_000 : 3_333_333);
    RoundRequest round = new RoundRequest(k, null, chosen, null);
    Duration phase = Duration.ofSeconds(phaseSeconds);
    try (Rig rig = new Rig(terminal, line -> terminal.print("%s", line))) {
      switch (kind) {
        case ROUND ->
            new RoundBench(
                    accounts,
                    round,
                    chosen,
                    nodesPerSite,
                    Objects.requireNonNullElse(nights, 2),
                    verify)
                .run(rig);
        case STREAM -> {
          StreamBench bench = new StreamBench(rig, accounts, k, chosen, transfersASecond, phase);
          if (cluster == null) {
            bench.run();
          } else {
            bench.runAgainst(cluster);
          }
        }
        case BULK -> new BulkBench(accounts, chosen).run(rig);
        case NIGHTS ->
            new NightsBench(
                    accounts,
                    k,
                    chosen,
                    nodesPerSite,
                    Objects.requireNonNullElse(nights, 30),
                    WINDOW_DAYS,
                    CHURN)
                .run(rig);
        case HUB ->
            HubBench.run(
                new HubBench.Graph(accounts, Objects.requireNonNullElse(planted, k), month, chosen),
                k,
                nodesPerSite,
                new HubBench.Pace(uploadSeconds, staggerSeconds),
                Objects.requireNonNullElse(nights, 1),
                line -> terminal.print("%s", line));
        case GROUPS -> GroupsBench.run(rig, accounts, crossing, chosen, nodesPerSite);
        case TRACES -> new TraceBench(rig, accounts, reports, chosen).run(cluster, nodesPerSite);
        case FAULTS -> new FaultBench(rig, accounts, k, chosen).run(faults);
        case NAMES -> NameBench.run(names, chosen, line -> terminal.print("%s", line));
      }
    }
  }
}

package org.crosscut.lab.faults.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.lab.faults.history.Call;
import org.crosscut.lab.faults.history.Fault;
import org.crosscut.lab.faults.history.History;
import org.crosscut.protocol.Manifest;

/**
 * The size of a run, and what its faults cost in time. Times depend on the machine and fail no run.
 */
record Figures(History history, Receipts receipts, Rounds rounds, Findings findings) {
  private static final double INGEST_TARGET_SECONDS = 3;
  private static final double ROUND_TARGET_FACTOR = 1.5;
  private static final double ROUND_TARGET_SLACK_SECONDS = 5;

  /** An acknowledgment this soon after a kill may be the old leader's last. */
  private static final long DYING_MILLIS = 400;

  void add() {
    LongSummaryStatistics acknowledged =
        receipts.all().stream()
            .mapToLong(receipt -> receipt.acknowledgment().answeredMillis())
            .summaryStatistics();
    long transfers = acknowledged.getCount() * history.plan().batchRows();
    double seconds = (acknowledged.getMax() - acknowledged.getMin()) / 1000.0;
    findings.figure(
        "seed %d: %,d transfers in %.0f s (%,.0f a second), %,d calls, %,d of them undecided",
        history.plan().seed(),
        transfers,
        seconds,
        transfers / seconds,
        history.calls().size(),
        history.calls().stream().filter(Call::undecided).count());
    findings.figure(
        "%d faults: %s",
        history.faults().size(),
        history.faults().stream()
            .collect(Collectors.groupingBy(Fault::kind, TreeMap::new, Collectors.counting())));
    findings.figure(
        "%d rounds published, %d of them retried; refused: %s",
        rounds.manifests().size(),
        rounds.manifests().stream().filter(manifest -> manifest.attempts() > 1).count(),
        rounds.all().stream()
            .filter(Rounds.Round::refused)
            .collect(
                Collectors.groupingBy(
                    round -> round.last().reason().replaceAll("\\d+", "N"),
                    TreeMap::new,
                    Collectors.counting())));
    addMeterErrors();
    addIngestGaps();
    addRoundCosts();
  }

  private void addMeterErrors() {
    double[] percents =
        rounds.manifests().stream()
            .map(Manifest::bytes)
            .flatMapToDouble(bytes ->
                Stream.ofNullable(bytes.observed())
                    .mapToDouble(observed -> 100.0 * bytes.total() / observed - 100))
            .sorted()
            .toArray();
    if (percents.length > 0) {
      findings.figure(
          "the nodes' count of bytes differed from the link's by %+.1f%% (median), from %+.1f%% to %+.1f%%",
          percents[percents.length / 2], percents[0], percents[percents.length - 1]);
    }
  }

  private void addIngestGaps() {
    double[] gaps =
        history.faults().stream()
            .filter(fault -> fault.kind() == Fault.Kind.KILL_LEADER)
            .flatMapToDouble(fault ->
                receipts.at(fault.site()).stream()
                    .mapToLong(
                        receipt -> receipt.acknowledgment().answeredMillis() - fault.beganMillis())
                    .filter(millis -> millis > DYING_MILLIS)
                    .min()
                    .stream()
                    .mapToDouble(millis -> millis / 1000.0))
            .sorted()
            .toArray();
    if (gaps.length > 0) {
      findings.figure(
          "ingest was back after %d deaths of a leader in %.2f s (median), %.2f s (worst); %d over %.0f s",
          gaps.length,
          gaps[gaps.length / 2],
          gaps[gaps.length - 1],
          Arrays.stream(gaps).filter(gap -> gap > INGEST_TARGET_SECONDS).count(),
          INGEST_TARGET_SECONDS);
    }
  }

  /** Compares rounds that lost one node with rounds that no fault came near. */
  private void addRoundCosts() {
    double[] quiet =
        rounds.all().stream()
            .filter(round -> during(round).isEmpty())
            .flatMap(round -> Stream.ofNullable(round.manifest()))
            .mapToDouble(manifest -> manifest.seconds().total())
            .sorted()
            .toArray();
    if (quiet.length == 0) {
      return;
    }
    double usual = quiet[quiet.length / 2];
    Map<String, List<String>> costs = new TreeMap<>();
    for (Rounds.Round round : rounds.all()) {
      List<Fault> faults = during(round);
      if (round.manifest() != null
          && faults.size() == 1
          && faults.getFirst().nodes().size() == 1
          && faults.getFirst().beganMillis() >= round.askedMillis()) {
        Fault fault = faults.getFirst();
        costs
            .computeIfAbsent(
                fault.kind() + (history.isHub(fault.site()) ? " at the hub" : " at a bank"),
                _ -> new ArrayList<>())
            .add(
                "%s %.1f"
                    .formatted(
                        Objects.requireNonNullElse(fault.stage(), ""),
                        round.manifest().seconds().total())
                    .strip());
      }
    }
    findings.figure(
        "%d undisturbed rounds took %.1f s (median), so one lost node may cost up to %.1f s",
        quiet.length, usual, ROUND_TARGET_FACTOR * usual + ROUND_TARGET_SLACK_SECONDS);
    costs.forEach((kind, each) -> findings.figure("  %s: %s", kind, String.join(", ", each)));
  }

  private List<Fault> during(Rounds.Round round) {
    return history.faults().stream()
        .filter(fault -> fault.overlaps(round.askedMillis(), round.endedMillis()))
        .toList();
  }
}

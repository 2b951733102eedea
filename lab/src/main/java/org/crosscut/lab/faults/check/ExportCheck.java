package org.crosscut.lab.faults.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.lab.faults.history.History;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.crosscut.protocol.Manifest;

/** Holds each exported clustering against the snapshot that the history says it was made from. */
record ExportCheck(History history, Snapshots snapshots, Findings findings) {
  void run(List<Manifest> manifests, Reporter reporter) throws IOException {
    Map<String, Double> worst = new HashMap<>();
    for (Manifest manifest : manifests) {
      reporter.progress(
          "Checking clustering %d of %d".formatted(manifest.id(), manifests.getLast().id()));
      Path export = History.export(history.folder(), manifest.id());
      Path sums = export.resolve("snapshot.csv");
      Report report =
          Verifier.verify(snapshots.at(manifest, sums), export, Verifier.References.NONE, _ -> {});
      for (Report.Check check : report.checks()) {
        if (check.verdict() != Report.Verdict.SKIPPED) {
          findings.expect(
              promiseOf(check),
              check.verdict() == Report.Verdict.OK,
              "clustering %d, %s: %s",
              manifest.id(),
              check.name(),
              check.detail());
        }
      }
      checkOwners(manifest.id(), export.resolve("sparsifier.csv"), sums);
      report.figures().forEach((name, value) -> worst.merge(name, value, Math::max));
      if (report.failures().isEmpty()) {
        Files.delete(sums);
      }
    }
    findings.figure(
        "worst clustering: epsilon %.3f, %.2f times central's conductance, %.1f bytes a vertex",
        worst.getOrDefault("epsilon", Double.NaN),
        worst.getOrDefault("central_ratio", Double.NaN),
        worst.getOrDefault("bytes_per_vertex", Double.NaN));
  }

  private static Promise promiseOf(Report.Check check) {
    return switch (check.name()) {
      case "cuts" -> Promise.SAVED;
      case "meter", "bytes" -> Promise.TRAFFIC;
      case "subgraph", "epsilon" -> Promise.SPARSIFIER;
      case "quality against central" -> Promise.QUALITY;
      default -> Promise.ONE_SNAPSHOT;
    };
  }

  /**
   * One light edge that counts twice stays within epsilon. So each line must also be the only one
   * of its pair and, across banks, come from the payer.
   */
  private void checkOwners(long id, Path sparsifier, Path sums) throws IOException {
    Set<String> paid = new HashSet<>();
    try (Stream<String> lines = Files.lines(sums)) {
      lines.map(ExportCheck::pair).forEach(paid::add);
    }
    Set<String> seen = new HashSet<>();
    try (Stream<String> lines = Files.lines(sparsifier)) {
      List<String> wrong =
          lines
              .skip(1)
              .map(ExportCheck::pair)
              .filter(pair -> !seen.add(pair) || (crossesBanks(pair) && !paid.contains(pair)))
              .toList();
      findings.expect(
          Promise.SPARSIFIER,
          wrong.isEmpty(),
          "clustering %d, owners: %d edges are repeated or not their payer's, such as %s",
          id,
          wrong.size(),
          wrong.stream().findFirst().orElse(""));
    }
  }

  /** No name in the workload holds a comma. */
  private static String pair(String line) {
    return line.substring(0, line.lastIndexOf(','));
  }

  private static boolean crossesBanks(String pair) {
    String[] fields = pair.split(",", -1);
    return !fields[0].equals(fields[2]);
  }
}

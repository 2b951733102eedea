package org.crosscut.lab.central;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.crosscut.base.Method;
import org.crosscut.base.Progress;
import org.crosscut.graph.Graph;
import org.crosscut.ledger.rows.Cells;
import org.crosscut.spectral.Solution;
import org.crosscut.spectral.Solver;
import org.crosscut.spectral.refine.RawRefinement;

/** The centralized run: the hub's solver and the banks' refinement, on every edge at once. */
public final class Central {
  private Central() {}

  /** A label for each vertex; islands have k or more. */
  public static int[] cluster(Graph graph, int k, Method method, long seed, Progress progress) {
    return solve(graph, k, method, seed, progress).label();
  }

  /** The same labels, with the solver's test of them. */
  public static Solution solve(Graph graph, int k, Method method, long seed, Progress progress) {
    Solver.checkFeasible(graph.owned(), k, method, Runtime.getRuntime().maxMemory());
    Solution solution = Solver.solve(graph, k, method, seed, progress);
    progress.stage("refine");
    return solution.relabelled(RawRefinement.refineWhole(graph, solution.label(), k, seed));
  }

  /** Writes {@code labels.csv} and {@code clusters.csv}, as an export has them. */
  public static ClusterScores write(WholeGraph whole, int[] label, Path out) throws IOException {
    Vertices vertices = whole.vertices();
    ClusterScores scores = ClusterScores.of(whole.graph(), label);
    int[] banks = new int[scores.accounts().length];
    int[] lastBank = new int[banks.length];
    Arrays.fill(lastBank, -1);
    try (CsvWriter csv = writer(Files.createDirectories(out).resolve("labels.csv"))) {
      csv.writeRecord("bank", "account", "cluster");
      for (int vertex = 0; vertex < label.length; vertex++) {
        int bank = vertices.bank(vertex);
        csv.writeRecord(
            vertices.banks().get(bank),
            Cells.inert(vertices.account(vertex)),
            Integer.toString(label[vertex]));
        banks[label[vertex]] += lastBank[label[vertex]] == bank ? 0 : 1;
        lastBank[label[vertex]] = bank;
      }
    }
    try (CsvWriter csv = writer(out.resolve("clusters.csv"))) {
      csv.writeRecord("cluster", "accounts", "banks", "volume", "cut", "conductance");
      for (int cluster = 0; cluster < banks.length; cluster++) {
        Stream<Number> fields =
            Stream.of(
                cluster,
                scores.accounts()[cluster],
                banks[cluster],
                scores.volume()[cluster],
                scores.cut()[cluster],
                scores.conductance()[cluster]);
        csv.writeRecord(fields.map(String::valueOf).toList());
      }
    }
    return scores;
  }

  private static CsvWriter writer(Path file) throws IOException {
    return CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file);
  }
}

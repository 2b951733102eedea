package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosscut.base.Method;
import org.crosscut.base.Weighting;
import org.crosscut.client.Failure;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.table.Row;
import org.crosscut.lab.table.TableRun;
import org.crosscut.protocol.RoundSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "table",
    description = {
      "Runs the hard graphs through a local cluster and 'verify', and prints a Markdown table.",
      "Fails if any of them breaks a promise."
    },
    showDefaultValues = true,
    footer = {
      "  crosscut table --seed 7",
      "  crosscut table leaves chains geography --epsilon 0.25 --mirrors with"
    })
final class TableCommand extends Action {
  private enum Mirrors {
    WITH,
    WITHOUT,
    BOTH
  }

  @Parameters(paramLabel = "GRAPH", description = "All, or some of: ${COMPLETION-CANDIDATES}.")
  private @Nullable List<HardGraph> graphs;

  @Option(names = "--accounts", paramLabel = "N", description = "The size of each graph.")
  private int accounts = HardGraph.STANDARD_ACCOUNTS;

  @Option(names = "--k", paramLabel = "K", description = "Default: as many as are planted.")
  private @Nullable Integer k;

  @Option(names = "--seed", paramLabel = "S", description = "For the graphs and the rounds.")
  private long seed = 1;

  @Option(names = "--epsilon", paramLabel = "E", description = "The sparsifier's allowed error.")
  private double epsilon = RoundSpec.DEFAULT_EPSILON;

  @Option(names = "--method", paramLabel = "METHOD", description = "multilevel or textbook.")
  private Method method = Method.MULTILEVEL;

  @Option(names = "--mirrors", paramLabel = "WHICH", description = "with, without or both.")
  private Mirrors mirrors = Mirrors.BOTH;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes at each site.")
  private int nodesPerSite = 1;

  @Option(names = "--keep", paramLabel = "DIR", description = "Leave each input and export here.")
  private @Nullable Path keep;

  @Override
  void run(Terminal terminal) throws IOException {
    int clusters = k == null ? HardGraph.k(accounts) : k;
    RoundSpec checked =
        new RoundSpec(0, clusters, epsilon, seed, method, List.of(), true, Weighting.AMOUNT);
    RoundRequest round = new RoundRequest(checked.k(), epsilon, seed, method.toString());
    TableRun table = new TableRun(accounts, seed, round, nodesPerSite, keep, terminal);
    Row.heading().forEach(line -> terminal.print("%s", line));
    List<Row> rows = new ArrayList<>();
    for (HardGraph graph : graphs == null ? List.of(HardGraph.values()) : graphs) {
      for (Mirrors variant : List.of(Mirrors.WITH, Mirrors.WITHOUT)) {
        if (mirrors == variant || mirrors == Mirrors.BOTH) {
          rows.add(table.run(graph, variant == Mirrors.WITH));
          terminal.print("%s", rows.getLast());
        }
      }
    }
    Row.growth(rows).forEach(line -> terminal.print("%n%s", line));
    long failed = rows.stream().filter(row -> !row.broken().isEmpty()).count();
    if (failed > 0) {
      throw new Failure(failed + " of " + rows.size() + " runs broke a promise.");
    }
  }
}

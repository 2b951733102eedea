package org.crosscut.lab.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.crosscut.client.Failure;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.central.WholeGraph;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.HardGraph;
import org.crosscut.lab.verify.Report;
import org.crosscut.lab.verify.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a table. Each graph gets a fresh cluster of real processes.
 *
 * @param seed of both the graph and the round
 * @param keep where to leave each graph's input and export; if null, nothing is left
 */
public record TableRun(
    int accounts,
    long seed,
    RoundRequest round,
    int nodesPerSite,
    @Nullable Path keep,
    Reporter reporter) {

  /** A cluster that fails or refuses gives a failed row, so that the table goes on. */
  public Row run(HardGraph graph, boolean mirrors) throws IOException {
    String name = graph + (mirrors ? "" : "-no-mirrors");
    Reporter named = prefixed(name);
    try (TemporaryCluster temporary = new TemporaryCluster()) {
      Path input = keep == null ? temporary.scratch(name) : keep.resolve(name);
      Path out = input.resolveSibling(name + ".out");
      named.progress("Generating");
      DatasetFiles.write(graph.build(accounts, seed), input, mirrors);
      TransferInput transfers = TransferInput.open(input, InputOptions.DEFAULT);
      try {
        publish(temporary, transfers, out, named);
      } catch (Failure failure) {
        return Row.failed(graph, mirrors, String.valueOf(failure.getMessage()));
      }
      named.progress("Verifying");
      Verifier.References references = new Verifier.References(null, DatasetFiles.truthFile(input));
      Report report = Verifier.verify(WholeGraph.read(transfers), out, references, _ -> {});
      return Row.of(graph, mirrors, report);
    }
  }

  private void publish(
      TemporaryCluster temporary, TransferInput transfers, Path out, Reporter named) {
    temporary.cluster().up(ClusterSpec.of(transfers.banks(), nodesPerSite).withAudit(true), named);
    ClusterClient client = temporary.cluster().client();
    try (Ingest checked = Ingest.check(transfers, "", named)) {
      checked.send(client);
    }
    long id = client.round(round, named).id();
    Export.write(client, Link::observedBytes, id, out, Set.of(Export.Extra.AUDIT), named);
    temporary.cluster().down();
  }

  private Reporter prefixed(String name) {
    return new Reporter() {
      @Override
      public void progress(String state) {
        reporter.progress(name + ": " + state);
      }

      @Override
      public void note(String fact) {
        reporter.note(name + ": " + fact);
      }
    };
  }
}

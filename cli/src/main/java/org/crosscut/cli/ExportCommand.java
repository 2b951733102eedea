package org.crosscut.cli;

import org.crosscut.client.http.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {"Writes the latest clustering's files."},
    footer = {
      "  crosscut export demo-cluster --out result/",
      "  crosscut export demo-cluster --out result/ --parquet --spreadsheet"
    })
final class ExportCommand extends FolderAction {

  @Mixin private ExportFlags flags;

  @Option(names = "--audit", description = "Also write sparsifier.csv. Needs 'up --audit'.")
  private boolean audit;

  @Option(
      names = "--clustering",
      paramLabel = "ID",
      description = "An earlier one that is still kept.")
  private @Nullable Long id;

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      flags.export(cluster, id == null ? cluster.latestId() : id, audit, terminal);
    }
  }
}

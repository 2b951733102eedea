package org.crosscut.cli;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.crosscut.client.export.Export;
import org.crosscut.client.export.Export.Extra;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.Link;
import picocli.CommandLine.Option;

/** Where a clustering's files go, and in which further forms. */
final class ExportFlags {
  @Option(names = "--out", required = true, paramLabel = "OUT", description = "The folder to fill.")
  Path out;

  @Option(names = "--parquet", description = "Also write each table as Parquet.")
  private boolean parquet;

  @Option(
      names = "--spreadsheet",
      description = "Also write *.spreadsheet.csv, whose account ids a spreadsheet keeps as text.")
  private boolean spreadsheet;

  void export(ClusterClient cluster, long id, boolean audit, Terminal terminal) {
    Set<Extra> extras = EnumSet.noneOf(Extra.class);
    if (audit) {
      extras.add(Extra.AUDIT);
    }
    if (parquet) {
      extras.add(Extra.PARQUET);
    }
    if (spreadsheet) {
      extras.add(Extra.SPREADSHEET);
    }
    if (Export.write(cluster, Link::observedBytes, id, out, extras, terminal).stale()) {
      terminal.note(
          "This clustering is marked stale: there is a newer one, a site is unreachable, or a"
              + " round was refused.");
    }
    terminal.print("Wrote clustering %d to %s.", id, out);
  }
}

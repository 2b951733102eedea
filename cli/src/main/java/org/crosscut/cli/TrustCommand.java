package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.cluster.SiteKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trust",
    description = {
      "Takes the other sites' certificates into a folder that 'hosts --site' made.",
      "Prints their fingerprints, to compare with each site by another channel."
    },
    footer = {"  crosscut trust north/ received/south.pem received/hub.pem"})
final class TrustCommand extends FolderAction {

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "SITE.pem",
      description = "The certificate of a site's authority, named after the site.")
  private List<Path> files = List.of();

  @Option(
      names = "--left",
      split = ",",
      paramLabel = "BANK",
      description = "Banks of the list that have left, whose certificates are not needed.")
  private List<String> left = List.of();

  @Override
  void run(Terminal terminal) throws IOException {
    ClusterFolder made = new ClusterFolder(folder);
    SiteKeys.doWithout(made, left);
    List<String> missing = SiteKeys.trust(made, files);
    left.forEach(bank -> SiteKeys.noteDeparture(made, bank));
    Columns table = new Columns("SITE", "SHA-256");
    for (String site : ClusterFile.read(folder).sites().keySet()) {
      table.add(site, missing.contains(site) ? "missing" : SiteKeys.fingerprint(made, site));
    }
    table.print(terminal);
    terminal.print(
        "%s",
        missing.isEmpty()
            ? "The folders in %s are complete. A node reads its own when it starts."
                .formatted(folder.resolve("nodes"))
            : "No node can start without the certificates of "
                + String.join(", ", missing)
                + ". If a bank has left, name it with --left.");
  }
}

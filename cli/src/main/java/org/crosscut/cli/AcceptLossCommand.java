package org.crosscut.cli;

import java.util.Map;
import org.crosscut.client.Failure;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-loss",
    description = {
      "Lets rounds go on after a bank was restored from before a published clustering.",
      "First load what it lacks: the next round uses whatever it has by then."
    },
    footer = {"  crosscut accept-loss demo-cluster north"})
final class AcceptLossCommand extends FolderAction {

  @Parameters(index = "1", paramLabel = "BANK", description = "The bank that was restored.")
  private String bank;

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      if (!cluster.banks().contains(bank)) {
        throw new Failure(
            "there is no bank "
                + bank
                + ". The banks are "
                + String.join(", ", cluster.banks())
                + ".");
      }
      cluster.site(bank).send(Request.postJson("/v1/accept-loss", Map.of())).orFail();
      terminal.print("Accepted. Rounds will use " + bank + "'s data as it is.");
    }
  }
}

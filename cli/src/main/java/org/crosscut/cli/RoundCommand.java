package org.crosscut.cli;

import org.crosscut.client.http.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "round",
    description = {"Runs a round, and waits until it is published or refused."},
    footer = {
      "  crosscut round demo-cluster --k 100",
      "  crosscut round demo-cluster --k 20 --method textbook --epsilon 0.25 --seed 7"
    })
final class RoundCommand extends FolderAction {

  @Mixin private RoundFlags flags;

  @Override
  void run(Terminal terminal) {
    try (ClusterClient cluster = client()) {
      Steps.round(cluster, flags.request(), terminal);
    }
  }
}

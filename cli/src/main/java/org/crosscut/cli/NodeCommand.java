package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.crosscut.node.ProcessMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {"Runs one node in the foreground, on a real host."},
    footer = {"  crosscut node --config /etc/crosscut/node.json"})
final class NodeCommand extends Action {

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A node.json that 'hosts' made.")
  private Path config;

  @Override
  void run(Terminal terminal) throws IOException, InterruptedException {
    ProcessMain.runNode(config);
  }
}

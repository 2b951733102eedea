package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.cluster.HostList;
import org.crosscut.cluster.Topology;
import picocli.CommandLine.Option;

/** How a list of hosts is read. All sites must give the same. */
final class ListFlags {
  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "Voting nodes at each site. Default: 3.")
  private int voters = 3;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of a host's ports, and its HTTPS port. Default: 7400.")
  private int port = 7400;

  Topology read(Path list) throws IOException {
    return HostList.parse(Files.readAllLines(list), voters, port);
  }
}

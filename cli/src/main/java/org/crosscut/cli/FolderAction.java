package org.crosscut.cli;

import java.nio.file.Path;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.LocalCluster.Lifetime;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a cluster's folder. */
abstract class FolderAction extends Action {
  @Parameters(index = "0", paramLabel = "DIR", description = "The cluster's folder.")
  Path folder;

  final LocalCluster localCluster() {
    return LocalCluster.at(folder, Lifetime.DETACHED);
  }

  final ClusterClient client() {
    return ClusterClient.open(folder);
  }
}

package org.crosscut.client.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.NodeStatus;

/** A whole cluster in this JVM, so that one recording or profile sees all of its code. */
public final class OneJvmCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private OneJvmCluster() {}

  /** Starts it in a new folder, with three voters at the hub. It runs until the JVM exits. */
  public static void start(Path path, List<String> banks) throws IOException {
    ClusterSpec spec =
        ClusterSpec.of(banks, 1).withSizes(new ClusterSpec.Size(1, 0), new ClusterSpec.Size(3, 0));
    ClusterFolder folder = new ClusterFolder(path.toAbsolutePath());
    try (PortBlock _ = LocalSettings.makeCluster(folder, spec);
        ClusterClient client = ClusterClient.open(path)) {
      Link.start(path);
      for (ClusterFile.Node node : client.file().nodes()) {
        ProcessMain.startNode(folder.config(node.name()));
      }
      if (!Tasks.await(PATIENCE, () -> allConnected(client))) {
        throw new Failure("the sites did not find each other.");
      }
    }
  }

  private static boolean allConnected(ClusterClient client) {
    return client.statuses().values().stream()
        .allMatch(status -> status.filter(NodeStatus::healthy).isPresent());
  }
}

package org.crosscut.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosscut.client.Failure;
import org.crosscut.client.Folders;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.site.NodeConfig.Address;
import org.crosscut.site.Tokens;

/**
 * {@code local.json}: this record as JSON, version 1. A local cluster's configuration follows from
 * it.
 *
 * @param basePort the start of its {@link PortBlock}
 * @param linkToken the secret that commands the link process
 */
record LocalSettings(int version, ClusterSpec spec, int basePort, String linkToken) {
  private static final int VERSION = 1;
  private static final String NAME = "local.json";

  LocalSettings {
    if (version != VERSION) {
      throw new IllegalArgumentException("expected version " + VERSION + ", found " + version);
    }
  }

  /** Makes a new local cluster's folder, and returns the claim on its ports. */
  static PortBlock makeCluster(ClusterFolder folder, ClusterSpec spec) {
    PortBlock block = PortBlock.claimAny(spec.nodes());
    LocalSettings settings = new LocalSettings(VERSION, spec, block.base(), Tokens.draw());
    folder.make(settings.topology(), settings.shared());
    settings.write(folder.path());
    return block;
  }

  static boolean exist(Path folder) {
    return Files.exists(folder.resolve(NAME));
  }

  static LocalSettings read(Path folder) {
    if (!exist(folder)) {
      throw new Failure(
          ClusterFile.read(folder).link() == null
              ? folder + " describes real hosts, whose nodes are run with 'crosscut node'."
              : folder + " has lost its " + NAME + ".");
    }
    return Folders.readJson(folder.resolve(NAME), LocalSettings.class);
  }

  void write(Path folder) {
    Folders.writeJson(folder.resolve(NAME), this);
  }

  Topology topology() {
    return Topology.onLoopback(spec, PortBlock.firstNodePort(basePort));
  }

  Address link() {
    return new Address(Topology.LOOPBACK, PortBlock.linkPort(basePort));
  }

  ClusterFolder.Settings shared() {
    return new ClusterFolder.Settings(Topology.LOOPBACK, null, link(), spec.audit(), spec.policy());
  }
}

package org.crosscut.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosscut.cluster.ClusterFolder;
import org.crosscut.node.Preparation;
import org.crosscut.testing.Ports;

/** A folder for each site, whose nodes run by {@code crosscut node} as they would on real hosts. */
final class SeparateSites implements AutoCloseable {
  private final Path scratch;
  private final Ports ports;
  private final Map<String, Process> nodes = new HashMap<>();

  SeparateSites(Path scratch) throws IOException {
    this.scratch = scratch;
    ports = Ports.claim();
  }

  int firstPort() {
    return ports.first();
  }

  Path folder(String site) {
    return scratch.resolve(site);
  }

  Path certificate(String site) {
    return new ClusterFolder(folder(site)).certificate(site);
  }

  Path config(String node) {
    return folderOf(node).config(node);
  }

  Path keys(String node) {
    return folderOf(node).keys(node);
  }

  /** Starts a node, in place of its earlier process if it has one. */
  Process start(String node, String... jvmOptions) throws IOException {
    stop(node);
    List<String> options = new ArrayList<>(List.of(jvmOptions));
    options.add("-D" + Preparation.CROWDED_PROPERTY + "=true");
    Process process =
        new ProcessBuilder(Commands.inOwnJvm(options, "node", "--config", config(node)))
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve(node + ".log").toFile())
            .start();
    nodes.put(node, process);
    return process;
  }

  Process process(String node) {
    return Objects.requireNonNull(nodes.get(node));
  }

  String output(String node) throws IOException {
    return Files.readString(scratch.resolve(node + ".log"));
  }

  @Override
  public void close() throws IOException {
    nodes.keySet().forEach(this::stop);
    ports.close();
  }

  private void stop(String node) {
    if (nodes.containsKey(node)) {
      process(node).destroyForcibly().onExit().join();
    }
  }

  private ClusterFolder folderOf(String node) {
    return new ClusterFolder(folder(node.substring(0, node.lastIndexOf('-'))));
  }
}

package org.crosscut.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.ingest.Ingest;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The folder for real hosts, taken apart as a deployment would, with no link process. */
@Timeout(300)
class RealHostsTest {
  private static final List<String> LIST = List.of("a localhost", "a localhost", "hub localhost");

  @TempDir Path scratch;

  @Test
  void eachNodeRunsFromItsOwnFolderAndAClientNeedsOnlyTheCertificates() throws IOException {
    ClusterFolder made = new ClusterFolder(scratch.resolve("made"));
    ClusterFolder hosts = new ClusterFolder(Files.createDirectory(scratch.resolve("hosts")));
    Path laptop = Files.createDirectory(scratch.resolve("laptop"));
    Processes processes = new Processes(hosts, true);
    List<ClusterFile.Node> started = new ArrayList<>();
    try (PortBlock ports = PortBlock.claimAny(LIST.size())) {
      Topology topology = HostList.parse(LIST, 3, PortBlock.firstNodePort(ports.base()));
      made.make(
          topology,
          new ClusterFolder.Settings(
              topology.defaultBind(), null, null, false, false, NodeConfig.Policy.DEFAULT));
      Files.move(made.path().resolve("nodes"), hosts.path().resolve("nodes"));
      Files.move(made.path().resolve("ca"), laptop.resolve("ca"));
      Files.move(made.path().resolve(ClusterFile.NAME), laptop.resolve(ClusterFile.NAME));
      for (ClusterFile.Node node : ClusterFile.read(laptop).nodes()) {
        long pid =
            processes.start(
                node.name(),
                new Jvm(
                    node.name().startsWith("a") ? Jvm.Kind.BANK : Jvm.Kind.HUB,
                    true,
                    LIST.size(),
                    LIST.size(),
                    List.of()));
        started.add(new ClusterFile.Node(node.name(), null, pid, node.data()));
      }
      Manifest manifest = clusterASquare(laptop);
      assertEquals(4, manifest.vertices());
      assertNull(manifest.bytes().observed());
    } finally {
      processes.kill(started);
    }
  }

  private Manifest clusterASquare(Path folder) throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("a.csv"),
            "from_account,to_account,amount\n1,2,9\n2,3,1\n3,4,9\n4,1,1\n");
    try (ClusterClient client = ClusterClient.open(folder)) {
      assertTrue(
          Tasks.await(
              Duration.ofMinutes(2),
              () ->
                  client.statuses().values().stream()
                      .allMatch(status ->
                          status.filter(s -> s.healthy() && s.down().isEmpty()).isPresent())));
      TransferInput input = TransferInput.open(file, InputOptions.DEFAULT, client.banks());
      assertEquals(4, Ingest.check(input, "", Reporter.SILENT).send(client).owned());
      long id = client.round(RoundRequest.of(2), Reporter.SILENT).id();
      return Export.write(
          client, Link::observedBytes, id, scratch.resolve("out"), Set.of(), Reporter.SILENT);
    }
  }
}

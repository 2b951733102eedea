package org.crosscut.lab.guarantees;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterClient;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.lab.generate.Payments;
import org.crosscut.protocol.Manifest;
import org.crosscut.site.NodeConfig;
import org.crosscut.site.http.NodeStatus;

/** A real cluster of three small banks, for one test class. */
final class Scene implements AutoCloseable {
  static final List<String> BANKS = List.of("bank0", "bank1", "bank2");
  static final int K = 10;

  private final TemporaryCluster temporary;

  Scene(ClusterSpec spec, String... jvmOptions) {
    temporary =
        new TemporaryCluster(
            Stream.concat(Stream.of("-XX:TieredStopAtLevel=1"), Stream.of(jvmOptions))
                .toArray(String[]::new));
    cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
  }

  static Dataset payments(int accounts, int banks) {
    return new Payments(accounts, 15L * accounts, K, 1).banks(banks).build();
  }

  LocalCluster cluster() {
    return temporary.cluster();
  }

  ClusterClient client() {
    return cluster().client();
  }

  /** Sends each bank what it sees, mirrors included. Another {@code load} counts again. */
  void ingest(Dataset dataset, int load) {
    Tasks.map(
        dataset.bankNames(),
        bank -> {
          for (int chunk = 0; chunk < dataset.chunks(); chunk++) {
            byte[] csv =
                DatasetFiles.batch(dataset, chunk, dataset.bankNames().indexOf(bank), true);
            client().site(bank).send(Request.transfers(load + "-" + chunk, csv)).orFail();
          }
          return bank;
        });
  }

  Manifest round() {
    return client().round(RoundRequest.of(K), Reporter.SILENT);
  }

  NodeStatus leaderOf(String site) {
    SiteClient client = client().site(site);
    return client.findLeader().flatMap(client::status).orElseThrow();
  }

  int rpcPort(String node) {
    return NodeConfig.read(cluster().folder().config(node)).self().rpcPort();
  }

  String log(String node) {
    try {
      return Files.readString(cluster().log(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every file of a running node, which may delete some meanwhile. */
  static List<Path> files(Path folder) throws IOException {
    while (true) {
      try (Stream<Path> paths = Files.walk(folder)) {
        return paths.filter(Files::isRegularFile).toList();
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof NoSuchFileException)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    temporary.close();
  }
}

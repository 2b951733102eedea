package org.crosscut.webtest;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.ClusterFile;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.DatasetFiles;
import org.crosscut.protocol.Manifest;

/** A local cluster, and callers of its sites. */
class Consortium implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private final TemporaryCluster temporary;
  private final Map<String, SiteClient> clients = new HashMap<>();
  private final Description description;

  Consortium(ClusterSpec spec, String... jvmOptions) {
    temporary = new TemporaryCluster(jvmOptions);
    cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
    description =
        new Description(cluster().client().hub().send(Request.get("/v1/openapi.json")).json());
  }

  final LocalCluster cluster() {
    return temporary.cluster();
  }

  final Description description() {
    return description;
  }

  final ClusterFile.Site entry(String site) {
    return ClusterFile.read(cluster().folder().path()).site(site);
  }

  final String token(String site, String role) {
    return Objects.requireNonNull(entry(site).roleTokens().get(role));
  }

  /** With the operator's token, which has every role. */
  final Caller at(String site) {
    return with(site, entry(site).token());
  }

  final Caller as(String site, String role) {
    return with(site, token(site, role));
  }

  final Caller with(String site, String token) {
    ClusterFile.Site real = entry(site);
    var entry = new ClusterFile.Site(real.ca(), token, Map.of(), real.nodes(), real.workers());
    SiteClient client =
        clients.computeIfAbsent(
            site + " " + token, _ -> new SiteClient(cluster().folder().path(), site, entry));
    return new Caller(client, description);
  }

  final Manifest round(int k) {
    return cluster().client().round(RoundRequest.of(k), Reporter.SILENT);
  }

  final void save(String bank, Request batch) {
    cluster().client().site(bank).send(batch).orFail();
  }

  /** Sends each bank what it sees. */
  final void load(Dataset payments) {
    for (int bank = 0; bank < payments.bankNames().size(); bank++) {
      for (int chunk = 0; chunk < payments.chunks(); chunk++) {
        byte[] rows = DatasetFiles.batch(payments, chunk, bank, true);
        save(payments.bankNames().get(bank), Request.transfers("chunk " + chunk, rows));
      }
    }
  }

  static void await(String what, BooleanSupplier condition) {
    assertTrue(Tasks.await(PATIENCE, condition), "gave up waiting until " + what);
  }

  @Override
  public final void close() {
    clients.values().forEach(SiteClient::close);
    temporary.close();
  }
}

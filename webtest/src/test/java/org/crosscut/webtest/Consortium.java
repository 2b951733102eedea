package org.crosscut.webtest;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.crosscut.base.Levels;
import org.crosscut.client.Folders;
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
import org.crosscut.site.level.Raiser;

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

  /** Begins a new cluster anew, with one site held at the oldest level. */
  final void holdAtOldestLevel(String site, ClusterSpec spec) {
    cluster().down();
    try {
      for (String node : cluster().nodes()) {
        Folders.delete(cluster().data(node));
        if (!node.startsWith(site + "-")) continue;
        Files.createFile(Files.createDirectories(cluster().data(node)).resolve(Raiser.HOLD_FILE));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
  }

  final int levelOf(String site) {
    return at(site).json("/v1/status").requiredAt("/level/site").asInt();
  }

  final void releaseLevel(String site) {
    at(site).ask(Request.postJson("/v1/level/release", Map.of())).orFail();
    await("the level has risen", () -> levelOf(site) == Levels.OFFERED.newest());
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

  final void awaitGroups(String... sites) {
    for (String site : sites) {
      Supplier<String> state = () -> at(site).json(Published.LATEST).at("/groups/state").asString();
      await(site + " has its groups", () -> state.get().equals("ready"));
    }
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

package org.crosscut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Supplier;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.cluster.TemporaryCluster;
import tools.jackson.databind.JsonNode;

/** A real cluster, as the feeds and analysts of its banks use it for traces. */
final class TracedBanks implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Instant BEGINNING =
      Instant.now().truncatedTo(ChronoUnit.SECONDS).minus(Duration.ofHours(6));

  /** Each end is a bank and an account, as in {@code north,ann}. */
  record Row(String id, String from, String to, String amount, int minute) {
    Instant at() {
      return BEGINNING.plus(Duration.ofMinutes(minute));
    }

    List<String> banks() {
      return List.of(from, to).stream().map(end -> end.split(",", -1)[0]).distinct().toList();
    }
  }

  private final TemporaryCluster temporary = new TemporaryCluster("-XX:TieredStopAtLevel=1");

  TracedBanks(ClusterSpec spec) {
    cluster().up(spec.forSmallGraphs(), Reporter.SILENT);
  }

  LocalCluster cluster() {
    return temporary.cluster();
  }

  Path dir() {
    return cluster().folder().path();
  }

  SiteClient at(String bank) {
    return cluster().client().site(bank);
  }

  /** Sends each row to the banks at both ends. */
  void pay(Row... rows) {
    for (Row row : rows) row.banks().forEach(bank -> save(bank, row));
  }

  void correct(Row row) {
    row.banks().forEach(bank -> at(bank).send(batchOf(row).withHeader("Correct", "true")).orFail());
  }

  void save(String bank, Row row) {
    at(bank).send(batchOf(row)).orFail();
  }

  private static Request batchOf(Row row) {
    String csv =
        "transaction_id,from_bank,from_account,to_bank,to_account,amount,booked_at\n"
            + String.join(",", row.id, row.from, row.to, row.amount, row.at().toString());
    return Request.transfers(row.id + "/" + row.amount, csv.getBytes(UTF_8))
        .withHeader("Outsiders", "true");
  }

  String trace(String bank, String option, String value) {
    return Commands.succeed("trace", dir(), "--bank", bank, option, value, "--reason", "a scam")
        .strip();
  }

  JsonNode read(String bank, String path) {
    return at(bank).send(Request.get(path)).orFail().json();
  }

  List<JsonNode> feed(String bank, long after) {
    return read(bank, "/v1/alerts?after=" + after).path("alerts").valueStream().toList();
  }

  /** Each as its account, hop, payer's bank and amount. */
  List<String> alerts(String bank, String trace) {
    return feed(bank, 0).stream()
        .filter(alert -> alert.path("trace").asString().equals(trace))
        .map(alert -> fields(alert, "account", "hop", "from_bank", "amount"))
        .toList();
  }

  void awaitAlerts(String bank, String trace, String... expected) {
    await(List.of(expected), () -> alerts(bank, trace));
  }

  /** Each is a reason, an account and a bank. */
  void awaitOmitted(String bank, String trace, String... expected) {
    Request request = Request.get("/v1/traces/" + trace);
    await(
        List.of(expected),
        () ->
            at(bank)
                .send(request)
                .json()
                .path("omitted")
                .valueStream()
                .map(gap -> fields(gap, "reason", "account", "bank"))
                .toList());
  }

  static String fields(JsonNode object, String... names) {
    return String.join(
        " ", List.of(names).stream().map(n -> object.path(n).asString("-")).toList());
  }

  static <T> void await(T expected, Supplier<T> actual) {
    if (!Tasks.await(PATIENCE, () -> expected.equals(actual.get()))) {
      assertEquals(expected, actual.get());
    }
  }

  @Override
  public void close() {
    temporary.close();
  }
}

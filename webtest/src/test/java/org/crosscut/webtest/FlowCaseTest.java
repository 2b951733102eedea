package org.crosscut.webtest;

import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.lab.generate.Dataset;
import org.crosscut.lab.generate.Payments;
import org.crosscut.lab.generate.Weeks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An analyst's work with flows over some nights, by HTTP. */
class FlowCaseTest {
  private static final List<String> BANKS = List.of("bank0", "bank1");
  private static final Map<String, String> NOTE = Map.of("note", "a family business");

  private final Weeks weeks = Weeks.of(new Payments(4000, 40_000, 4, 1).banks(2).rings(2).build());
  private int saved;

  @Test
  void evidenceDismissalsAndTheWatchlistLastThroughARestart(@TempDir Path out) throws IOException {
    try (Consortium cluster = new Consortium(ClusterSpec.of(BANKS, 1))) {
      IntStream.range(0, 6)
          .forEach(n -> weeks.pay(account(n), account((n + 1) % 6), 9000.25, 70 + n));
      weeks.pay(account(100), account(101), 3, 80);
      night(cluster);
      Caller analyst = cluster.as("bank0", "analysis");
      String id = analyst.json(LATEST + "/accounts/" + name(0)).at("/flows/0").asString();
      String flow = LATEST + "/flows/" + id;
      assertEquals("cycle", analyst.json(flow).path("shape").asString());
      String payments =
          analyst.get(LATEST + "/flow-payments?rank=" + analyst.json(flow).path("rank")).text();
      assertTrue(
          payments
              .lines()
              .anyMatch(row ->
                  row.matches(
                      "bank0,bank0,"
                          + name(0)
                          + ",\\d+,bank1,,\\d+,2026-03-16,9000.25,1,"
                          + id
                          + ",1")),
          payments);
      assertFalse(analyst.get(flow + "/evidence").text().contains(name(1)));

      String ring = ids(analyst, "candidates", "").getFirst();
      String watch = "/v1/watchlist/add?account=" + name(100);
      assertFalse(analyst.json(LATEST + "/accounts/" + name(100)).has("flows"));
      List<JsonNode> audited =
          cluster
              .at("bank0")
              .audited(
                  "main",
                  () ->
                      Stream.of(
                              flow + "/dismiss", LATEST + "/candidates/" + ring + "/dismiss", watch)
                          .forEach(path -> analyst.expect(200, Request.postJson(path, NOTE))));
      assertEquals(
          List.of("dismiss", "dismiss", "watch"),
          audited.stream().map(line -> line.path("action").asString()).toList());
      assertEquals(name(100), audited.getLast().path("account").asString());

      cluster.cluster().kill("bank0-1");
      cluster.cluster().start("bank0-1", Reporter.SILENT);
      cluster.cluster().awaitHealthy(Consortium.PATIENCE);
      night(cluster);
      assertTrue(analyst.json(LATEST + "/accounts/" + name(100)).has("flows"));
      assertFalse(ids(analyst, "flows", "").contains(id));
      assertFalse(ids(analyst, "candidates", "").contains(ring));
      assertEquals(List.of(id), ids(analyst, "flows", "?dismissed=only"));
      assertEquals(NOTE.get("note"), analyst.json(flow).at("/dismissed/note").asString());
      assertTrue(ids(cluster.at("bank1"), "flows", "").contains(id));
      String lead = LATEST + "/candidates/" + ring;
      analyst.expect(428, Request.postJson(lead + "/restore", Map.of()));
      analyst.expect(409, Request.postJson(lead + "/dismiss", Map.of("note", "another view")));
      analyst.expect(412, analyst.afterReading(flow, lead + "/restore", Map.of()));
      analyst.expect(200, analyst.afterReading(lead, lead + "/restore", Map.of()));
      assertTrue(ids(analyst, "candidates", "").contains(ring));

      Export.write(
          cluster.cluster().client(),
          (_, _) -> OptionalLong.empty(),
          2,
          out,
          Set.of(Export.Extra.PARQUET, Export.Extra.SPREADSHEET),
          Reporter.SILENT);
      assertTrue(
          Files.readAllLines(out.resolve("flows.csv")).get(1).startsWith("1," + id + ",cycle,"));
      assertTrue(
          Files.readAllLines(out.resolve("flow_members.csv"))
              .contains("bank1," + name(1) + "," + id + ",1,9000.25,9000.25"));
      String watched = ids(analyst, "flows", "?list=watched").getFirst();
      assertTrue(Files.readString(out.resolve("flows.csv")).contains("," + watched + ","));
      for (String site : List.of("bank1", "hub")) {
        assertEquals(List.of(), ids(cluster.at(site), "flows", "?list=watched"));
      }
      assertTrue(
          Files.readAllLines(out.resolve("flow_payments.csv"))
              .containsAll(payments.lines().toList()));

      // An account joins at the other bank. The flow stays listed on later nights too.
      weeks.pay(account(4), account(7), 9000, 74);
      analyst.expect(
          200, analyst.afterReading("/v1/watchlist", watch.replace("add", "remove"), Map.of()));
      night(cluster);
      night(cluster);
      assertTrue(ids(analyst, "flows", "?change=steady").contains(id));
      assertFalse(analyst.json(LATEST + "/accounts/" + name(100)).has("flows"));

      int limit = analyst.json("/v1/watchlist").path("limit").asInt();
      for (int n = 0; n <= limit; n++) {
        analyst.expect(n < limit ? 200 : 409, Request.postJson(watch + n + "&unseen=true", NOTE));
      }
    }
  }

  private void night(Consortium cluster) {
    List<Weeks.Payment> news = weeks.payments().subList(saved, weeks.payments().size());
    saved += news.size();
    for (String bank : BANKS) {
      weeks
          .batches(BANKS.indexOf(bank), news)
          .forEach(csv -> cluster.save(bank, Request.transfers("" + Arrays.hashCode(csv), csv)));
    }
    cluster.round(4);
  }

  /** Ordinary ones, at the two banks in turn. */
  private int account(int n) {
    return IntStream.range(0, weeks.accounts())
        .filter(a -> weeks.bank(a) == n % 2)
        .skip(200 + n)
        .findFirst()
        .orElseThrow();
  }

  private String name(int n) {
    return Dataset.accountName(account(n));
  }

  private static List<String> ids(Caller caller, String table, String query) {
    return caller
        .json(LATEST + "/" + table + query)
        .path(table)
        .valueStream()
        .map(row -> row.path("id").asString())
        .toList();
  }
}

package org.crosscut.webtest;

import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.SITES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.crosscut.client.http.Request;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Published.Shared.class)
class MetricsTest {
  private final Published cluster;

  MetricsTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void alertsUseOnlyMetricsAndRoutesThatAreServed() throws IOException {
    Path alerts = Path.of("../packaging/alerts.yml");
    Set<String> named = matches(alerts, "crosscut_\\w+");
    assertTrue(named.size() > 10);
    named.removeAll(served());
    assertEquals(Set.of(), named);
    String samples = cluster.at("bank0").get("/metrics").text();
    matches(alerts, "route=\"[^\"]+\"")
        .forEach(route -> assertTrue(samples.contains(route), route));
  }

  @Test
  void theManualListsExactlyTheMetricsThatAreServed() throws IOException {
    Set<String> families = new TreeSet<>();
    served().forEach(name -> families.add(name.replaceAll("_(bucket|count|sum)$", "")));
    assertEquals(families, matches(Path.of("../docs/monitoring.md"), "crosscut_\\w+"));
  }

  @Test
  void roundsAndHealthAgreeWithTheManifest() {
    Caller hub = cluster.at("hub");
    Manifest manifest = hub.get(LATEST).as(Manifest.class);
    Map<String, Double> metrics = hub.metrics();
    Map.<String, Number>of(
            "crosscut_clustering_id", 2,
            "crosscut_clustering_bytes", manifest.bytes().total(),
            "crosscut_clustering_bound_bytes", manifest.bytes().bound(),
            "crosscut_clustering_seconds", manifest.seconds().total(),
            "crosscut_rounds_total{outcome=\"published\"}", 2,
            "crosscut_rounds_total{outcome=\"refused\"}", 0,
            "crosscut_leader", 1,
            "crosscut_site_reachable{peer=\"bank2\"}", 1)
        .forEach((sample, value) -> assertEquals(value.doubleValue(), metrics.get(sample), sample));
    assertTrue(hub.metric("jvm_memory_used_bytes{area=\"heap\"}") > 0);
  }

  @Test
  void aBatchThatIsSentTwiceCountsOnce() {
    Caller bank = cluster.at("bank1");
    String owned = "crosscut_rows_saved_total{kind=\"owned\"}";
    double before = bank.metric(owned);
    Request batch = Published.batch("counted", "bank1,x,bank1,x,1", "bank1,x,bank1,x,1");
    bank.expect(200, batch);
    bank.expect(200, batch);
    assertEquals(before + 2, bank.metric(owned));
  }

  @Test
  void aBatchThatCannotBeReadIsCountedAsRefused() {
    Caller bank = cluster.at("bank1");
    String bad = "crosscut_batches_refused_total{cause=\"bad_batch\"}";
    double before = bank.metric(bad);
    bank.expect(400, Published.batch("unreadable", "bank1,x,bank1,y,much"));
    assertEquals(before + 1, bank.metric(bad));
  }

  @Test
  void requestsAreCountedWithoutTheirPaths() {
    for (String site : SITES) {
      Caller caller = cluster.at(site);
      String route = site.equals("hub") ? "other" : "GET /v1/clusterings/{id}/accounts/{account}";
      String sample = "crosscut_http_requests_total{route=\"" + route + "\",status=\"404\"}";
      double before = caller.metric(sample);
      caller.expect(404, LATEST + "/accounts/PLANTED");
      Consortium.await("the request is counted", () -> caller.metric(sample) > before);
      assertFalse(caller.get("/metrics").text().contains("PLANTED"));
    }
  }

  @Test
  void refusalsAreListedBeforeTheFirstSoThatItsBurstAlerts() {
    Map<String, Double> metrics = cluster.at("bank2").metrics();
    List<String> answered =
        metrics.keySet().stream()
            .filter(sample -> sample.matches("crosscut_http_requests_total.*\"200\"}"))
            .toList();
    assertFalse(answered.isEmpty());
    for (String sample : answered) {
      assertTrue(metrics.containsKey(sample.replace("\"200\"", "\"401\"")), sample);
      assertTrue(metrics.containsKey(sample.replace("\"200\"", "\"403\"")), sample);
    }
  }

  private Set<String> served() {
    return SITES.stream()
        .flatMap(site -> cluster.at(site).metrics().keySet().stream())
        .map(sample -> sample.split("\\{")[0])
        .filter(name -> name.startsWith("crosscut_"))
        .collect(Collectors.toSet());
  }

  private static Set<String> matches(Path file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}

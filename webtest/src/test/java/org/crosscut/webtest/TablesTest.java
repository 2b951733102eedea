package org.crosscut.webtest;

import static org.crosscut.webtest.Published.K;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@ExtendWith(Published.Shared.class)
class TablesTest {
  private final Published cluster;

  TablesTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void pagesOfEveryOrderHoldEachRowOnceWithTiesInTheTablesOwnOrder() {
    Map.of(
            "clusters", List.of("cluster", "accounts", "banks", "volume", "cut", "conductance"),
            "candidates",
                List.of("rank", "accounts", "banks", "volume", "conductance", "cross_bank_share"))
        .forEach((table, columns) -> columns.forEach(column -> checkOrders(table, column)));
  }

  private void checkOrders(String table, String column) {
    List<JsonNode> all = rows(table, "");
    assertTrue(all.size() > 3);
    Comparator<JsonNode> rising = Comparator.comparingDouble(row -> row.path(column).asDouble());
    Map.of("asc", rising, "desc", rising.reversed())
        .forEach((order, comparator) -> {
          int limit = all.size() / 2 + 1;
          String query = "sort=%s&order=%s&limit=%d".formatted(column, order, limit);
          List<JsonNode> paged = new ArrayList<>(rows(table, query));
          paged.addAll(rows(table, query + "&offset=" + limit));
          assertEquals(all.stream().sorted(comparator).toList(), paged, query);
        });
  }

  @Test
  void filtersKeepExactlyTheRowsThatMatch() {
    assertFilter("clusters", "kind=cluster", row -> row.path("cluster").asInt() < K);
    assertFilter("clusters", "kind=island", row -> row.path("cluster").asInt() >= K);
    assertFilter("clusters", "change=new", row -> row.path("change").asString().equals("new"));
    assertFilter("candidates", "bank=bank2", row -> row.path("accounts_by_bank").has("bank2"));
    int home = rows("candidates", "").getFirst().path("cluster").asInt();
    assertFilter("candidates", "cluster=" + home, row -> row.path("cluster").asInt() == home);
    assertEquals(List.of(), rows("clusters", "offset=999999999&limit=999999999"));
  }

  private void assertFilter(String table, String query, Predicate<JsonNode> matches) {
    List<JsonNode> expected = rows(table, "").stream().filter(matches).toList();
    assertFalse(expected.isEmpty(), query);
    assertEquals(expected, rows(table, query), query);
  }

  @Test
  void theLabelsOfOneClusterAreExactlyItsAccountsAtThisBank() {
    Caller bank = cluster.at("bank1");
    List<String> expected =
        bank.get(LATEST + "/labels").text().lines().filter(line -> line.endsWith(",3")).toList();
    assertEquals(
        bank.json(LATEST + "/clusters/3").at("/accounts_by_bank/bank1").asInt(), expected.size());
    assertEquals(expected, bank.get(LATEST + "/labels?cluster=3").text().lines().skip(1).toList());
    bank.expect(404, LATEST + "/labels?cluster=99999");
  }

  @Test
  void theSummaryAndASingleClusterAgreeWithTheTable() {
    Caller bank = cluster.at("bank0");
    JsonNode summary = bank.json(LATEST + "/summary");
    assertEquals(K, summary.at("/clusters/count").asInt());
    assertEquals(Published.ISLANDS, summary.at("/islands/changes/new").asInt());
    assertEquals(
        bank.json(LATEST).path("vertices").asLong(),
        summary.at("/clusters/accounts").asLong() + summary.at("/islands/accounts").asLong());
    assertEquals(rows("candidates", "").size(), summary.path("candidates").asInt());
    ObjectNode one = (ObjectNode) bank.json(LATEST + "/clusters/" + K);
    assertEquals(rows("clusters", "").get(K), one.without(List.of("clustering", "stale", "since")));
  }

  private List<JsonNode> rows(String table, String query) {
    return cluster
        .at("hub")
        .json(LATEST + "/" + table + "?" + query)
        .path(table)
        .valueStream()
        .toList();
  }
}

package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.webtest.Caller.fields;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.ledger.rows.Cells;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * An analyst at north works through groups. Those are families of five in four towns. The last
 * family is all at north, and so is not listed; the others have their odd accounts at south.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleGroupsTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final int TOWNS = 4;
  private static final int FAMILIES = 40;
  private static final int SIZE = 5;
  private static final int ACCOUNTS = FAMILIES * SIZE;
  private static final int HOMEBODY = ACCOUNTS - 1;
  private static final String MULE = name(2);
  private static final String NOTE = "=a family " + MARKUP;
  private static final String GROUPS = LATEST + "/groups";

  private final Consortium consortium = new Consortium(ClusterSpec.of(BANKS, 1));
  private final Caller north = consortium.at("north");
  private int batches;

  @BeforeAll
  void firstNight() {
    SplittableRandom random = new SplittableRandom(1);
    int town = ACCOUNTS / TOWNS;
    List<String> rows = new ArrayList<>();
    for (int payer = 0; payer < ACCOUNTS; payer++) {
      for (int payee = payer / SIZE * SIZE; payee < payer; payee++) {
        rows.add(row(payer, payee, "200.25"));
      }
      rows.add(row(payer, (payer + town) % ACCOUNTS, "1"));
      int neighbour = (payer + SIZE + random.nextInt(town - 2 * SIZE)) % town;
      rows.add(row(payer, payer / town * town + neighbour, "20"));
    }
    night(rows);
  }

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void everySiteListsTheSameGroupsAndABankAddsOnlyItsOwnMembers() {
    Caller hub = consortium.at("hub");
    assertEquals(FAMILIES - 1, ids(hub, "").size());
    assertEquals(ids(hub, ""), ids(north, ""));
    assertEquals(ids(hub, "").subList(3, 5), ids(north, "?offset=3&limit=2"));
    List<String> byCluster =
        IntStream.range(0, TOWNS).boxed().flatMap(c -> ids(hub, "?cluster=" + c).stream()).toList();
    assertEquals(ids(hub, "").stream().sorted().toList(), byCluster.stream().sorted().toList());

    String mules = GROUPS + "/" + groupOf(0);
    assertFalse(hub.json(mules).has("members"));
    assertEquals(List.of(name(0), name(4), MULE), members(north, mules));
    assertEquals(List.of(name(1), name(3)), members(consortium.at("south"), mules));
    assertEquals(
        List.of("read_members " + groupOf(0)),
        north
            .audited("main", () -> List.of(mules, mules + "?brief=true").forEach(north::json))
            .stream()
            .map(line -> fields(line, "action", "subject"))
            .filter(line -> !line.startsWith("look_up"))
            .toList());
    JsonNode totals = north.json(mules + "/evidence").at("/totals/0");
    assertEquals("400.5", totals.path("received_here").decimalValue().stripTrailingZeros() + "");

    String unlisted = GROUPS + "/" + groupOf(HOMEBODY);
    assertEquals(SIZE, members(north, unlisted).size());
    hub.expect(404, unlisted);
    consortium.at("south").expect(404, unlisted);
    for (String absent : List.of("0", "40", "G2-1", "G1-999999999")) {
      north.expect(404, GROUPS + "/" + absent);
    }
    north.expect(400, GROUPS + "/F1-1");
    north.expect(404, GROUPS + "?cluster=99");
  }

  @Test
  @Order(2)
  void groupsWithAWatchedOrAlertedAccountComeFirstAtThatBankAloneThoughDismissedBefore() {
    List<String> ranked = ids(north, "");
    String watched = ranked.getLast();
    String account = members(north, GROUPS + "/" + watched).getFirst();
    north.expect(
        200, Request.postJson("/v1/watchlist/add?account=" + account, Map.of("note", "x")));
    String mules = GROUPS + "/" + groupOf(0);
    north.expect(200, Request.postJson(mules + "/dismiss", Map.of("note", "before the alert")));
    Request report = Request.postJson("/v1/traces", Map.of("transaction_id", "3-2", "reason", "x"));
    consortium.at("south").expect(202, report);
    Consortium.await(
        "north is alerted",
        () -> fields(north.json(mules), "attention").contains("2 accounts with an alert"));

    List<JsonNode> rows = north.json(GROUPS).path("groups").valueStream().toList();
    List<String> first =
        rows.stream().takeWhile(row -> row.has("attention")).map(row -> fields(row, "id")).toList();
    assertTrue(first.containsAll(List.of(watched, groupOf(0))), first::toString);
    assertEquals(first.size(), rows.stream().filter(row -> row.has("attention")).count());
    assertEquals(ranked, ids(north, "?sort=rank"));
    assertEquals(ranked, ids(consortium.at("hub"), ""));
  }

  @Test
  @Order(3)
  void anAnalystGetsFromAClusterAndFromAMuleToItsGroup() {
    String id = groupOf(0);
    try (Chromium browser = new Chromium(consortium.entry("north"))) {
      browser.open("#token=" + consortium.token("north", "analysis"), "Clustering 1");
      browser.link("Groups").click();
      browser.awaitHeading("Groups");
      assertThat(browser.page().locator("tbody")).containsText("with an alert");
      browser.photograph("groups");
      String cluster = fields(north.json(GROUPS + "/" + id), "cluster");
      browser.open("#/clusters/" + cluster, "Cluster " + cluster);
      browser.photograph("groups-of-a-cluster");
      browser.link(id).click();
      browser.awaitHeading("Group " + id);

      browser.link("Alerts").click();
      browser.awaitHeading("Alerts");
      browser.photograph("alerts-with-groups");
      browser.button("Open its group").last().click();
      browser.awaitHeading("Group " + id);

      lookUp(browser, MULE, id);
      assertThat(browser.card("Accounts at north").locator(".account"))
          .hasText(new String[] {name(0), name(4), MULE});
      assertThat(browser.card("Payments at north")).containsText("200.25");
      assertTrue(browser.download("Download members").contains(",'" + MULE + ","));
      assertTrue(browser.download("Download payments").contains(",2026-03-02,200.25,"));
      decide(browser, "Pin as a case");
      assertThat(browser.link(id + "@1")).isVisible();
      decide(browser, "Dismiss");
      assertThat(browser.card("Decisions")).containsText("Dismissed: " + NOTE);
      browser.photograph("group");
      assertEquals(List.of(id), ids(north, "?dismissed=only"));
      decide(browser, "Restore");
      assertThat(browser.card("Decisions")).containsText("Restored: " + NOTE);

      String unlisted = groupOf(HOMEBODY);
      lookUp(browser, name(HOMEBODY), unlisted);
      decide(browser, "Pin as a case");
      browser.link(unlisted + "@1").click();
      browser.awaitHeading("Case " + unlisted + "@1");
      assertThat(browser.card("Accounts at north").locator(".account")).hasCount(SIZE);
      browser.photograph("group-case");
      browser.link("Cases").click();
      assertThat(browser.page().locator("tbody tr")).hasCount(2);
      north.expect(200, "/v1/cases/" + unlisted + "@1");
    }
  }

  @Test
  @Order(4)
  void theExportHasWhatIsServed(@TempDir Path out) throws IOException {
    for (int account : List.of(0, HOMEBODY)) {
      String path = GROUPS + "/" + groupOf(account);
      north.expect(200, north.afterReading(path, path + "/pin", Map.of("note", "for the export")));
    }
    var extras = Set.of(Export.Extra.PARQUET, Export.Extra.SPREADSHEET);
    Export.write(
        consortium.cluster().client(), Link::observedBytes, 1, out, extras, Reporter.SILENT);
    String header = "rank,id,cluster,accounts,banks,kept,score";
    List<String> groups = new ArrayList<>(List.of(header));
    Set<String> members = new HashSet<>(Set.of("bank,account,group"));
    for (JsonNode row : consortium.at("hub").json(GROUPS).path("groups")) {
      groups.add(fields(row, header.split(",")).replace(' ', ','));
    }
    for (int first = 0; first < ACCOUNTS; first += SIZE) {
      String id = groupOf(first);
      for (int one = first; one < first + SIZE; one++) {
        members.add(String.join(",", bankOf(one), Cells.inert(name(one)), id));
      }
    }
    assertEquals(groups, Files.readAllLines(out.resolve("groups.csv")));
    List<String> written = Files.readAllLines(out.resolve("group_members.csv"));
    assertEquals(members.stream().sorted().toList(), written.stream().sorted().toList());
    assertTrue(Files.readString(out.resolve("case_members.csv")).contains(",'" + MULE + ","));
  }

  @Test
  @Order(5)
  void aDismissalLastsThroughRoundsAndRestartsUntilTheGroupHasChangedMuch() {
    String first = GROUPS + "/" + groupOf(0);
    north.expect(200, north.afterReading(first, first + "/dismiss", Map.of("note", "a family")));
    assertFalse(ids(north, "").contains(groupOf(0)));
    assertTrue(ids(consortium.at("south"), "").contains(groupOf(0)));

    int newcomer = 2 * ACCOUNTS;
    night(List.of(row(newcomer, 0, "200"), row(newcomer, 1, "200"), row(newcomer, 4, "200")));
    consortium.cluster().stop("north-1");
    consortium.cluster().start("north-1", Reporter.SILENT);
    String path = GROUPS + "/" + groupOf(0);
    assertTrue(members(north, path).contains(name(newcomer)));
    assertEquals(List.of(groupOf(0)), ids(north, "?dismissed=only"));
    north.expect(200, north.afterReading(path, path + "/restore", Map.of()));
    assertEquals(List.of(), ids(north, "?dismissed=only"));
    north.expect(200, north.afterReading(path, path + "/dismiss", Map.of("note", "again")));
    assertEquals(List.of(groupOf(0)), ids(north, "?dismissed=only"));

    List<String> rows = new ArrayList<>();
    for (int more = newcomer + 2; more <= newcomer + 10; more += 2) {
      for (int payee = 0; payee < SIZE; payee++) rows.add(row(more, payee, "200"));
      rows.add(row(more, newcomer, "200"));
    }
    night(rows);
    assertEquals(List.of(), ids(north, "?dismissed=only"));
    List<String> notes =
        north.json(GROUPS + "/" + groupOf(0)).path("notes").findValuesAsString("note");
    assertEquals(
        List.of("for the export", "a family", "", "again"),
        notes.subList(notes.size() - 4, notes.size()));
  }

  private static void lookUp(Chromium browser, String account, String group) {
    browser.link("Accounts").click();
    browser.awaitHeading("Find an account");
    browser.page().getByLabel("Account id").fill(account);
    browser.button("Look up").click();
    browser.link(group).click();
    browser.awaitHeading("Group " + group);
  }

  private static void decide(Chromium browser, String button) {
    browser.button(button).click();
    browser.page().locator("dialog textarea").fill(NOTE);
    browser.page().locator("dialog [type=submit]").click();
  }

  private String groupOf(int account) {
    Caller bank = consortium.at(bankOf(account));
    return bank.json(LATEST + "/accounts/" + name(account)).required("group").asString();
  }

  private static List<String> ids(Caller site, String query) {
    return site.json(GROUPS + query).path("groups").findValuesAsString("id");
  }

  private static List<String> members(Caller bank, String group) {
    return bank.json(group).path("members").findValuesAsString("account");
  }

  private static String name(int account) {
    return account == 2 ? "=" + MARKUP : "00" + account;
  }

  private static String bankOf(int account) {
    return account / SIZE == FAMILIES - 1 ? "north" : BANKS.get(account % 2);
  }

  private static String row(int payer, int payee, String amount) {
    return "%d-%d,%s,%s,%s,%s,%s,2026-03-02"
        .formatted(payer, payee, bankOf(payer), name(payer), bankOf(payee), name(payee), amount);
  }

  private void night(List<String> rows) {
    for (String bank : BANKS) {
      List<String> own = rows.stream().filter(row -> row.contains(bank)).toList();
      String csv =
          "transaction_id,from_bank,from_account,to_bank,to_account,amount,booking_date\n"
              + String.join("\n", own);
      consortium.save(bank, Request.transfers("k" + batches++, csv.getBytes(UTF_8)));
    }
    consortium.round(TOWNS);
    consortium.awaitGroups("hub", "north", "south");
  }
}

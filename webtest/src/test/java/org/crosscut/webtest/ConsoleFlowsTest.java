package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.lab.generate.Weeks;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * An analyst closes cases at a bank of three voters, which keeps two clusterings. The payments are
 * random, but for the cycle F1-1, the fan F1-2, a standing ring, and one small payment of "mule".
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleFlowsTest {
  private static final List<String> BANKS = List.of("bank0", "bank1");
  private static final ClusterSpec SPEC =
      new ClusterSpec(
          BANKS,
          new ClusterSpec.Size(3, 0),
          new ClusterSpec.Size(1, 0),
          0,
          false,
          false,
          new Policy(2, Weighting.COUNT, null, null),
          true,
          Set.of());
  private static final List<String> CYCLE =
      List.of("007", "abroad1", MARKUP, "abroad2", "=1+1", "abroad3", "a&b#c", "abroad4");

  /** It has more digits than a float. */
  private static final String HOP = "12345678901.234567891";

  private static final String NOTE = "=1+1 " + MARKUP + " a/b";

  /** Of random flows, the sizes of those whose picture loses an account, or overlaps two boxes. */
  private static final String SPOILED_PICTURES =
      """
      async () => {
        const { flowPicture } = await import('./console/picture.js');
        let seed = 1;
        const below = (limit) => (seed = (seed * 48271) % 2147483647) % limit;
        return [...Array.from({ length: 120 }, (_, i) => 2 + (i % 40)), 256].filter((size) => {
          const nodes = Array.from({ length: size }, () => ({ bank: 'b' }));
          const tree = nodes.slice(1).map((_, i) => (below(2) ? [i + 1, below(i + 1)] : [below(i + 1), i + 1]));
          const more = Array.from({ length: below(size) }, () => [below(size), below(size)]);
          const arrows = [...tree, ...more].filter(([a, b]) => a !== b)
            .map(([from, to]) => ({ from, to, payments: [] }));
          const picture = flowPicture({ manifest: { cuts: { b: {} } } }, { nodes, arrows });
          const boxes = [...picture.querySelectorAll('rect:last-of-type')]
            .map((box) => [box.x.baseVal.value, box.y.baseVal.value]);
          const meet = (a, b) => a !== b && Math.abs(a[0] - b[0]) < 132 && Math.abs(a[1] - b[1]) < 42;
          return picture.outerHTML.includes('NaN') || boxes.some((a) => boxes.some((b) => meet(a, b)))
            || nodes.some((_, n) => !picture.textContent.includes(`#${n}:`));
        });
      }\
      """;

  private final Consortium consortium = new Consortium(SPEC);
  private int batches;
  private String ring = "";

  @BeforeAll
  void firstNight() {
    Weeks weeks = Weeks.crossing(3000, BANKS.size(), 1);
    for (int bank = 0; bank < BANKS.size(); bank++) {
      for (byte[] csv : weeks.batches(bank, weeks.payments()).toList()) {
        consortium.save(BANKS.get(bank), Request.transfers("k" + batches++, csv));
      }
    }
    for (int n = 0; n < CYCLE.size(); n++) {
      pay(at(n, CYCLE.get(n)), at(n + 1, CYCLE.get((n + 1) % CYCLE.size())), HOP, 70 + n, 1);
    }
    IntStream.range(0, 7).forEach(n -> pay(at(0, "boss"), at(1, "heir" + n), "90000", 75, 1));
    IntStream.range(0, 4)
        .forEach(n -> pay(at(n, "r" + n), at(n + 1, "r" + (n + 1) % 4), "10.5", 3, 90));
    pay(at(0, "mule"), at(1, "friend"), "3", 80, 1);
    consortium.round(4);
    ring = consortium.at("bank0").json(LATEST + "/accounts/r0").required("ring").asString();
  }

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void theHubWarnsThatTheClustersAreNoiseAndListsFlowsWithNoAccounts() {
    try (Chromium browser = signIn("hub", 0)) {
      String warning = consortium.at("hub").json(LATEST).requiredAt("/solver/warning").asString();
      assertThat(browser.page().locator(".caution")).hasText(warning);
      browser.link("F1-1").click();
      browser.awaitHeading("Flow F1-1");
      assertThat(browser.card("Why it is listed")).containsText("comes back to where it began");
      assertThat(browser.card("The flow")).containsText("The hub knows no accounts");
      assertThat(browser.page().locator("main button")).hasCount(0);
    }
  }

  @Test
  @Order(1)
  void aFlowShowsItsWholeShapeAndOnlyThisBanksAccountsAndPayments() {
    try (Chromium browser = signIn("bank0", 0)) {
      browser.link("Flows").click();
      browser.page().getByLabel("Shape").selectOption("fan-out");
      assertThat(browser.page().locator("tbody a").first()).hasText("F1-2");
      browser.page().getByLabel("Flow id").pressSequentially(" f1-1\n");
      browser.awaitHeading("Flow F1-1");
      assertIsTheCycle(browser);
      assertTrue(browser.download("Download payments").contains(",2026-03-16," + HOP + ",1,F1-1,"));
      browser.photograph("flow");
      assertEquals(List.of(), browser.page().evaluate(SPOILED_PICTURES));
    }
  }

  @Test
  @Order(2)
  void decisionsAreMadeByKeyboardAndAudited() {
    List<String> actions =
        consortium.at("bank0").audited("main", this::decide).stream()
            .map(entry -> entry.path("action").asString())
            .filter(action -> !action.matches("(read|look_up)_.*"))
            .toList();
    assertEquals(List.of("pin", "dismiss", "pin", "dismiss", "restore", "watch"), actions);
    Caller analyst = consortium.at("bank0");
    analyst.expect(200, Request.postJson(LATEST + "/flows/1/pin", Map.of("note", NOTE)));
    analyst.expect(409, Request.postJson(LATEST + "/flows/1/pin", Map.of("note", "another")));
    analyst.expect(200, "/v1/cases/" + ring + "@1");
  }

  private void decide() {
    try (Chromium browser = signIn("bank0", 0)) {
      browser.open("#/flows/F1-1", "Flow F1-1");
      browser.button("Dismiss").press("Enter");
      browser.page().keyboard().press("Escape");
      assertThat(browser.button("Dismiss")).isFocused();
      answer(browser, "Pin as a case");
      assertThat(browser.link("F1-1@1")).isVisible();
      assertThat(browser.button("Pin as a case")).isFocused();
      answer(browser, "Dismiss");
      assertThat(browser.card("Decisions")).containsText("Dismissed: " + NOTE);
      assertThat(browser.button("Dismiss")).isFocused();
      browser.link("Next").click();
      browser.awaitHeading("Flow F1-2");

      browser.open("#/candidates/" + ring, "Candidate 1");
      answer(browser, "Pin as a case");
      assertThat(browser.link(ring + "@1")).isVisible();
      assertThat(browser.button("Pin as a case")).isFocused();
      answer(browser, "Dismiss");
      assertThat(browser.button("Restore")).isEnabled();
      browser.button("Restore").press("Enter");
      browser.page().keyboard().press("Shift+Tab");
      browser.page().keyboard().press("Enter");
      assertThat(browser.card("Decisions")).containsText("Restored");
      assertThat(browser.button("Restore")).isFocused();

      browser.page().keyboard().press("/");
      browser.awaitHeading("Find an account");
      browser.page().keyboard().type("mule\n");
      answer(browser, "Watch");
      assertThat(browser.link("Watched")).isFocused();
      browser.page().getByLabel("Account id").fill("a&b#c");
      browser.page().keyboard().press("Enter");
      browser.link("F1-1").click();
      browser.awaitHeading("Flow F1-1");
    }
  }

  @Test
  @Order(3)
  void casesOutlastTheirClusteringAndTheDiskOfTheVoterThatTookThem(@TempDir Path out)
      throws IOException {
    try (Chromium browser = signIn("bank0", 1)) {
      consortium.cluster().kill("bank0-1");
      Folders.delete(consortium.cluster().data("bank0-1"));
      for (int n = 0; n < CYCLE.size(); n++) {
        pay(at(n, CYCLE.get(n)), at(n + 1, CYCLE.get((n + 1) % CYCLE.size())), "-" + HOP, 80, 1);
      }
      browser.open("#/flows?dismissed=only", "Flows");
      assertThat(browser.page().locator("tbody tr")).containsText(NOTE);
      consortium.cluster().launch("bank0-1");
      Consortium.await("the emptied voter serves the case", this::servesTheCaseAndNeverDeniesIt);
      consortium.cluster().awaitHealthy(Consortium.PATIENCE);
      consortium.round(4);
      consortium.round(4);
      browser.open("#/watchlist", "Watchlist");
      browser.card("Watched accounts").locator("a").click();
      assertThat(browser.card("Accounts at bank0")).containsText("mule0.003.00Watched");
      answer(browser, "Pin as a case");
      browser.card("Decisions").locator("a").click();
      assertThat(browser.button("Unpin")).isVisible();
      browser.page().reload();
      assertThat(browser.card("Accounts at bank0")).containsText("mule0.003.00Watched");
      assertTrue(browser.download("Download members").contains(",mule,0,3,0,"));
      confirm(browser, "Unpin");
      browser.awaitHeading("Cases");
      browser.link("Watchlist").click();
      confirm(browser, "Remove");
      assertThat(browser.card("Watched accounts")).containsText("No account is watched");
    }
    try (Chromium browser = signIn("bank0", 0)) {
      browser.open("#/flows/F1-1?in=1", "Not found");
      browser.link("Open F1-1 in the newest clustering").click();
      browser.link("Pinned case F1-1@1").click();
      browser.awaitHeading("Case F1-1@1");
      assertIsTheCycle(browser);
      assertExportHas(browser.download("Download payments"), out);
      browser.link("Cases").click();
      browser.link(ring + "@1").click();
      assertThat(browser.card("Payments")).containsText("r0bank1945.0090");
      browser.photograph("pinned-ring");
      confirm(browser, "Unpin");
      browser.awaitHeading("Cases");
      assertThat(browser.page().locator("tbody tr")).containsText("F1-1@1cycle82" + NOTE);
    }
  }

  private boolean servesTheCaseAndNeverDeniesIt() {
    try {
      int status = consortium.at("bank0").get("/v1/cases/F1-1@1").status();
      assertNotEquals(404, status);
      return status == 200;
    } catch (UncheckedIOException notListening) {
      return false;
    }
  }

  private void assertExportHas(String payments, Path out) throws IOException {
    Export.write(
        consortium.cluster().client(),
        Link::observedBytes,
        3,
        out,
        Set.of(Export.Extra.PARQUET, Export.Extra.SPREADSHEET),
        Reporter.SILENT);
    List<String> rows = Files.readAllLines(out.resolve("case_payments.csv"));
    assertEquals(CYCLE.size(), payments.lines().filter(row -> row.contains(HOP)).count());
    assertTrue(rows.containsAll(payments.lines().toList()));
    assertTrue(rows.contains("bank0," + ring + "@1,bank0,r0,,bank1,,,,945,90"), rows::toString);
    assertTrue(Files.readString(out.resolve("cases.csv")).contains(",'" + NOTE + ",operator,"));
    assertTrue(Files.readString(out.resolve("case_members.csv")).contains("bank0,F1-1@1,'=1+1,"));
  }

  private static void assertIsTheCycle(Chromium browser) {
    Locator picture = browser.page().locator(".picture");
    assertThat(picture.locator(".node")).hasCount(CYCLE.size());
    assertThat(picture.locator(".node.own")).hasCount(CYCLE.size() / 2);
    assertThat(picture.locator(".arrow[marker-end]")).hasCount(CYCLE.size());
    assertThat(picture.locator(".label .name").first()).hasText("12,345,678,901.234567891");
    Locator rows = browser.card("Payments at bank0").locator("tbody tr");
    assertThat(rows).hasCount(CYCLE.size());
    assertThat(rows.nth(2).locator("td"))
        .containsText(new String[] {"18 Mar 2026", MARKUP, "bank1", "12,345,678,901.234567891"});
    assertFalse(browser.page().content().contains("abroad"));
  }

  private static void answer(Chromium browser, String button) {
    browser.button(button).press("Enter");
    browser.page().keyboard().type(NOTE);
    browser.page().keyboard().press("Tab");
    browser.page().keyboard().press("Enter");
  }

  private static void confirm(Chromium browser, String button) {
    browser.button(button).click();
    assertThat(browser.button("Cancel")).isFocused();
    browser.page().locator("dialog [type=submit]").click();
  }

  private Chromium signIn(String site, int node) {
    Chromium browser = new Chromium(consortium.entry(site), node);
    String newest = consortium.at(site).json(LATEST).path("id").asString();
    browser.open("#token=" + consortium.entry(site).token(), "Clustering " + newest);
    return browser;
  }

  private static String at(int bank, String account) {
    return BANKS.get(bank % 2) + "," + account;
  }

  private void pay(String payer, String payee, String amount, int day, int times) {
    String row = String.join(",", payer, payee, amount, Weeks.FIRST_DAY.plusDays(day) + "\n");
    String csv =
        "from_bank,from_account,to_bank,to_account,amount,booking_date\n" + row.repeat(times);
    BANKS.forEach(
        bank -> consortium.save(bank, Request.transfers("k" + batches++, csv.getBytes(UTF_8))));
  }
}

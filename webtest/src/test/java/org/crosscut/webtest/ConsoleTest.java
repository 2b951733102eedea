package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.crosscut.webtest.Published.K;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.ODD_IDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.Media;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.crosscut.protocol.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Published.Shared.class)
class ConsoleTest {
  private final Published cluster;

  ConsoleTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void theHubShowsTheClusteringItsTablesAndNoAccounts() {
    try (Chromium browser = new Chromium(cluster.entry("hub"))) {
      browser.open("#token=" + cluster.token("hub", "analysis"), "Clustering 2");
      assertTrue(browser.page().url().endsWith("/#/?in=2"), "the token must leave the address bar");
      readOverview(browser);
      sortAndPageByKeyboard(browser);
      browser.open("#/candidates/1", "Candidate 1");
      String reason = cluster.at("hub").json(LATEST + "/candidates/1").path("reason").asString();
      assertThat(browser.card("Why it ranks here")).containsText(reason);
      assertThat(browser.card("Members")).containsText("The hub knows no accounts");
      browser.open("#/rounds", "Rounds");
      assertThat(browser.page().locator("form")).hasCount(0);
      browser.link("Clustering 1").click();
      assertThat(browser.notices()).containsText("Clustering 2 is newer");
      browser.link("Clusters").click();
      assertThat(browser.page().locator("main")).containsText("Clustering 1 has " + K);
      browser.open("#/clusters/999999", "Not found");
      browser.open("#/accounts", "Not found");
    }
  }

  private void readOverview(Chromium browser) {
    Manifest manifest = cluster.at("hub").get(LATEST).as(Manifest.class);
    String transfers = String.format(Locale.ROOT, "%,d", manifest.cutOf("bank1").transfers());
    assertThat(browser.card("Cuts").locator("tr:has-text('bank1')")).containsText(transfers);
    long percent = Math.round(100.0 * manifest.bytes().total() / manifest.bytes().bound());
    assertThat(browser.page().locator(".figures")).containsText(percent + "% of the bound");
    assertThat(browser.card("Size against conductance").locator("circle.cluster")).hasCount(K);
    assertEquals(new Manifest.Solver(0, false, null), manifest.solver());
    assertThat(browser.page().locator("main"))
        .containsText("No cluster is weak. The spectral sketch did not run.");
    browser.photograph("overview");
    browser.card("What changed").getByText("+ " + Published.ISLANDS + " islands").click();
    browser.awaitHeading("Clusters");
    assertThat(browser.page().locator(".choices [aria-current]"))
        .hasText(new String[] {"All", "New"});
  }

  private void sortAndPageByKeyboard(Chromium browser) {
    Page page = browser.page();
    browser.open("#/clusters", "Clusters");
    browser.link("Volume").press("Enter");
    assertThat(page.locator("th[aria-sort=descending]")).hasText("Volume");
    page.keyboard().press("Enter");
    assertThat(page.locator("th[aria-sort=ascending]")).hasText("Volume");
    browser.photograph("clusters");
    browser.link("Next").press("Enter");
    assertThat(page.locator(".pager")).containsText("51–");
    JsonNode row =
        cluster.at("hub").json(LATEST + "/clusters?sort=volume&offset=50").at("/clusters/0");
    page.locator("tbody a").first().press("Enter");
    browser.awaitHeading("Island " + row.path("cluster").asInt());
    assertThat(browser.card("Bank mix").locator("li")).hasText(Pattern.compile("bank2.*100%"));
    page.goBack();
    assertThat(page.locator(".pager")).containsText("51–");
  }

  @Test
  void aBankFindsAccountsAndDrawsItsPartOfARingWithIdsAsText() {
    try (Chromium browser = new Chromium(cluster.entry("bank0"))) {
      signInAtTheThirdAttempt(browser);
      Page page = browser.page();
      page.keyboard().press("/");
      browser.awaitHeading("Find an account");
      String ring = "Candidate " + cluster.oddRing();
      assertThat(lookUp(browser, "0007")).containsText("Not in this clustering");
      for (String id : List.of("007", "..", "a+b", " padded ", "口座🏦", Published.MARKUP)) {
        assertThat(lookUp(browser, id)).containsText(ring);
        assertEquals(id, page.locator("tbody .account").first().textContent());
      }
      browser.photograph("accounts");
      browser.link(ring).first().click();
      browser.awaitHeading(ring);
      assertEquals(
          Set.copyOf(ODD_IDS),
          Set.copyOf(browser.card("Members").locator(".account").allTextContents()));
      assertThat(page.locator(".ring circle")).hasCount(ODD_IDS.size());
      assertThat(page.locator(".ring .pair")).hasCount(ODD_IDS.size());
      assertThat(page.locator("main img")).hasCount(0);
      browser.photograph("ring");
      String file = browser.download("Download members");
      assertTrue(file.contains("\nbank0,'=1+1,member,50000,50000,90000,0,2,"), file);
      assertTrue(browser.download("Download payments").contains("\nbank0,'=1+1,bank1,,90000,1,2,"));
      assertTrue(hidesRows(browser));
      page.emulateMedia(new Page.EmulateMediaOptions().setMedia(Media.PRINT));
      assertFalse(hidesRows(browser), "printing must keep every member and payment");
    }
  }

  private static boolean hidesRows(Chromium browser) {
    String script =
        "all => all.some(e => /auto|hidden/.test(getComputedStyle(e).overflowY) && e.scrollHeight > e.clientHeight + 1)";
    return Objects.equals(true, browser.page().locator("main *").evaluateAll(script));
  }

  @Test
  void nextFollowsTheListsFilterAndOrderAndBackReturnsToItsRow() {
    String list = "candidates?bank=bank2&sort=accounts&order=desc";
    List<String> names =
        cluster
            .at("hub")
            .json(LATEST + "/" + list)
            .path("candidates")
            .valueStream()
            .map(row -> "Candidate " + row.path("rank").asInt())
            .toList();
    try (Chromium browser = new Chromium(cluster.entry("bank2"))) {
      Page page = browser.page();
      browser.open("#token=" + cluster.token("bank2", "analysis"), "Clustering 2");
      browser.open("#/" + list, "Ring candidates");
      browser.link(names.getFirst()).click();
      for (String name : names) {
        browser.awaitHeading(name);
        if (!name.equals(names.getLast())) browser.link("Next").click();
      }
      assertThat(browser.link("Next")).hasCount(0);

      browser.open("#/clusters", "Clusters");
      Locator row = page.locator("tbody a").nth(45);
      String island = row.innerText();
      row.click();
      browser.awaitHeading(island);
      assertEquals(3, browser.download("Download accounts").lines().count());
      page.goBack();
      browser.awaitHeading("Clusters");
      assertThat(row).isFocused();
      assertThat(row).isInViewport();
    }
  }

  @Test
  void anAdminTokenLandsOnAPageThatItMaySee() {
    try (Chromium browser = new Chromium(cluster.entry("hub"))) {
      browser.open("#token=" + cluster.token("hub", "admin"), "Rounds");
      assertThat(browser.page().locator("header nav a"))
          .hasText(new String[] {"Rounds", "Clusterings"});
      assertThat(browser.page().getByLabel("Number of clusters")).isVisible();
    }
  }

  @Test
  void thePolicyForbidsMarkupFromStringsAndAllButTheNodesOwnFiles() {
    String policy =
        cluster.at("hub").get("/").headers().firstValue("Content-Security-Policy").orElse("");
    assertTrue(policy.startsWith("default-src 'none'; script-src 'self';"), policy);
    assertTrue(
        policy.contains("require-trusted-types-for 'script'") && !policy.contains("unsafe"),
        policy);
  }

  private void signInAtTheThirdAttempt(Chromium browser) {
    Page page = browser.page();
    browser.open("", "Sign in");
    enter(page, "gü€ss");
    assertThat(page.locator("main")).containsText("The token is not valid at this site.");
    browser.photograph("sign-in");
    enter(page, cluster.token("bank0", "ingest"));
    browser.awaitHeading("Not allowed");
    page.getByText("Sign out").click();
    page.reload();
    browser.awaitHeading("Sign in");
    enter(page, cluster.token("bank0", "analysis"));
    browser.awaitHeading("Clustering 2");
  }

  /** The row of the result. */
  private static Locator lookUp(Chromium browser, String id) {
    Locator rows = browser.card("Results").locator("tbody tr");
    int before = rows.count();
    enter(browser.page(), id);
    assertThat(rows).hasCount(before + 1);
    return rows.first();
  }

  /** Types where the focus is, as someone without a mouse would. */
  private static void enter(Page page, String text) {
    page.keyboard().insertText(text);
    page.keyboard().press("Enter");
  }
}

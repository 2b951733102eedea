package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Folders;
import org.crosscut.client.Reporter;
import org.crosscut.client.export.Export;
import org.crosscut.client.export.Export.Extra;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.Link;
import org.crosscut.site.NodeConfig.Policy;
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
 * The console while rings come and go. The first night has the rings a, b and c, in that order. In
 * the second, b merges into a without its account "stray", and c's payments are reversed.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleRingsTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final ClusterSpec SMALL = ClusterSpec.of(BANKS, 1);
  private static final Policy KEEP_THREE = new Policy(3, Weighting.AMOUNT, null, null);
  private static final ClusterSpec SPEC =
      new ClusterSpec(
          BANKS, SMALL.bank(), SMALL.hub(), 0, false, false, KEEP_THREE, true, Set.of());

  /** The figures and cells that are broken over lines, or reach out of their card or the window. */
  private static final String SPOILED_NUMBERS =
      """
      () => [...document.querySelectorAll('.figures dt + dd, td.numeric')].filter(e => {
        const text = document.createRange();
        text.selectNodeContents(e);
        const box = e.closest('.scroll, .figures > div').getBoundingClientRect();
        return text.getClientRects().length > 1
          || text.getBoundingClientRect().right > Math.min(box.right, innerWidth) + 1;
      }).map(e => e.textContent)\
      """;

  private final Consortium consortium = new Consortium(SPEC);
  private int batches;

  @BeforeAll
  void twoNights() {
    IntStream.range(0, 60).forEach(n -> pay("south,shopper" + n, "south,grocer", 10));
    cycle("a", 8, 5e7);
    cycle("b", 4, 4e7);
    pay("north,stray", "south,b1", 4e7);
    cycle("c", 4, 1e6);
    consortium.round(1);
    pay("north,stray", "south,b1", -4e7);
    bridges(5e7);
    cycle("c", 4, -1e6);
    consortium.round(1);
  }

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void aMergedRingsPageHasItsOwnPastAndNamesTheAccountThatLeft() {
    try (Chromium browser = signIn("north")) {
      browser.open("#/candidates/R1-2", "Candidate 1");
      assertThat(browser.page().locator(".caution"))
          .hasText(
              "R1-2 has merged into R1-1, which this page shows. R1-2 last had rank 2 in"
                  + " clustering 1. Of its 5 accounts, 1 is not in R1-1.");
      assertThat(browser.card("Why it ranks here")).containsText("4 accounts joined and 0 left");
      assertThat(browser.page().locator(".departed")).containsText("stray");
      assertTrue(browser.download("Download members").contains("north,stray,left_behind,"));
      browser.photograph("merged-ring");
      browser.open("#/candidates/R1-1", "Candidate 1");
      assertThat(browser.page().locator(".caution")).hasCount(0);
      assertThat(browser.page().locator(".departed")).containsText("stray");
    }
  }

  @Test
  @Order(1)
  void anExportHasEachBanksPaymentsOfTheEvidence(@TempDir Path out) throws IOException {
    Export.write(
        consortium.cluster().client(),
        Link::observedBytes,
        1,
        out,
        Set.of(Extra.PARQUET, Extra.SPREADSHEET),
        Reporter.SILENT);
    List<String> rows = Files.readAllLines(out.resolve("payments.csv"));
    assertEquals(
        "bank,from_bank,from_account,to_bank,to_account,amount,transfers,candidate",
        rows.getFirst());
    assertTrue(rows.contains("north,north,stray,south,,40000000,1,2"), rows::toString);
    assertTrue(rows.contains("south,south,c1,north,,1000000,1,3"), rows::toString);
    assertTrue(
        Files.readString(out.resolve("payments.spreadsheet.csv"))
            .contains("north,'stray,south,,4"));
  }

  @Test
  @Order(2)
  void noNumberIsBrokenOrCutOffAtAnyWidth() {
    try (Chromium browser = signIn("north")) {
      Map<String, String> pages =
          Map.of(
              "", "Clustering 2",
              "candidates", "Ring candidates",
              "candidates/1", "Candidate 1",
              "clusters", "Clusters",
              "clusters/1", "Island 1");
      for (int width : new int[] {1024, 768, 360}) {
        browser.page().setViewportSize(width, 800);
        pages.forEach((path, heading) -> {
          browser.open("#/" + path, heading);
          browser.photograph("width-" + width + "-" + path.replace('/', '-'));
          assertEquals(List.of(), browser.page().evaluate(SPOILED_NUMBERS), width + " " + path);
        });
      }
    }
  }

  @Test
  @Order(3)
  void aRingThatDroppedOutIsFoundByItsIdAndLeadsToItsLastListing() {
    JsonNode unlisted = consortium.at("hub").json(Published.LATEST + "/unlisted").path("rings");
    assertEquals(List.of("R1-2", "R1-3"), unlisted.findValuesAsString("id"));
    try (Chromium browser = signIn("south")) {
      browser.open("#/candidates", "Ring candidates");
      browser.link("2 no longer listed").click();
      browser.awaitHeading("No longer listed");
      assertThat(browser.page().locator("tbody tr").first()).containsText("R1-1");
      browser.photograph("unlisted");
      browser.link("Ring candidates").click();
      browser.page().getByLabel("Ring id").fill(" r1-3");
      browser.page().keyboard().press("Enter");
      browser.awaitHeading("R1-3 is not listed");
      browser.photograph("unlisted-ring");
      browser.link("rank 3 in clustering 1").click();
      browser.awaitHeading("Candidate 3");
    }
  }

  @Test
  @Order(4)
  void lookUpsOutlastARoundAndRingsComeBackUnderTheirIds() {
    try (Chromium browser = signIn("north")) {
      Page page = browser.page();
      assertThat(page).hasURL(Pattern.compile("#/\\?in=2$"));
      assertThat(page.locator(".changes a:not([href])").first()).hasCSS("opacity", "1");
      browser.link("Accounts").click();
      page.getByLabel("Account id").fill("b0");
      page.keyboard().press("Enter");
      assertThat(browser.card("Results")).containsText("R1-1");
      bridges(-5e7);
      cycle("c", 4, 1e6);
      consortium.round(1);
      browser.link("Clustering 3 is newer.").click();
      assertThat(page.locator(".heading")).containsText("clustering 3");
      assertThat(browser.card("Results").locator("tbody td"))
          .containsText(new String[] {"b0", "2", "R1-1"});

      browser.open("#/candidates?change=new_or_changed", "Ring candidates");
      assertThat(page.locator("tbody tr"))
          .containsText(new String[] {"R1-1changed", "R1-2returned", "R1-3returned"});
      browser.link("Candidate 3").click();
      assertThat(browser.card("Why it ranks here"))
          .containsText("not listed after clustering 1, where it had rank 3 and the same members");
    }
  }

  @Test
  @Order(5)
  void theButtonFollowsThePolicyAndATypedKOutlastsAnotherRound() {
    try (Chromium browser = signIn("hub")) {
      browser.open("#/rounds", "Rounds");
      Locator k = browser.page().getByLabel("Number of clusters");
      k.fill("2");
      consortium
          .at("hub")
          .expect(202, Request.postJson("/v1/rounds", Map.of("k", 1, "weights", "count")));
      assertThat(browser.link("Clustering 4")).isVisible();
      assertThat(browser.page().locator("main")).containsText("those of clustering 4");
      assertThat(k).hasValue("2");
      browser.page().getByText("Run a round").click();
      assertThat(browser.link("Clustering 5")).isVisible();
      JsonNode made = consortium.at("hub").json("/v1/clusterings/5");
      assertEquals("2 amount", made.path("k") + " " + made.path("weights").asString());
    }
  }

  @Test
  @Order(6)
  void aLinkToADisplacedClusteringLeadsOnToItsRing() {
    try (Chromium browser = signIn("hub")) {
      browser.open("#/candidates/2?in=3", "Candidate 2");
      assertThat(browser.page()).hasURL(Pattern.compile("#/candidates/R1-2\\?in=3$"));
      consortium.round(1);
      browser.page().reload();
      browser.link("Open R1-2 in the newest clustering").click();
      assertThat(browser.page().locator(".heading"))
          .containsText("in clustering 6. Its lasting id is R1-2");
    }
  }

  @Test
  @Order(7)
  void aHubThatHasLostItsDataRenamesNoRingListedOrNot() throws IOException {
    cycle("c", 4, -1e6);
    long before = consortium.round(1).id();
    consortium.cluster().down();
    Folders.delete(consortium.cluster().data("hub-1"));
    consortium.cluster().up(SPEC.forSmallGraphs(), Reporter.SILENT);
    cycle("c", 4, 1e6);
    consortium.round(1);
    JsonNode listed = consortium.at("hub").json(Published.LATEST + "/candidates");
    assertEquals(before, listed.path("since").asLong());
    assertEquals(List.of("R1-1", "R1-2", "R1-3"), listed.findValuesAsString("id"));
    assertEquals(List.of("steady", "steady", "returned"), listed.findValuesAsString("change"));
  }

  private Chromium signIn(String site) {
    Chromium browser = new Chromium(consortium.entry(site));
    String newest = consortium.at(site).json(Published.LATEST).path("id").asString();
    browser.open("#token=" + consortium.entry(site).token(), "Clustering " + newest);
    return browser;
  }

  private void bridges(double amount) {
    IntStream.range(0, 4).forEach(n -> pay(member("a", n), member("b", n), amount));
  }

  private void cycle(String ring, int size, double amount) {
    IntStream.range(0, size)
        .forEach(n -> pay(member(ring, n), member(ring, (n + 1) % size), amount));
  }

  private static String member(String ring, int n) {
    return BANKS.get(n % 2) + "," + ring + n;
  }

  private void pay(String payer, String payee, double amount) {
    String row = payer + "," + payee + "," + (long) amount;
    consortium.save(payer.substring(0, payer.indexOf(',')), Published.batch("k" + batches++, row));
  }
}

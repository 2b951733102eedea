package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.BoundingBox;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** The console from night to night. West's only member leaves a ring in the second. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleNightsTest {
  private static final List<String> BANKS = List.of("north", "south", "west");
  private static final ClusterSpec SMALL = ClusterSpec.of(BANKS, 1);
  private static final Policy KEEP_TWO = new Policy(2, Weighting.AMOUNT, null, null);

  private final Consortium consortium =
      new Consortium(
          new ClusterSpec(
              BANKS, SMALL.bank(), SMALL.hub(), 0, false, false, KEEP_TWO, true, Set.of()));

  @BeforeAll
  void twoNights() {
    pay(
        "north",
        "north,ann,south,till,90071992547409.06",
        "north,bob,south,till,9e13",
        "north,cat,south,till,9e13",
        "north,ann,north,bob,9e13",
        "north,ann,south,grocer,0.01");
    pay("west", "west,dan,south,till,9e13");
    pay(
        "south",
        IntStream.range(0, 40)
            .mapToObj("south,b%d,south,grocer,10"::formatted)
            .toArray(String[]::new));
    consortium.round(1);
    pay("west", "west,dan,south,till,-9e13");
    consortium.round(1);
  }

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void aBankSeesThatItsLastMemberLeftAndNoFilterIsHidden() {
    String list = "#/candidates?bank=west&change=new_or_changed";
    try (Chromium browser = signIn("west")) {
      browser.open(list, "Ring candidates");
      assertThat(browser.page().locator("tbody tr")).hasCount(1);
      browser.link("Candidate 1").click();
      assertThat(browser.card("Members")).containsText("dan");
      assertThat(browser.link("See those that have one."))
          .hasAttribute("href", Pattern.compile("change=new_or_changed"));
    }
    for (String site : List.of("north", "hub")) {
      try (Chromium browser = signIn(site)) {
        browser.open("#/candidates?bank=west&change=steady", "Ring candidates");
        assertThat(browser.page().locator(".choices:not([aria-label=Dismissed]) [aria-current]"))
            .hasText(new String[] {"With accounts at west", "Steady"});
      }
    }
  }

  @Test
  @Order(2)
  void amountsKeepEveryDigitAndNothingIsClippedOrOverlaps() {
    try (Chromium browser = signIn("north")) {
      Page page = browser.page();
      assertEquals(
          true,
          browser
              .card("Top ring candidates")
              .locator(".scroll")
              .evaluate("e => e.scrollWidth <= e.clientWidth"));
      page.setViewportSize(360, 700);
      browser.open("#/candidates/r1-1", "Candidate 1");
      assertThat(browser.card("Payments")).containsText("90,071,992,547,409.07");
      assertThat(browser.card("Members")).containsText("90,000,000,000,000.00");
      BoundingBox pager = requireNonNull(page.locator(".pager").boundingBox());
      assertTrue(pager.y + pager.height <= requireNonNull(page.locator("h1").boundingBox()).y);
    }
  }

  @Test
  @Order(3)
  void aBanksProgressGoesThroughTheStepsInOrder() {
    try (Chromium browser = signIn("north")) {
      Object steps =
          browser
              .page()
              .evaluate(
                  "async stages => { const { stepOf } = await import('./console/notices.js');"
                      + " return stages.map(stage => stepOf({ bank: true, stage })); }",
                  List.of("forming a team", "names", "align", "measure", "label table", "refine"));
      assertEquals(List.of(0, 1, 1, 1, 2, 3), steps);
    }
  }

  @Test
  @Order(4)
  void anAddressNamesItsClusteringAndLeadsOnWhenThatIsGone() {
    try (Chromium browser = signIn("north")) {
      Page page = browser.page();
      browser.open("#/clusters?kind=cluster", "Clusters");
      assertThat(page).hasURL(Pattern.compile("in=2"));
      consortium.round(1);
      assertThat(browser.link("Clustering 3 is newer."))
          .hasAttribute("href", "#/clusters?kind=cluster&in=3");
      browser.open("#/candidates/1?in=2", "Candidate 1");
      assertThat(browser.card("Why it ranks here")).containsText("rank 1");
      assertThat(browser.link("rank 1")).hasCount(0);

      browser.link("Accounts").click();
      browser.awaitHeading("Find an account");
      consortium.round(1);
      page.reload();
      browser.awaitHeading("Not found");
      browser.link("Accounts").click();
      assertThat(page.locator("main")).containsText("in clustering 4");
    }
  }

  @Test
  @Order(5)
  void aRequestsErrorGoesWithItsCause() {
    try (Chromium browser = signIn("hub")) {
      browser.open("#/rounds", "Rounds");
      consortium.cluster().link().cut("west");
      assertThat(browser.notices()).containsText("Cannot reach west");
      browser.page().getByText("Run a round").click();
      assertThat(browser.page().locator("form")).containsText("cannot reach west");
      consortium.cluster().link().heal("west");
      assertThat(browser.page().locator("form")).not().containsText("cannot reach");
    }
  }

  private Chromium signIn(String site) {
    Chromium browser = new Chromium(consortium.entry(site));
    String newest = consortium.at(site).json(Published.LATEST).path("id").asString();
    browser.open("#token=" + consortium.entry(site).token(), "Clustering " + newest);
    return browser;
  }

  private void pay(String bank, String... rows) {
    consortium.save(bank, Published.batch("key" + List.of(rows).hashCode(), rows));
  }
}

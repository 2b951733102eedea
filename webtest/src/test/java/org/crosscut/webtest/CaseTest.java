package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.crosscut.webtest.Caller.fields;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.Page;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.base.Weighting;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.site.NodeConfig.Policy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** An analyst follows one ring through several nights, at a site that keeps two clusterings. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CaseTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final ClusterSpec SMALL = ClusterSpec.of(BANKS, 1);
  private static final Policy KEEP_TWO = new Policy(2, Weighting.AMOUNT, null, null);
  private static final String RING = LATEST + "/candidates/R1-1";

  private final Consortium consortium =
      new Consortium(
          new ClusterSpec(
              BANKS, SMALL.bank(), SMALL.hub(), 0, false, false, KEEP_TWO, true, Set.of()));
  private final Caller north = consortium.at("north");
  private final Caller hub = consortium.at("hub");

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void aRingKeepsItsIdAtAllSitesAndItsBankSeesWhoJoinedAndLeft() {
    pay(
        "first",
        "north,ann,south,till,12345678.91",
        "north,ann,south,grocer,0.07",
        "north,bob,south,till,9000000",
        "north,cat,south,till,9000000",
        "south,till,north,ann,8000000.01",
        "north,ann,north,bob,7000000.5");
    pay(
        "shop",
        IntStream.range(0, 40)
            .mapToObj("south,buyer%d,south,grocer,10"::formatted)
            .toArray(String[]::new));
    pay("quiet", "north,p,south,q,50", "south,q,north,r,50", "north,r,north,p,50");
    consortium.round(1);
    pay("second", "north,cat,south,till,-9000000", "north,dan,south,till,9000000");
    pay("larger", "north,x,south,y,9e8", "south,y,north,z,9e8", "north,z,north,x,9e8");
    consortium.round(1);

    for (String site : List.of("north", "south", "hub")) {
      assertEquals(
          List.of("1 R2-1 2 new - 0 0", "2 R1-1 1 changed 1 1 1", "3 R1-2 1 steady 2 0 0"),
          candidates(site, ""));
      assertEquals(candidates(site, "").subList(0, 2), candidates(site, "?change=new_or_changed"));
    }
    JsonNode own = north.json(RING + "/members");
    assertEquals("[\"dan\"] [\"cat\"]", own.path("joined") + " " + own.path("left"));
    assertEquals("R1-1", north.json(LATEST + "/accounts/dan").path("ring").asString());
    north.expect(404, LATEST + "/candidates/R1-9");
  }

  private List<String> candidates(String site, String query) {
    String[] shown = {"rank", "id", "first_clustering", "change", "earlier_rank", "joined", "left"};
    JsonNode page = consortium.at(site).json(LATEST + "/candidates" + query);
    return page.path("candidates").valueStream().map(row -> fields(row, shown)).toList();
  }

  /** The 7 cents to the grocer count, so ann's total does not say which payee is a member. */
  @Test
  @Order(2)
  void theCaseFilesAreExactAndSingleOutNoAccountAtAnotherBank() {
    assertEquals(
        """
        bank,account,status,paid_here,received_here,paid_abroad,received_abroad,clustering,candidate,ring
        north,ann,member,7000000.5,0,12345678.98,8000000.01,2,2,R1-1
        north,bob,member,0,7000000.5,9000000,0,2,2,R1-1
        north,dan,joined,0,0,9000000,0,2,2,R1-1
        north,cat,left,,,,,2,2,R1-1
        """,
        north.get(RING + "/members.csv").text());
    assertEquals(
        """
        from_bank,from_account,to_bank,to_account,amount,transfers,clustering,candidate,ring
        north,ann,south,,12345678.98,2,2,2,R1-1
        north,bob,south,,9000000,1,2,2,R1-1
        north,dan,south,,9000000,1,2,2,R1-1
        south,,north,ann,8000000.01,1,2,2,R1-1
        north,ann,north,bob,7000000.5,1,2,2,R1-1
        """,
        north.get(RING + "/payments.csv").text());
  }

  @Test
  @Order(3)
  void theConsoleStaysInItsClusteringAndSaysWhenThatIsGone() {
    try (Chromium browser = new Chromium(consortium.entry("north"))) {
      Page page = browser.page();
      browser.open("#token=" + consortium.token("north", "analysis"), "Clustering 2");
      browser.link("2 new or changed").click();
      assertThat(page.locator("tbody tr")).hasCount(2);
      browser.photograph("candidates");
      browser.link("Candidate 2").click();
      assertThat(browser.card("Members").locator("tr:has-text('dan')")).containsText("joined");
      assertThat(browser.card("Members")).containsText("12,345,678.98");
      browser.photograph("case");
      browser.link("Ring candidates").click();
      browser.awaitHeading("Ring candidates");
      browser.link("Accounts").first().click();
      browser.awaitHeading("Find an account");

      roundByCount();
      assertTheFileSaysWhatIsMissing();
      page.goBack();
      browser.awaitHeading("Ring candidates");
      assertThat(browser.notices()).containsText("This is clustering 2. Clustering 3 is newer.");
      page.goForward();
      browser.awaitHeading("Find an account");
      roundByCount();
      page.getByLabel("Account id").fill("ann");
      page.keyboard().press("Enter");
      assertThat(page.locator("form")).containsText("this site keeps no clustering 2");
      assertThat(page.locator("main")).not().containsText("unknown");

      browser.link("Clusterings").click();
      assertThat(page.locator("tbody a")).hasText(new String[] {"Clustering 4", "Clustering 3"});
      for (String place : List.of("#/candidates", "#/candidates/1")) {
        page.navigate(page.url().replaceFirst("#.*", place));
        assertThat(page.locator("main")).containsText("payments among themselves");
        assertThat(page.locator("main")).not().containsText("money");
      }
    }
  }

  /** Clustering 1 is deleted, and with it the knowledge that dan joined and cat left. */
  private void assertTheFileSaysWhatIsMissing() {
    Consortium.await("clustering 1 is gone", () -> north.get("/v1/clusterings/1").status() == 404);
    String file = north.get("/v1/clusterings/2/candidates/R1-1/members.csv").text();
    assertEquals(
        List.of("member_or_joined", "member_or_joined", "member_or_joined", "left_unknown"),
        file.lines().skip(1).map(line -> line.split(",", -1)[2]).toList());
  }

  private void roundByCount() {
    Request round = Request.postJson("/v1/rounds", Map.of("k", 1, "weights", "count"));
    long id = hub.expect(202, round).json().path("id").asLong();
    consortium.cluster().client().awaitRound(id, Reporter.SILENT);
  }

  @Test
  @Order(4)
  void aRefusalBetweenTwoLooksReachesTheRoundsPageAndTheBanner() {
    try (Chromium browser = new Chromium(consortium.entry("hub"))) {
      browser.open("#token=" + consortium.token("hub", "admin"), "Rounds");
      browser
          .page()
          .evaluate(
              "Object.defineProperty(document, 'hidden', {get: () => window.away}); window.away = true");
      long id =
          hub.expect(202, Request.postJson("/v1/rounds", Map.of("k", 999)))
              .json()
              .path("id")
              .asLong();
      Consortium.await("it is refused", () -> hub.json("/v1/rounds/" + id).has("reason"));
      browser.page().evaluate("window.away = false");
      assertThat(browser.page().locator("tbody tr").first()).containsText(id + "refused");
      assertThat(browser.notices())
          .containsText("Stale. The last round was refused. The hub says: k = 999 is more than");
    }
    Consortium.await(
        "the bank knows why",
        () -> fields(north.json("/v1/status"), "stale_because").equals("refused"));
  }

  /** With south paused, north's part of the round cannot end by itself. */
  @Test
  @Order(5)
  void aBankThatIsCutOffShowsNoRoundAsRunning() {
    try (Chromium browser = new Chromium(consortium.entry("north"))) {
      browser.open("#token=" + consortium.token("north", "admin"), "Kept clusterings");
      String south = consortium.at("south").client().nodes().getFirst();
      consortium.cluster().pause(south);
      try {
        hub.expect(202, Request.postJson("/v1/rounds", Map.of("k", 1)));
        Consortium.await(
            "north computes", () -> !fields(north.json("/v1/status"), "stage").isEmpty());
        consortium.cluster().link().cut("north");
        assertThat(browser.notices()).containsText(Pattern.compile("Cannot reach .*hub"));
        assertThat(browser.notices()).not().containsText("running");
      } finally {
        consortium.cluster().resume(south);
      }
    }
  }

  private void pay(String key, String... rows) {
    for (String bank : BANKS) {
      String[] own =
          List.of(rows).stream().filter(row -> row.contains(bank)).toArray(String[]::new);
      if (own.length > 0) consortium.save(bank, Published.batch(key, own));
    }
  }
}

package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Feeds that stopped long ago: north's on 20 March 2020, and south's two days later. North watches
 * "mule", which passed money on to a non-member.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DatedFeedTest {
  private static final List<String> BANKS = List.of("north", "south");
  private static final Map<String, String> NOTE = Map.of("note", "a tip");
  private static final String WATCH = "/v1/watchlist/add?account=";

  private final Consortium consortium = new Consortium(ClusterSpec.of(BANKS, 1));
  private final Caller north = consortium.at("north");
  private int batches;

  @BeforeAll
  void twoNights() {
    pay(IntStream.range(0, 300).mapToObj("north,n%d,south,shop,10,2020-03-20"::formatted));
    pay(IntStream.range(0, 300).mapToObj("south,s%d,south,shop,10,2020-03-22"::formatted));
    pay(
        Stream.of(
            "south,boss,north,mule,9000,2020-03-18",
            "north,mule,offshore,x,9000.5,2020-03-19",
            "north,mule,offshore,x,-100.5,2020-03-20",
            "north,mule,offshore,x,77,2019-01-01",
            "offshore,y,north,mule,12.25,2020-03-10"));
    consortium.round(1);
    north.expect(200, Request.postJson(WATCH + "mule", NOTE));
    pay(Stream.of("north,n1,north,n2,10,2020-03-20"));
    consortium.round(1);
  }

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void aBankShowsItsNewestBookingAndNoOtherSiteLearnsIt() {
    for (String site : List.of("north", "south", "hub")) {
      assertEquals(
          Map.of("north", List.of("2020-03-20"), "south", List.of("2020-03-22"))
              .getOrDefault(site, List.of()),
          consortium.at(site).json(LATEST).findValuesAsString("newest_day"));
    }
    try (Chromium browser = signIn("north")) {
      assertThat(browser.page().locator(".heading"))
          .containsText("Transfers at north are booked up to 20 Mar 2020");
      assertThat(browser.page().locator("main")).containsText("Its feed may have stalled");
      browser.photograph("stalled");
      browser.open("#/clusterings", "Kept clusterings");
      assertThat(browser.page().locator("tbody tr").first()).containsText("20 Mar 2020");
    }
    try (Chromium browser = signIn("hub")) {
      assertThat(browser.page().locator("main"))
          .containsText("No new transfers since clustering 1: south.");
      assertThat(browser.page().locator("main")).not().containsText("Transfers up to");
    }
  }

  @Test
  @Order(2)
  void aWatchedFlowSaysWhatWentToNonMembersAndWhoseItIs() {
    String id = north.json(LATEST + "/accounts/mule").at("/flows/0").asString();
    assertEquals(
        "In the weeks that were searched, the account also paid 8,900.00 to non-members, and received 12.25 from them, which no flow shows.",
        north.json(LATEST + "/flows/" + id + "/evidence").path("omitted").asString());
    try (Chromium browser = signIn("north")) {
      browser.open("#/flows/" + id, "Flow " + id);
      assertThat(browser.card("Accounts at north")).containsText("paid 8,900.00 to non-members");
      assertThat(browser.card("The flow")).not().containsText("Every bank");
      assertThat(browser.page().locator(".node.watched")).containsText("mule");
      assertThat(browser.card("Payments at north")).containsText("1 payment");
      browser.photograph("watched");
    }
  }

  @Test
  @Order(3)
  void onlyAnAccountOfThisBankIsWatchedAndItNeedsNoClustering() {
    for (String stranger : List.of("shop", "boss", "s1", "mulle")) {
      north.expect(404, Request.postJson(WATCH + stranger, NOTE));
    }
    north.expect(200, Request.postJson(WATCH + "opened-today&unseen=true", NOTE));
    north.expect(200, Request.postJson(WATCH + "opened-today", NOTE));
    pay(Stream.of("south,boss,north,payee,5,2020-03-20", "offshore,y,north,saver,5,2020-03-20"));
    north.expect(200, Request.postJson(WATCH + "saver", NOTE));
    try (Chromium browser = signIn("north")) {
      browser.open("#/accounts", "Find an account");
      browser.page().keyboard().type("payee\n");
      browser.button("Watch").click();
      browser.page().keyboard().type("new");
      browser.page().keyboard().press("Control+Enter");
      assertThat(browser.link("Watched")).isVisible();
      browser.page().getByLabel("Account id").fill("unused");
      browser.page().keyboard().press("Enter");
      browser.button("Watch").click();
      browser.page().keyboard().type("opened today");
      browser.page().keyboard().press("Control+Enter");
      assertThat(browser.page().locator("dialog")).containsText("no payment names such an account");
      browser.button("Watch all the same").click();
      assertThat(browser.link("Watched")).hasCount(2);
    }
    assertEquals(
        List.of("mule", "opened-today", "saver", "payee", "unused"),
        north.json("/v1/watchlist").findValuesAsString("account"));
  }

  private Chromium signIn(String site) {
    Chromium browser = new Chromium(consortium.entry(site));
    browser.open("#token=" + consortium.entry(site).token(), "Clustering 2");
    return browser;
  }

  private void pay(Stream<String> rows) {
    List<String> all = rows.toList();
    for (String bank : BANKS) {
      String seen =
          all.stream().filter(row -> row.contains(bank)).collect(Collectors.joining("\n"));
      if (seen.isEmpty()) continue;
      String csv = "from_bank,from_account,to_bank,to_account,amount,booking_date\n" + seen;
      consortium.save(
          bank,
          Request.transfers("k" + batches++, csv.getBytes(UTF_8)).withHeader("Outsiders", "true"));
    }
  }
}

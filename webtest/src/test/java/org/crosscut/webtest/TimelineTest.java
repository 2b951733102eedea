package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/** Who holds a round up, and where its time went. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TimelineTest {
  private static final List<String> BANKS = List.of("east", "west");

  private final Consortium consortium =
      new Consortium(
          ClusterSpec.of(BANKS, 1)
              .withSizes(new ClusterSpec.Size(1, 0), new ClusterSpec.Size(3, 0))
              .withWan(ClusterSpec.DEFAULT_WAN_MBPS));

  @BeforeAll
  void publishOne() {
    for (String bank : BANKS) {
      String other = BANKS.get(1 - BANKS.indexOf(bank));
      String[] rows =
          IntStream.range(0, 400)
              .mapToObj(row ->
                  "%s,%d,%s,%d,10"
                      .formatted(bank, row % 40, row % 9 == 0 ? other : bank, row * 7 % 41))
              .toArray(String[]::new);
      consortium.save(bank, Published.batch("all", rows));
    }
    consortium.round(2);
  }

  @AfterAll
  void close() {
    consortium.close();
  }

  @Test
  void everyVoterNamesTheBankThatHoldsTheRoundUp() {
    consortium.cluster().setEnginePaused("west-1", true);
    long id = consortium.cluster().client().startRound(RoundRequest.of(2));
    try {
      SiteClient hub = consortium.cluster().client().hub();
      for (String voter : hub.nodes()) {
        Consortium.await(
            voter + " waits for west alone",
            () -> standing(hub, voter, id).path("waiting_for").toString().equals("[\"west\"]"));
      }
      JsonNode sites = consortium.at("hub").json("/v1/rounds/" + id).path("sites");
      assertEquals(List.of("east", "west", "hub"), List.copyOf(sites.propertyNames()));
      assertEquals("sparsify", sites.at("/hub/stage").asString());
      assertTrue(sites.at("/east/seconds").asDouble() > 0, sites.toString());
    } finally {
      consortium.cluster().setEnginePaused("west-1", false);
      awaitEnd(id);
    }
    assertTrue(consortium.at("hub").json("/v1/rounds/" + id).path("sites").isMissingNode());
  }

  @Test
  void aDoubleClickRunsOneRoundWhichTheConsoleShowsAndCancels() {
    try (Chromium browser = new Chromium(consortium.entry("hub"))) {
      browser.page().navigate(consortium.entry("hub").nodes().getFirst().url() + "/#/rounds");
      browser.page().getByLabel("Token").fill(consortium.entry("hub").token());
      browser.button("Sign in").click();
      browser.awaitHeading("Rounds");
      long id = consortium.at("hub").json("/v1/rounds").at("/rounds/0/id").asLong() + 1;
      List<String> posts = new ArrayList<>();
      browser
          .page()
          .onRequest(request -> {
            if (request.method().equals("POST")) posts.add(request.url().replaceAll(".*/v1/", ""));
          });
      consortium.cluster().setEnginePaused("west-1", true);
      try {
        browser.button("Run a round").dblclick();
        Locator running = browser.card("Round " + id + " is running");
        assertThat(running.locator("tr:has-text('waited for') td:first-child"))
            .hasText(new String[] {"west"});
        browser.button("Cancel the round").click();
        browser.photograph("running-round");
        browser.button("Cancel round " + id).click();
        assertThat(browser.card("History").locator("tbody tr").first())
            .containsText("cancelled by");
        assertThat(running).hasCount(0);
        assertEquals(List.of("rounds", "rounds/" + id + "/cancel"), posts);
      } finally {
        consortium.cluster().setEnginePaused("west-1", false);
        awaitEnd(id);
      }
    }
  }

  private void awaitEnd(long id) {
    Consortium.await(
        "round " + id + " has ended",
        () ->
            !consortium
                .at("hub")
                .get("/v1/rounds/" + id)
                .json()
                .path("state")
                .asString("running")
                .equals("running"));
  }

  private static JsonNode standing(SiteClient hub, String voter, long id) {
    try {
      return hub.ask(voter, Request.get("/v1/rounds/" + id)).json();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

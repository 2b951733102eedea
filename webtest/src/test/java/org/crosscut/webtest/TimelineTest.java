package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.RoundRequest;
import org.crosscut.client.http.SiteClient;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.protocol.timeline.Timeline;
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
      Consortium.await(
          "the hub waits for uploads",
          () -> standing(hub, "hub-1", id).at("/sites/hub/stage").asString("").equals("sparsify"));
      JsonNode sites = consortium.at("hub").json("/v1/rounds/" + id).path("sites");
      assertEquals(List.of("east", "west", "hub"), List.copyOf(sites.propertyNames()));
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

  @Test
  void aPublishedRoundsTimelineHasEverySiteAndOutlivesTheHub() {
    long id = consortium.round(2).id();
    String path = "/v1/rounds/" + id + "/timeline";
    Timeline timeline = consortium.at("hub").get(path).orFail().as(Timeline.class);
    assertEquals(
        List.of(1, 1, 3), timeline.sites().values().stream().map(Timeline.Site::machines).toList());
    assertTrue(
        site(timeline, "hub").shares().getOrDefault("no_work", 0.0) > 0, "idle voters count");
    assertTrue(
        requireNonNull(site(timeline, "west").roundTripSeconds()) >= 0.15, "the link takes 160 ms");
    Timeline.Phase read = phase(timeline, "banks", "read");
    assertEquals(2, read.machines());
    assertTrue(
        requireNonNull(read.last()) <= requireNonNull(phase(timeline, "hub", "score").last()),
        timeline.toString());
    assertTrue(requireNonNull(timeline.limit()).seconds() >= 8 * 0.15, timeline.toString());
    try (Chromium browser = new Chromium(consortium.entry("hub"))) {
      browser.open("#token=" + consortium.token("hub", "analysis"), "Clustering " + id);
      browser.open("#/rounds", "Rounds");
      browser.page().getByTitle("Where the time went").first().click();
      browser.awaitHeading("Round " + id);
      assertThat(browser.page().locator(".lanes span[title^='read:']")).hasCount(2);
      assertThat(browser.card("The limit")).containsText("to the farthest bank");
      browser.photograph("timeline");
    }

    String[] voters = {"hub-1", "hub-2", "hub-3"};
    Consortium.await(
        "each voter has saved it",
        () ->
            Stream.of(voters)
                .allMatch(voter -> savedText(voter, id).matches("(?s)(?=.*east-1).*west-1.*")));
    consortium.cluster().kill(voters);
    Stream.of(voters).forEach(consortium.cluster()::launch);
    consortium.cluster().awaitHealthy(Consortium.PATIENCE);
    Timeline later = consortium.at("hub").get(path).orFail().as(Timeline.class);
    assertEquals(2, phase(later, "banks", "read").machines());
    assertEquals(site(timeline, "west").cores(), site(later, "west").cores());
  }

  @Test
  void aRoundThatASilentBankEndsNamesIt() {
    consortium.cluster().setEnginePaused("west-1", true);
    long id = consortium.cluster().client().startRound(RoundRequest.of(2));
    String path = "/v1/rounds/" + id + "/timeline";
    consortium.cluster().pause("west-1");
    try {
      consortium.at("hub").expect(409, path);
      awaitEnd(id);
      Timeline timeline = consortium.at("hub").get(path).orFail().as(Timeline.class);
      assertEquals("refused", timeline.state());
      assertFalse(site(timeline, "west").measured());
      assertTrue(site(timeline, "west").silentSeconds() > 6, timeline.toString());
      assertEquals(List.of("hub"), phase(timeline, "hub", "sparsify").unfinished());
    } finally {
      consortium.cluster().resume("west-1");
      consortium.cluster().setEnginePaused("west-1", false);
      consortium.cluster().awaitHealthy(Consortium.PATIENCE);
    }
    Consortium.await(
        "east has told its times",
        () -> consortium.at("hub").json(path).at("/sites/east/measured").asBoolean());
    try (Chromium browser = new Chromium(consortium.entry("hub"))) {
      browser.page().navigate(consortium.entry("hub").nodes().getFirst().url() + "/#/rounds/" + id);
      browser.page().getByLabel("Token").fill(consortium.token("hub", "admin"));
      browser.button("Sign in").click();
      browser.awaitHeading("Round " + id);
      assertThat(browser.page().locator(".heading")).containsText("reach west");
      assertThat(browser.page().locator(".lanes .broken[title^='sparsify']")).hasCount(1);
      browser.page().setViewportSize(420, 800);
      browser.photograph("refused-timeline");
    }
  }

  private String savedText(String voter, long id) {
    Path file = consortium.cluster().data(voter).resolve("timelines", "%012d".formatted(id));
    try {
      return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Timeline.Site site(Timeline timeline, String name) {
    return requireNonNull(timeline.sites().get(name));
  }

  private static Timeline.Phase phase(Timeline timeline, String where, String stage) {
    return timeline.phases().stream()
        .filter(phase -> phase.where().equals(where) && phase.stage().equals(stage))
        .findAny()
        .orElseThrow();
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

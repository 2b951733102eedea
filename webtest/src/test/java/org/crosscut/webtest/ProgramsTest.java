package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** A program decides as it did with release 0.6, where a tag covered one kind of note. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProgramsTest {
  private static final String LEAD = LATEST + "/candidates/R1-1";
  private static final String CASE = "/v1/cases/R1-1@1";
  private static final String WATCH = "/v1/watchlist/add?account=";

  private final RingScene scene = new RingScene();
  private final Caller program = scene.at("north");
  private final Caller colleague = scene.as("north", "analysis");
  private int notes;

  @AfterAll
  void stop() {
    scene.close();
  }

  @Test
  @Order(1)
  void aWatchlistIsSetUpBeforeTheFirstLoadAndShowsWhichIdsNeverCame() {
    program.expect(200, call(WATCH + "a0"));
    program.expect(200, call(WATCH + "mistyped"));
    scene.night(List.of(scene.accounts(6)));
    program.expect(404, call(WATCH + "a1"));

    assertEquals(
        List.of("a0 -", "mistyped true"),
        program
            .json("/v1/watchlist")
            .path("accounts")
            .valueStream()
            .map(row -> Caller.fields(row, "account", "unseen"))
            .toList());
  }

  @Test
  @Order(2)
  void itsOwnNotesOnAnotherMatterLeaveItsTagGood() {
    String read = tag(program.get(LEAD));
    String dismissed = tag(program.expect(200, call(LEAD + "/dismiss", read)));
    String pinned = tag(program.expect(200, call(LEAD + "/pin", read)));
    program.expect(200, call(LEAD + "/restore", dismissed));
    program.expect(200, call(CASE + "/unpin", pinned));
    assertEquals(
        List.of("dismiss", "pin", "restore", "unpin"),
        program.json(LEAD).path("notes").findValuesAsString("action"));
  }

  @Test
  @Order(3)
  void noOtherNoteIsPassed() {
    String read = tag(program.get(LEAD));
    colleague.expect(200, call(LEAD + "/dismiss"));
    program.expect(412, call(LEAD + "/pin", read));

    // Analysts may share a token.
    read = tag(program.get(LEAD));
    String pinned = tag(program.expect(200, call(LEAD + "/pin", read)));
    program.expect(412, call(LEAD + "/dismiss", read));
    program.expect(200, call(LEAD + "/dismiss", "*"));
    program.expect(412, call(LEAD + "/restore", read));
    program.expect(200, call(LEAD + "/pin", "*"));
    program.expect(412, call(CASE + "/unpin", pinned));
  }

  @Test
  @Order(4)
  void theConsolePassesNoneAndNamesTheIdThatNeverCame() {
    try (Chromium browser = new Chromium(scene.entry("north"))) {
      browser.open("#token=" + scene.entry("north").token(), "Clustering 1");
      browser.open("#/watchlist", "Watchlist");
      assertThat(browser.page().locator("tr:has-text('no payment names')"))
          .containsText("mistyped");

      browser.open("#/candidates/R1-1", "Candidate 1");
      program.expect(200, Request.postJson(CASE + "/unpin", Map.of()).withHeader("If-Match", "*"));
      browser.button("Restore").click();
      browser.page().locator("dialog [type=submit]").click();
      assertThat(browser.button("Restore all the same")).isVisible();
    }
  }

  @Test
  @Order(5)
  @KnownBug("the reply to an unpinning shows the case, which is gone by the second")
  void theReasonsOfTwoWhoUnpinAreBothKept() {
    program.expect(200, call(LEAD + "/pin", "*"));
    colleague.expect(200, call(CASE + "/unpin", "*"));
    program.expect(200, call(CASE + "/unpin", "*"));
  }

  private Request call(String path) {
    return Request.postJson(path, Map.of("note", "note " + notes++));
  }

  private Request call(String path, String tag) {
    return call(path).withHeader("If-Match", tag);
  }

  private static String tag(Reply reply) {
    return reply.headers().firstValue("ETag").orElseThrow();
  }
}

package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.MARKUP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Two analysts at north have the same pages open. The bank begins at level 3. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ColleaguesTest {
  private static final String PLACES =
      """
      () => [...document.querySelectorAll('main :is(a, [data-asks], .action button)')]
        .map((one) => one.textContent + JSON.stringify(one.getBoundingClientRect()))
      """;

  private final RingScene scene = new RingScene(true);
  private final List<String> large = scene.accounts(10);
  private final List<String> small = scene.accounts(6);
  private Chromium ann;
  private Chromium bob;

  @BeforeAll
  void signIn() {
    scene.night(List.of(large, small));
    ann = new Chromium(scene.entry("north"));
    ann.open("#token=" + scene.entry("north").token(), "Clustering 1");
    bob = new Chromium(scene.entry("north"));
    bob.open("#token=" + scene.token("north", "analysis"), "Clustering 1");
  }

  @AfterAll
  void stop() {
    try (scene;
        Chromium _ = ann;
        Chromium _ = bob) {}
  }

  @Test
  @Order(1)
  void aColleaguesDecisionMovesNothingAndIsNotPassedUnseen() {
    openBoth("#/candidates/R1-1", "Candidate 1");
    bob.button("Dismiss").focus();
    Object places = bob.page().evaluate(PLACES);
    decide(ann, "Dismiss", "cleared " + MARKUP);
    assertThat(bob.card("Decisions")).containsText("Dismissed by operator: cleared " + MARKUP);
    assertThat(bob.button("Dismiss")).isFocused();
    assertEquals(places, bob.page().evaluate(PLACES));
    bob.photograph("news");

    submit(bob, "Pin as a case", "a mule");
    assertThat(dialog(bob)).containsText("Dismissed: cleared");
    bob.button("Pin as a case all the same").click();
    assertThat(notes(bob)).hasCount(2);
    assertThat(bob.button("Pin as a case")).isDisabled();
    bob.button("Restore").click();
    assertThat(dialog(bob)).containsText("Its note is deleted");
    bob.button("Cancel").click();
  }

  @Test
  @Order(2)
  void notesOfLevelThreeOutlastEveryLaterDecision() {
    scene.releaseLevel("north");
    openBoth("#/candidates/R1-1", "Candidate 1");
    decide(ann, "Restore", "on second thoughts");
    overrule(bob, "Restore", "me too", "Restored: on second thoughts");
    overrule(ann, "Pin as a case", "two mules", "Restored: me too");
    ann.link("R1-1@1").first().click();
    ann.awaitHeading("Case R1-1@1");
    decide(ann, "Unpin", "");
    overrule(bob, "Dismiss", "filed", "Unpinned R1-1@1");
    assertThat(notes(bob))
        .containsText(
            new String[] {
              "Dismissed: cleared " + MARKUP + "operator,",
              "Pinned as R1-1@1: a muleanalysis,",
              "Restored: on second thoughts",
              "Restored: me too",
              "Pinned as R1-1@1: two mules",
              "Unpinned R1-1@1operator,",
              "Dismissed: filed"
            });
    bob.photograph("notes");
    bob.page().setViewportSize(360, 700);
    bob.photograph("notes-narrow");
    bob.page().setViewportSize(1280, 800);
  }

  @Test
  @Order(3)
  void aNoteThatIsBeingTypedOutlastsEscapeAndAnotherPage() {
    ann.open("#/candidates/R1-2", "Candidate 2");
    ann.button("Pin as a case").click();
    ann.page().keyboard().type("half a thought");
    ann.page().keyboard().press("Escape");
    ann.open("#/candidates/R1-1", "Candidate 1");
    ann.button("Pin as a case").click();
    assertThat(dialog(ann).locator("textarea")).hasValue("");
    ann.open("#/candidates/R1-2", "Candidate 2");
    ann.button("Pin as a case").click();
    assertThat(dialog(ann).locator("textarea")).hasValue("half a thought");
    dialog(ann).locator("[type=submit]").click();
    assertThat(notes(ann)).containsText("half a thought");
  }

  @Test
  @Order(4)
  void bothNotesOnAWatchedAccountOutlastTheWatch() {
    openBoth("#/accounts", "Find an account");
    Stream.of(ann, bob).forEach(each -> lookUp(each, "a0"));
    assertThat(bob.button("Watch")).isVisible();
    decide(ann, "Watch", "a tip");
    overrule(bob, "Watch", "an alert", "Watched: a tip");
    lookUp(bob, "a3");
    decide(bob, "Watch", "its payee");
    ann.open("#/watchlist", "Watchlist");
    ann.photograph("watchlist");
    ann.button("Remove").last().click();
    dialog(ann).locator("[type=submit]").click();
    assertThat(ann.button("Remove")).hasCount(1);
    assertThat(ann.button("Remove")).not().isFocused();
    lookUp(bob, "a0");
    assertThat(bob.card("Results").locator("li"))
        .containsText(new String[] {"Watched: a tip", "Watched: an alert", "No longer watched"});
  }

  @Test
  @Order(5)
  void aClusterShowsItsDismissedRing() {
    String cluster = scene.at("north").json(LATEST + "/candidates/R1-1").path("cluster").asString();
    ann.open("#/clusters/" + cluster, "Island " + cluster);
    assertThat(ann.card("Ring candidates here").locator("tbody tr")).containsText("filed");
  }

  @Test
  @Order(6)
  void aRingThatMergedOrDroppedOutKeepsItsDecisions() {
    scene.night(List.of(Stream.concat(large.stream(), small.stream().skip(1)).toList()));
    assertEquals("R1-1", scene.at("north").json(LATEST + "/candidates/R1-2").path("id").asString());
    for (String id : List.of("R1-2", "R1-1")) {
      ann.open("#/candidates/" + id, "Candidate 1");
      assertThat(ann.card("Decisions")).containsText("It is pinned as R1-2@1.");
      assertThat(notes(ann).last()).containsText("half a thought");
    }
    submit(ann, "Pin as a case", "merged");
    ann.link("R1-1@2").click();
    ann.awaitHeading("Case R1-1@2");
    assertTrue(ann.download("Download summary").contains(",merged,operator,"));
    assertEquals(
        Set.of("member", "joined", "left_behind"),
        ann.download("Download members")
            .lines()
            .skip(1)
            .map(row -> row.substring(row.lastIndexOf(',') + 1))
            .collect(Collectors.toSet()));

    scene.night(List.of(large, small));
    ann.open("#/candidates/R1-2", "Candidate 2");
    assertThat(ann.card("Why it ranks here")).containsText("It split off from R1-1");
    scene.night(List.of());
    ann.open("#/candidates/R1-2", "R1-2 is not listed");
    assertThat(notes(ann)).containsText("Pinned as R1-2@1: half a thought");
  }

  private void openBoth(String fragment, String heading) {
    for (Chromium each : List.of(ann, bob)) {
      each.open("#/cases", "Cases");
      each.open(fragment, heading);
    }
  }

  private static void lookUp(Chromium browser, String account) {
    browser.page().getByLabel("Account id").fill(account);
    browser.page().keyboard().press("Enter");
    assertThat(browser.card("Results").locator("tbody .account").first()).hasText(account);
  }

  private static void submit(Chromium browser, String button, String note) {
    browser.button(button).click();
    dialog(browser).locator("textarea").fill(note);
    dialog(browser).locator("[type=submit]").click();
  }

  private static void decide(Chromium browser, String button, String note) {
    submit(browser, button, note);
    awaitDone(browser);
  }

  private static void overrule(Chromium browser, String button, String note, String warning) {
    submit(browser, button, note);
    assertThat(dialog(browser)).containsText(warning);
    browser.photograph("overruling");
    browser.button(button + " all the same").click();
    awaitDone(browser);
  }

  private static void awaitDone(Chromium browser) {
    assertThat(browser.page().locator("dialog, main[aria-busy]")).hasCount(0);
  }

  private static Locator dialog(Chromium browser) {
    return browser.page().locator("dialog");
  }

  private static Locator notes(Chromium browser) {
    return browser.card("Decisions").locator("li");
  }
}

package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Levels;
import org.crosscut.client.Tasks;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** Several analysts work at north, while rings change, banks come and go, and its level rises. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AnalystsTest {
  private static final int NIGHTS = 10;
  private static final int OPEN_TABS = 12;
  private static final String WATCHLIST = "/v1/watchlist";
  private static final int FIRST_NIGHT_AT_LEVEL_FOUR = 6;
  private static final List<String> CUSTOMERS = List.of("w0", "w1", "raced");

  private final RingScene scene = new RingScene(true);
  private final Caller north = scene.at("north");
  private final Random random = new Random(Long.getLong("seed", 1));

  /** By lead or account, the confirmed notes. Only at level 3 can one be removed, knowingly. */
  private final Map<String, Set<String>> standing = new HashMap<>();

  /** By id and clustering, as in {@code R1-1@3}. */
  private final Map<String, JsonNode> published = new HashMap<>();

  private final List<Tab> tabs = new ArrayList<>();
  private final Set<Integer> statuses = new HashSet<>();
  private int notes;
  private boolean keepsAll;

  /** A page as somebody read it once. {@code subject} is the path of the notes that it adds to. */
  private record Tab(
      String page, String subject, List<String> buttons, String tag, List<String> seen) {}

  @AfterAll
  void stop() {
    scene.close();
  }

  @Test
  @Order(1)
  void noNoteVanishesUnseenAndEveryPastAddsUp() {
    List<List<String>> rings =
        new ArrayList<>(Stream.generate(() -> scene.accounts(7)).limit(5).toList());
    scene.save(
        "north",
        Published.batch(
            "customers",
            CUSTOMERS.stream().map("north,%s,south,grocer,10"::formatted).toArray(String[]::new)));
    assertEquals(Levels.GUARDS, scene.levelOf("north"));
    List<String> dormant = rings.getFirst();
    for (int night = 1; night <= NIGHTS; night++) {
      if (night == 2) rings.remove(dormant);
      if (night == 3) scene.admit("east");
      if (night == 5) scene.leave("west");
      if (night == FIRST_NIGHT_AT_LEVEL_FOUR) scene.releaseLevel("north");
      keepsAll = night >= FIRST_NIGHT_AT_LEVEL_FOUR;
      if (night > 1) change(rings);
      if (night == 8) rings.add(dormant);
      List<String> ids = checkPasts(scene.night(rings));
      for (int step = 0; step < 40; step++) {
        if (tabs.isEmpty() || random.nextBoolean()) openOne(night, ids.get(random.nextInt(2)));
        press(tabs.get(random.nextInt(tabs.size())));
      }
    }
    standing.forEach((subject, all) -> assertEquals(all, Set.copyOf(notesIn(north.get(subject)))));
    assertTrue(statuses.containsAll(Set.of(200, 409, 412, 428)), statuses.toString());
  }

  /**
   * One ring gains an account and one loses one. Then one splits, or two merge but for an account.
   */
  private void change(List<List<String>> rings) {
    Collections.shuffle(rings, random);
    rings.set(0, both(rings.get(0), scene.accounts(1)));
    if (rings.get(1).size() > 6) rings.set(1, allButFirst(rings.get(1)));
    List<String> last = rings.removeLast();
    if (last.size() >= 12 || rings.size() < 3) {
      rings.add(both(last.subList(0, last.size() / 2), scene.accounts(3)));
      rings.add(both(last.subList(last.size() / 2, last.size()), scene.accounts(3)));
    } else {
      rings.add(both(rings.removeLast(), allButFirst(last)));
    }
  }

  private List<String> checkPasts(long clustering) {
    String base = "/v1/clusterings/" + clustering;
    JsonNode rows = north.json(base + "/candidates?dismissed=show").path("candidates");
    for (JsonNode row : rows) {
      published.put(row.path("id").asString() + "@" + clustering, row);
      if (!row.has("earlier_clustering")) continue;
      assertEquals(
          row.path("accounts").asInt(),
          earlier(row, "earlier_clustering").path("accounts").asInt()
              + row.path("joined").asInt()
              - row.path("left").asInt(),
          row.toString());
    }
    for (JsonNode row : north.json(base + "/unlisted").path("rings")) {
      assertEquals(
          earlier(row, "last_clustering").path("accounts_by_bank"), row.path("accounts_by_bank"));
    }
    for (String bank : north.json(base).path("cuts").propertyNames()) {
      north.expect(200, base + "/candidates?change=new_or_changed&bank=" + bank);
    }
    return rows.findValuesAsString("id").stream().sorted().toList();
  }

  private JsonNode earlier(JsonNode row, String field) {
    return Objects.requireNonNull(published.get(row.path("id").asString() + "@" + row.path(field)));
  }

  private void openOne(long clustering, String id) {
    if (random.nextInt(4) == 0) {
      String account = CUSTOMERS.get(random.nextInt(2));
      String own = LATEST + "/accounts/" + account;
      open(
          random.nextBoolean() ? own : WATCHLIST,
          own,
          WATCHLIST + "/add?account=" + account,
          WATCHLIST + "/remove?account=" + account);
    } else {
      String lead = "/v1/clusterings/" + clustering + "/candidates/" + id;
      String own = "/v1/leads/" + id + "/notes";
      open(lead, own, lead + "/dismiss", lead + "/dismiss", lead + "/restore", lead + "/pin");
    }
  }

  private void open(String page, String subject, String... buttons) {
    Reply reply = north.expect(200, page);
    String tag = reply.headers().firstValue("ETag").orElseThrow();
    tabs.add(new Tab(page, subject, List.of(buttons), tag, notesIn(reply)));
    if (tabs.size() > OPEN_TABS) tabs.remove(random.nextInt(OPEN_TABS));
  }

  private void press(Tab tab) {
    Reply page = north.get(tab.page);
    if (page.status() == 404) return;
    Set<String> before = standing.getOrDefault(tab.subject, Set.of());
    assertEquals(before, Set.copyOf(notesIn(north.get(tab.subject))), tab.subject);
    boolean isWhole = tab.page.equals(WATCHLIST);
    boolean isOffTheList = isWhole && !north.json(tab.subject).has("watched");
    assertTrue(isOffTheList || notesIn(page).containsAll(before), tab.page);

    String button = tab.buttons.get(random.nextInt(tab.buttons.size()));
    String note = "note " + notes++;
    Request call = Request.postJson(button, Map.of("note", note));
    boolean isBlind = random.nextInt(5) == 0;
    // Some colleagues share a token.
    Caller analyst = random.nextBoolean() ? north : scene.as("north", "analysis");
    Request ofTab = call.withHeader("If-Match", tab.tag).withHeader("Prefer", "handling=strict");
    Reply reply = analyst.ask(isBlind ? call : ofTab);
    statuses.add(reply.status());

    Set<String> after = Set.copyOf(notesIn(north.get(tab.subject)));
    boolean isDone = reply.status() == 200;
    for (String old : before) {
      assertTrue(
          after.contains(old) || (!keepsAll && isDone && !isBlind && tab.seen.contains(old)),
          button + " erased " + old);
    }
    boolean undoes = button.matches(".*/(restore|unpin|remove.*)");
    assertEquals(isDone && (!undoes || (keepsAll && !before.isEmpty())), after.contains(note));
    boolean isCurrent = tab.seen.equals(notesIn(page));
    if (!isBlind && isCurrent && (keepsAll || !button.endsWith("/pin"))) {
      assertTrue(isDone, reply.text());
    }
    if (!isBlind && !isCurrent && !isWhole) assertEquals(before, after, button + " passed a note");
    standing.put(tab.subject, after);
    if (isDone && button.endsWith("/pin")) {
      String path = "/v1/cases/" + reply.json().path("name").asString();
      open(path, tab.subject, path + "/unpin");
    }
  }

  private static List<String> notesIn(Reply reply) {
    return reply.json().findValuesAsString("note").stream().distinct().toList();
  }

  @Test
  @Order(2)
  void ofDecisionsThatRaceOneIsSaved() {
    List<Integer> replies =
        Tasks.map(
            IntStream.range(0, 8).boxed().toList(),
            n ->
                north
                    .ask(
                        Request.postJson(
                            "/v1/watchlist/add?account=raced", Map.of("note", "view " + n)))
                    .status());
    assertEquals(
        List.of(1, 7),
        Stream.of(200, 409).map(status -> Collections.frequency(replies, status)).toList());
    assertTrue(notesIn(north.get("/v1/watchlist")).contains("view " + replies.indexOf(200)));
  }

  @Test
  @Order(3)
  void theConsoleShowsAColleaguesNoteAndWhatBecameOfARing() {
    List<String> large = scene.accounts(10);
    List<String> small = scene.accounts(6);
    scene.night(List.of(large, small));
    String heir = ringOf(large);
    String absorbed = ringOf(small);
    scene.night(List.of(both(large, allButFirst(small))));
    try (Chromium browser = signIn("north")) {
      List<String> files = new ArrayList<>();
      for (String id : List.of(absorbed, heir)) {
        browser.open("#/cases", "Cases");
        browser.open("#/candidates/" + id, "Candidate 1");
        assertThat(browser.card("Why it ranks here")).containsText("5 accounts joined and 0 left");
        assertThat(member(browser, small.get(3))).containsText("joined");
        assertThat(member(browser, large.getFirst())).not().containsText("joined");
        assertThat(browser.page().locator(".departed"))
            .hasText(
                "Of %s, these did not come along: %s".formatted(absorbed, idOf(small.getFirst())));
        files.add(browser.download("Download members"));
      }
      assertEquals(files.getFirst(), files.getLast());
      assertThat(browser.page().locator(".figures")).containsText(Pattern.compile("Volume≈1[01]M"));
      decideBesideAColleague(browser, LATEST + "/candidates/" + heir);

      scene.night(List.of(both(large.subList(0, 6), allButFirst(small)), large.subList(6, 10)));
      browser.open("#/candidates/" + heir, "Candidate 1");
      assertThat(browser.card("Why it ranks here"))
          .containsText("It has split. Other parts are now " + ringOf(large.subList(6, 10)));
      scene.night(List.of());
      browser.open("#/candidates/" + absorbed, absorbed + " is not listed");
      assertThat(browser.card("Last listed")).containsText("It then merged into " + heir);
    }
  }

  private void decideBesideAColleague(Chromium browser, String lead) {
    Page page = browser.page();
    Locator dialog = page.locator("dialog");
    browser.button("Dismiss").click();
    dialog.locator("textarea").focus();
    page.keyboard().insertText("x".repeat(600));
    dialog.locator("[type=submit]").click();
    assertThat(dialog).containsText("the note has 600 characters");

    north.expect(
        200, Request.postJson(lead + "/dismiss", Map.of("note", "cleared under file 4711")));
    dialog.locator("textarea").fill("a family");
    dialog.locator("[type=submit]").click();
    assertThat(dialog).containsText("cleared under file 4711");
    assertThat(browser.button("Cancel")).isFocused();
    browser.photograph("conflict");
    browser.button("Dismiss all the same").click();
    assertThat(browser.card("Decisions").locator("li"))
        .containsText(new String[] {"Dismissed: cleared under file 4711", "Dismissed: a family"});

    north.expect(200, north.afterReading(lead, lead + "/dismiss", Map.of("note", "no family")));
    assertThat(browser.card("Decisions")).containsText("Dismissed by operator: no family");
  }

  @Test
  @Order(4)
  void theConsoleLeadsOnFromABankOrAClusteringThatIsGone() {
    List<String> ring = scene.accounts(6);
    long first = scene.night(List.of(ring));
    String list = "#/candidates?bank=east&in=";
    try (Chromium browser = signIn("hub")) {
      browser.open(list + first, "Ring candidates");
      Locator south = browser.page().locator(".legend .bank:text-is('south')");
      String colour = Objects.requireNonNull(south.getAttribute("style"));
      scene.admit("alpha");
      scene.leave("east");
      long second = scene.night(List.of(both(ring, List.of("alpha,newcomer"))));
      browser.link("Clustering " + second + " is newer.").click();
      browser.awaitHeading("east is not in clustering " + second);
      browser.link("Show this for all banks.").click();
      assertThat(south).hasAttribute("style", colour);

      try (Chromium newcomer = signIn("alpha")) {
        newcomer.open("#/candidates/1", "Candidate 1");
        assertThat(member(newcomer, "alpha,newcomer")).containsText("joined");
      }
      browser.open("#/rounds", "Rounds");
      assertThat(browser.page().locator("tbody tr").last())
          .containsText("Clustering 1, no longer kept");
      browser.open("#/candidates?bank=north&in=1", "Not found");
      assertThat(browser.link("Open this list in the newest clustering"))
          .hasAttribute("href", "#/candidates?bank=north");
    }
  }

  private Chromium signIn(String site) {
    Chromium browser = new Chromium(scene.entry(site));
    browser.open(
        "#token=" + scene.entry(site).token(), "Clustering " + north.json(LATEST).path("id"));
    return browser;
  }

  private static Locator member(Chromium browser, String account) {
    return browser.card("Members").locator("tr:has(.account:text-is('" + idOf(account) + "'))");
  }

  /** Its first account is north's. */
  private String ringOf(List<String> ring) {
    return north.json(LATEST + "/accounts/" + idOf(ring.getFirst())).required("ring").asString();
  }

  private static String idOf(String account) {
    return account.substring(account.indexOf(',') + 1);
  }

  private static List<String> both(List<String> one, List<String> other) {
    return Stream.concat(one.stream(), other.stream()).toList();
  }

  private static List<String> allButFirst(List<String> ring) {
    return ring.subList(1, ring.size());
  }
}

package org.crosscut.webtest;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.files.Disk;
import org.crosscut.client.Reporter;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.cluster.ClusterSpec;
import org.crosscut.cluster.LocalCluster;
import org.crosscut.protocol.control.Ended;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** One bank of three voters and a hub, from before the first round until the bank is lost. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LifetimeTest {
  private static final Request ROUND = Request.postJson("/v1/rounds", Map.of("k", 2));
  private static final int ACCOUNTS = 2000;

  /** Ids so long that a download's first part is sent before its last is read. */
  private static final String PREFIX = "x".repeat(100);

  private static final String LOOK_UP = Published.LATEST + "/accounts/" + PREFIX + 1;

  private final Consortium consortium =
      new Consortium(
          ClusterSpec.of(List.of("north"), 1)
              .withSizes(new ClusterSpec.Size(3, 0), new ClusterSpec.Size(1, 0)));
  private final LocalCluster cluster = consortium.cluster();
  private final Caller hub = consortium.at("hub");
  private final Caller bank = consortium.at("north");
  private final List<String> voters = bank.client().nodes();

  @AfterAll
  void stop() {
    consortium.close();
  }

  @Test
  @Order(1)
  void beforeTheFirstRoundNothingIsFound() {
    hub.expect(404, Published.LATEST);
    bank.expect(404, Published.LATEST + "/clusters");
    assertFalse(hub.metrics().containsKey("crosscut_clustering_id"));
    Stream<String> rows =
        IntStream.range(0, ACCOUNTS)
            .mapToObj(i -> "north,%s%d,north,%s%d,1".formatted(PREFIX, i, PREFIX, i % 2));
    consortium.save("north", Published.batch("two stars", rows.toArray(String[]::new)));
  }

  @Test
  @Order(2)
  void aRefusedRoundGivesItsReasonEverywhere() {
    hub.expect(202, Request.postJson("/v1/rounds", Map.of("k", ACCOUNTS + 1)));
    Consortium.await("it is refused", () -> hub.roundSteps().contains("round_refused 1 operator"));
    String reason = hub.json("/v1/rounds/1").path("reason").asString();
    assertTrue(hub.json("/v1/audit").findValuesAsString("reason").contains(reason));
    assertEquals(1, hub.metric("crosscut_round_refused"));
  }

  @Test
  @Order(3)
  void theConsoleFollowsARoundAndAnOutage() {
    try (Chromium browser = new Chromium(consortium.entry("hub"))) {
      browser.open("#token=" + consortium.entry("hub").token(), "No clustering yet");
      browser.link("Rounds").click();
      browser.page().getByLabel("Number of clusters").fill("2");
      voters.forEach(cluster::pause);
      try {
        browser.page().keyboard().press("Enter");
        assertThat(browser.notices()).containsText("A round is running");
      } finally {
        voters.forEach(cluster::resume);
      }
      browser.link("Clustering 2").click();
      browser.awaitHeading("Clustering 2");
      assertThat(browser.card("Top ring candidates")).containsText("No small group");
      cluster.link().cut("north");
      assertThat(browser.notices()).containsText("Stale. Cannot reach north.");
      browser.photograph("stale");
      cluster.link().heal("north");
      assertThat(browser.notices()).isEmpty();
      cluster.kill(hub.client().nodes().getFirst());
      assertThat(browser.notices()).containsText("This node does not answer.");
      browser.link("Rounds").click();
      browser.awaitHeading("No answer");
      cluster.start(hub.client().nodes().getFirst(), Reporter.SILENT);
      browser.awaitHeading("Rounds");
      browser.photograph("rounds");
    }
  }

  @Test
  @Order(4)
  void aSecondRoundConflictsWithOneThatIsRunning() {
    cluster.awaitHealthy(Consortium.PATIENCE);
    Request keyed = ROUND.withHeader("Idempotency-Key", "first");
    cluster.setEnginePaused("hub-1", true);
    voters.forEach(cluster::pause);
    long id;
    try {
      assertEquals(Ended.UNHEARD, hub.expect(503, keyed).detail());
      voters.forEach(cluster::resume);
      id = cluster.client().hub().send(keyed).orFail().json().path("id").asLong();
      hub.expect(202, keyed);
      hub.expect(409, ROUND);
      assertEquals("running", hub.json("/v1/rounds/" + id).path("state").asString());
    } finally {
      voters.forEach(cluster::resume);
      cluster.setEnginePaused("hub-1", false);
    }
    cluster.client().awaitRound(id, Reporter.SILENT);
    assertTrue(
        hub.expect(404, Published.LATEST + "/audit/sparsifier").detail().contains("--audit"));
  }

  @Test
  @Order(5)
  void eachStepOfARoundIsLoggedOnceAcrossACrash() {
    String node = hub.client().nodes().getFirst();
    cluster.kill(node);
    cluster.start(node, Reporter.SILENT);
    cluster.awaitHealthy(Consortium.PATIENCE);
    long last = consortium.round(2).id();
    Consortium.await(
        "it is logged", () -> hub.roundSteps().contains("round_published " + last + " operator"));
    assertEquals(2 * last, hub.roundSteps().size());
    assertEquals(2 * last, Set.copyOf(hub.roundSteps()).size());
  }

  @Test
  @Order(6)
  void noAccountIsShownWhileTheAuditLogCannotBeWritten() throws IOException {
    Path blocker = cluster.data(voters.getFirst()).resolve("audit");
    Path aside = Files.move(blocker, blocker.resolveSibling("audit-aside"));
    Files.createFile(blocker);
    bank.expect(503, LOOK_UP);
    bank.expect(503, LOOK_UP + "absent");
    bank.expect(503, Published.LATEST + "/labels");
    bank.expect(200, Published.LATEST);
    assertEquals(3, bank.metric("crosscut_audit_failures_total"));
    Files.delete(blocker);
    Files.move(aside, blocker);
    bank.expect(200, LOOK_UP);
  }

  @Test
  @Order(7)
  void aDownloadOfDamagedLabelsIsWholeOnceTheyAreCopiedAgain() throws IOException {
    String whole = bank.expect(200, Published.LATEST + "/labels").text();
    assertEquals(ACCOUNTS + 1, whole.lines().count());
    for (Path file : Disk.list(cluster.data(voters.getFirst()).resolve("files"))) {
      int name = Files.readString(file, ISO_8859_1).lastIndexOf(PREFIX);
      if (name >= 0) {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
          open.seek(name);
          open.write('n');
        }
      }
    }
    assertEquals(whole, bank.expect(200, Published.LATEST + "/labels").text());
  }

  @Test
  @Order(8)
  void withoutAQuorumBatchesAndRoundsAreUnavailable() {
    cluster.kill(voters.get(1), voters.get(2));
    Reply refusal = bank.expect(503, Published.batch("late", "north,a,north,b,1"));
    assertTrue(refusal.headers().firstValue("Retry-After").isPresent());
    Consortium.await(
        "the hub notices", () -> hub.metric("crosscut_site_reachable{peer=\"north\"}") == 0);
    assertEquals("cannot reach north", hub.expect(503, ROUND).detail());
    assertEquals(1, hub.metric("crosscut_stale"));
    assertTrue(hub.json(Published.LATEST).path("stale").asBoolean());
  }
}

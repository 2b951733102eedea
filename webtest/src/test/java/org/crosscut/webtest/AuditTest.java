package org.crosscut.webtest;

import static org.crosscut.webtest.Published.LATEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosscut.base.files.Disk;
import org.crosscut.client.http.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(Published.Shared.class)
class AuditTest {
  private final Published cluster;

  AuditTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void everyReadOfAccountsIsRecordedWithItsRefusals() {
    Caller analyst = cluster.as("bank0", "analysis");
    Instant began = Instant.now();
    List<JsonNode> entries =
        cluster
            .at("bank0")
            .audited(
                "main",
                () -> {
                  analyst.get(LATEST + "/accounts/007");
                  analyst.get("/v1/clusterings/1/accounts/nobody");
                  analyst.get(LATEST + "/labels");
                  analyst.get(LATEST + "/candidates/1/members");
                  analyst.get(LATEST + "/members");
                  analyst.get(LATEST + "/clusters");
                  analyst.get(LATEST + "/audit/pseudonyms");
                  cluster.as("bank0", "ingest").get(LATEST + "/accounts/7");
                });
    assertEquals(
        List.of(
            "look_up_account analysis 200 2 007 -",
            "look_up_account analysis 404 1 nobody -",
            "download_labels analysis 200 2 - -",
            "read_members analysis 200 2 - 1",
            "download_members analysis 200 2 - -",
            "download_pseudonyms analysis 403 - - -",
            "look_up_account ingest 403 - 7 -"),
        entries.stream()
            .map(e -> Caller.fields(e, "action", "by", "status", "round", "account", "candidate"))
            .toList());
    assertFalse(Instant.parse(entries.getFirst().path("at").asString()).isBefore(began));
    assertEquals("127.0.0.1", entries.getFirst().path("address").asString());
  }

  @Test
  void aDownloadsLineHasItsFilter() {
    Caller bank = cluster.at("bank0");
    List<String> paths = List.of("/labels?cluster=3", "/flow-payments?rank=1", "/labels");
    assertEquals(
        List.of("download_labels cluster=3", "download_flows rank=1", "download_labels -"),
        bank.audited("main", () -> paths.forEach(path -> bank.expect(200, LATEST + path))).stream()
            .map(line -> Caller.fields(line, "action", "filter"))
            .toList());
  }

  @Test
  void pagingEndsWithAnEmptyPageAndTheReadOfOthersLinesIsRecorded() {
    Caller bank = cluster.at("bank0");
    long after = bank.json("/v1/audit?limit=0").path("last").asLong();
    bank.get(LATEST + "/accounts/007");
    List<String> actions = new ArrayList<>();
    for (int page = 0; page < 10; page++) {
      for (JsonNode line : bank.json("/v1/audit?limit=1&after=" + after).path("entries")) {
        actions.add(line.path("action").asString());
        after = line.path("number").asLong();
      }
    }
    assertEquals(List.of("look_up_account", "read_audit_log"), actions);
  }

  @Test
  void aPlaceOfWhichNoReaderWasToldIsTakenForOneFromBeforeARollback() {
    Caller bank = cluster.at("bank0");
    long told = bank.json("/v1/audit?limit=0").path("last").asLong();
    bank.get(LATEST + "/accounts/007");
    bank.get(LATEST + "/accounts/007");
    bank.expect(409, "/v1/audit?after=" + (told + 1));
    bank.expect(409, "/v1/audit?after=" + (told + 1));
    bank.expect(200, "/v1/audit?after=" + told);
    bank.expect(200, "/v1/audit?after=" + (told + 1));
  }

  @Test
  void noRouteChangesASiteWhoseAuditLogFails() throws IOException {
    Caller bank = cluster.at("bank0");
    String pinned = "/v1/cases/" + Published.CASE;
    Request unpin = bank.afterReading(pinned, pinned + "/unpin", Map.of());
    for (String site : Published.SITES) {
      List<Request> changes = new ArrayList<>(changesAt(site));
      if (site.equals("bank0")) changes.add(unpin);
      changes.add(Request.postJson("/v1/level/hold", Map.of()));
      Path file = Disk.list(cluster.cluster().data(site + "-1").resolve("audit/main")).getLast();
      Path aside = Files.move(file, file.resolveSibling("aside"));
      Path inTheWay = Files.createDirectory(file.resolveSibling("9".repeat(16) + ".jsonl"));
      try {
        for (Request change : changes) {
          assertEquals(
              "this node cannot write its audit log; ask another",
              cluster.at(site).expect(503, change).detail());
        }
      } finally {
        Files.move(aside, file);
        Files.delete(inTheWay);
      }
      assertFalse(cluster.at(site).json("/v1/status").requiredAt("/level/held").asBoolean());
    }
    bank.expect(200, pinned);
  }

  @Test
  void everyChangeHasALineBeforeItAndOneWithItsStatus() {
    for (String site : Published.SITES) {
      for (Request change : changesAt(site)) {
        List<JsonNode> lines =
            cluster.at(site).auditLines("main", () -> cluster.at(site).ask(change));
        assertEquals(
            List.of(false, true),
            lines.stream().map(line -> line.has("status")).toList(),
            change.path());
      }
    }
  }

  /** Another test holds the description to the routes that a node has. */
  private List<Request> changesAt(String site) {
    return cluster.description().operationsAt(site).stream()
        .filter(call -> !call.method().equals("GET") && !call.path().equals("/v1/transfers"))
        .map(Description.Operation::example)
        .toList();
  }

  @Test
  void linesNameTheirSubjectsByLastingNames() {
    Caller bank = cluster.at("bank0");
    String ring = bank.json(LATEST + "/candidates/1").required("id").asString();
    Map<String, Request> calls =
        Map.of(
            ring,
            Request.postJson(LATEST + "/candidates/1/dismiss", Map.of()),
            "F1-1",
            Request.get(LATEST + "/flows/1/evidence"),
            "F9-9@9",
            Request.postJson("/v1/cases/f9-9@9/unpin", Map.of()),
            "nobody",
            Request.postJson("/v1/members/leave", Map.of("bank", "nobody")),
            "bank0-1",
            Request.postJson("/v1/voters/remove", Map.of("node", "bank0-1")),
            "2000000000",
            Request.putJson("/v1/names", "{\"limit\": 2000000000}"),
            Published.SOURCE,
            Request.putJson("/v1/sources/" + Published.SOURCE, Published.PROFILE));
    calls.forEach((subject, call) ->
        assertEquals(
            List.of(subject),
            bank.auditLines("main", () -> bank.ask(call)).stream()
                .map(line -> Caller.fields(line, "subject"))
                .distinct()
                .toList()));
  }

  @Test
  void aRefusedTokenLeavesItsAddressOnAnyRoute() {
    Runnable feed = () -> cluster.with("bank0", "old").expect(401, Published.batch("key"));
    assertEquals(
        "other_call POST /v1/transfers 127.0.0.1",
        Caller.fields(
            cluster.at("bank0").audited("anonymous", feed).getFirst(),
            "action",
            "subject",
            "address"));
  }

  @Test
  void repliesNameTheVotersThoughNoneWasAddedOrRemoved() {
    assertEquals(
        cluster.entry("bank0").nodes().getFirst().url(),
        cluster
            .at("bank0")
            .get("/v1/status")
            .headers()
            .firstValue("Crosscut-Voters")
            .orElseThrow());
  }

  @Test
  void callersWithoutATokenHaveATrailOfTheirOwn() {
    Runnable lookUp =
        () -> cluster.with("bank0", "guess").get(LATEST + "/accounts/" + "7".repeat(999));
    assertEquals(List.of(), cluster.at("bank0").audited("main", lookUp));
    JsonNode entry = cluster.at("bank0").audited("anonymous", lookUp).getFirst();
    assertEquals("- 401 " + "7".repeat(256), Caller.fields(entry, "by", "status", "account"));
  }

  @Test
  void theHubRecordsWhoAskedForEachRoundAndHowItEnded() {
    Caller hub = cluster.at("hub");
    assertEquals(
        List.of(
            "round_began 1 operator", "round_published 1 operator",
            "round_began 2 operator", "round_published 2 operator"),
        hub.roundSteps());
    Request round = Request.postJson("/v1/rounds", Map.of("k", 2));
    JsonNode entry = hub.audited("main", () -> cluster.as("hub", "analysis").ask(round)).getFirst();
    assertEquals("request_round analysis 403", Caller.fields(entry, "action", "by", "status"));
  }

  @Test
  void anAccountIdSentToTheHubByMistakeIsNotKept() throws IOException {
    for (Caller hub : List.of(cluster.at("hub"), cluster.with("hub", "PLANTED"))) {
      hub.get(LATEST + "/accounts/PLANTED");
      hub.get("/v1/clusterings/PLANTED/audit/sparsifier?account=PLANTED");
      hub.get("/v1/audit?after=PLANTED");
      hub.ask(Request.postJson("/v1/voters/remove", Map.of("node", "PLANTED")));
      hub.ask(Request.postJson("/v1/rounds", Map.of("k", 2, "method", "PLANTED")));
    }
    String node = cluster.entry("hub").nodes().getFirst().name();
    List<Path> files = new ArrayList<>(List.of(cluster.cluster().log(node)));
    for (Path trail : Disk.list(cluster.cluster().data(node).resolve("audit"))) {
      files.addAll(Disk.list(trail));
    }
    assertEquals(3, files.size());
    for (Path file : files) {
      assertFalse(Files.readString(file).contains("PLANTED"), file.toString());
    }
  }
}

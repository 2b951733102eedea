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

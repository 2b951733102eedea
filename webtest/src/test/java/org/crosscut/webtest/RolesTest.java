package org.crosscut.webtest;

import static org.crosscut.webtest.Published.LATEST;
import static org.crosscut.webtest.Published.SITES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosscut.client.http.Reply;
import org.crosscut.cluster.SiteTokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Published.Shared.class)
class RolesTest {
  private final Published cluster;

  RolesTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void eachCallAdmitsExactlyItsDocumentedRoles() {
    for (String site : SITES) {
      for (Description.Operation call : cluster.description().operationsAt(site)) {
        for (String role : List.of("ingest", "analysis", "admin")) {
          boolean allowed = call.roles().isEmpty() || call.roles().contains(role);
          int status = cluster.as(site, role).ask(call.example()).status();
          assertEquals(!allowed, status == 403, role + " at " + site + " " + call.route());
        }
      }
    }
  }

  @Test
  void onlyTheConsoleAndTheDescriptionAreOpenWithoutThisSitesToken() {
    for (String site : SITES) {
      for (String token : List.of("", "guess", cluster.entry("bank1").token())) {
        Set<String> open = new HashSet<>();
        for (Description.Operation call : cluster.description().operationsAt(site)) {
          if (cluster.with(site, token).ask(call.example()).status() != 401) {
            open.add(call.path());
          }
        }
        assertEquals(Set.of("/", "/console/{file}", "/v1/openapi.json", "/livez", "/readyz"), open);
      }
    }
  }

  @Test
  void accountsNeedAnalysisAndTheHubsTokenOpensNone() {
    String path = LATEST + "/accounts/007";
    Reply refusal = cluster.as("bank0", "admin").expect(403, path);
    assertEquals("this call needs a token for analysis", refusal.detail());
    cluster.as("bank0", "ingest").expect(403, path);
    Reply stranger = cluster.with("bank0", cluster.entry("hub").token()).expect(401, path);
    assertEquals(Optional.of("Bearer"), stranger.headers().firstValue("WWW-Authenticate"));
  }

  @Test
  void aRotatedTokenLastsForItsGraceAndNoLonger() {
    Caller first = cluster.as("bank2", "analysis");
    assertFalse(first.json("/v1/token").has("expires_at"));

    Caller second = rotated(Duration.ofHours(1));
    assertTrue(first.json("/v1/token").has("expires_at"));
    first.expect(200, LATEST);
    second.expect(200, LATEST);
    second.expect(403, "/v1/audit");

    Caller third = rotated(Duration.ZERO);
    first.expect(401, LATEST);
    second.expect(401, LATEST);
    third.expect(200, LATEST);
    cluster.as("bank2", "admin").expect(200, "/v1/audit");

    rotated(Duration.ofMillis(300));
    Consortium.await("the grace ends", () -> third.get(LATEST).status() == 401);
  }

  private Caller rotated(Duration grace) {
    return cluster.with(
        "bank2", SiteTokens.rotate(cluster.cluster().folder(), "bank2", "analysis", grace));
  }
}

package org.crosscut.webtest;

import static org.crosscut.webtest.Published.SITES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosscut.client.http.Request;
import org.crosscut.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@ExtendWith(Published.Shared.class)
class OpenApiTest {
  private final Published cluster;

  OpenApiTest(Published cluster) {
    this.cluster = cluster;
  }

  @Test
  void theDocumentedRoutesAreExactlyThoseOfTheServer() {
    Pattern timed = Pattern.compile("crosscut_http_request_seconds_count\\{route=\"(\\w+ .*)\"}");
    for (String site : SITES) {
      // A node lists each of its routes in its metrics from the start.
      Stream<String> served =
          cluster.at(site).metrics().keySet().stream()
              .map(timed::matcher)
              .filter(Matcher::matches)
              .map(match -> match.group(1));
      Stream<String> documented =
          cluster.description().operationsAt(site).stream().map(Description.Operation::route);
      assertEquals(documented.sorted().toList(), served.sorted().toList(), site);
    }
  }

  @Test
  void everyCallAnswersAsDescribedWhereItIsServedAndNowhereElse() {
    for (String site : SITES) {
      for (Description.Operation call : cluster.description().operations()) {
        int usual =
            switch (call.route()) {
              case "POST /v1/rounds", "POST /v1/members/admit", "POST /v1/members/leave" -> 400;
              case "POST /v1/rounds/{id}/cancel", "POST /v1/accept-loss" -> 409;
              case "POST /v1/voters/add", "POST /v1/voters/remove" -> 400;
              case "POST /v1/promote" -> 202;
              case String route when route.matches("POST .*/(watchlist/.*|dismiss|pin)") -> 400;
              case "POST /v1/traces" -> 400;
              case "POST /v1/cases/{case}/unpin", "GET /v1/traces/{id}" -> 404;
              default -> 200;
            };
        cluster.at(site).expect(call.servedAt(site) ? usual : 404, call.example());
      }
    }
  }

  @Test
  void everyDocumentedChoiceOfAQueryIsAcceptedAndNoOther() {
    int choices = 0;
    for (Description.Operation call : cluster.description().operationsAt("bank0")) {
      for (JsonNode parameter : call.text().path("parameters")) {
        String path = call.example().path() + "?" + parameter.path("name").asString("") + "=";
        for (JsonNode choice : parameter.at("/schema/enum")) {
          cluster.at("bank0").expect(200, path + choice.asString());
          cluster.at("bank0").expect(400, path + choice.asString() + "s");
          choices++;
        }
      }
    }
    assertTrue(choices > 0);
  }

  @Test
  void everyCallRefusesAParameterThatItDoesNotKnowOrGetsTwice() {
    for (String site : SITES) {
      for (Description.Operation call : cluster.description().operationsAt(site)) {
        Request usual = call.example();
        String path = usual.path() + (usual.path().contains("?") ? "&" : "?") + "colour=red";
        Request wrong =
            new Request(usual.method(), path, usual.headers(), usual.body(), usual.timeout());
        assertTrue(cluster.at(site).expect(400, wrong).detail().startsWith("colour is not"), path);
      }
    }
    cluster.at("bank0").expect(400, Published.LATEST + "/labels?cluster=1&cluster=2");
    cluster.at("bank0").expect(400, Published.LATEST + "/labels?cluster=%FF");
  }

  @Test
  void theCheckCatchesAFieldThatIsAddedMissingOrOfAnotherType() {
    JsonNode schema = Json.MAPPER.readTree("{\"$ref\": \"#/components/schemas/Manifest\"}");
    ObjectNode real = (ObjectNode) cluster.at("hub").json(Published.LATEST);
    ObjectNode deep = real.deepCopy();
    deep.withObject("/cuts/bank0").put("secret", 1);
    assertEquals(List.of(), cluster.description().violations(schema, real));
    for (JsonNode wrong :
        List.of(
            deep,
            real.deepCopy().put("extra", 1),
            real.deepCopy().without("k"),
            real.deepCopy().put("k", "8"))) {
      assertNotEquals(List.of(), cluster.description().violations(schema, wrong));
    }
  }

  @Test
  void theManualNamesEveryCall() throws IOException {
    String manual = Files.readString(Path.of("../docs/http.md"));
    for (Description.Operation call : cluster.description().operations()) {
      String route = call.route().replace("/v1/clusterings/{id}/", "…/");
      assertTrue(manual.contains("`" + route + "`"), route);
    }
  }
}

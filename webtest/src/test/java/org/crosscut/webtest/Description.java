package org.crosscut.webtest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The OpenAPI description, as something to hold replies to. */
record Description(JsonNode document) {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  /** One documented call. */
  record Operation(String method, String path, JsonNode text) {
    boolean servedAt(String site) {
      String kind = site.equals("hub") ? "hub" : "bank";
      return text.path("tags").valueStream().anyMatch(tag -> tag.asString().equals(kind));
    }

    /** Empty if it needs no token. */
    Set<String> roles() {
      return text.path("security")
          .valueStream()
          .map(way -> way.at("/token/0").asString())
          .collect(Collectors.toSet());
    }

    String route() {
      return method + " " + path;
    }

    /** A request that succeeds on the published cluster, except that a round's has no k. */
    Request example() {
      if (method.equals("PUT")) {
        return Request.putJson(
            path.replace("{source}", Published.SOURCE),
            switch (path) {
              case "/v1/names" -> "{\"limit\": 2000000000}";
              case "/v1/times" -> "{\"days\": 14}";
              default -> Published.PROFILE;
            });
      }
      if (method.equals("POST")) {
        return text.path("requestBody").path("content").has("text/csv")
            ? exampleBatch()
            : Request.postJson(
                path.replaceAll("\\{(id|rank|group)}", "1").replace("{case}", "F9-9@9"), Map.of());
      }
      String filled =
          path.replaceAll("\\{(id|rank|cluster|group)}", "1")
              .replace("{case}", Published.CASE)
              .replace("{lead}", "F1-1")
              .replace("{file}", "main.js")
              .replace("{source}", Published.SOURCE)
              .replace("{account}", "007");
      return Request.get(filled.endsWith("/accounts") ? filled + "?account=007" : filled);
    }

    private Request exampleBatch() {
      Request batch = Published.batch("example", "bank0,self,bank0,self,1");
      return new Request(path, batch.headers(), batch.body(), batch.timeout());
    }

    private boolean matches(Request request) {
      return method.equals(request.method())
          && request.path().matches(path.replaceAll("\\{\\w+}", "[^/?]+") + "(\\?.*)?");
    }
  }

  List<Operation> operations() {
    List<Operation> all = new ArrayList<>();
    document
        .path("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, text) ->
                all.add(new Operation(method.toUpperCase(Locale.ROOT), path, text))));
    return all;
  }

  List<Operation> operationsAt(String site) {
    return operations().stream().filter(operation -> operation.servedAt(site)).toList();
  }

  /** Fails unless the status, media type and body are all as described. */
  void check(String site, Request request, Reply reply) {
    String context = site + " " + request.path() + " gave " + reply.status();
    Optional<Operation> operation =
        operationsAt(site).stream().filter(each -> each.matches(request)).findFirst();
    JsonNode response =
        operation
            .map(found -> found.text.at("/responses/" + reply.status()))
            .orElse(document.at("/components/responses/NotFound"));
    assertFalse(response.isMissingNode(), context + ", which is not documented: " + reply.text());
    if (response.has("$ref")) {
      response = document.at(response.path("$ref").asString().substring(1));
    }
    String type = reply.headers().firstValue("Content-Type").orElse("").split(";")[0];
    assertTrue(response.path("content").has(type), context + " as " + type);
    if (type.equals("application/json")) {
      JsonNode schema = response.path("content").path(type).path("schema");
      assertEquals(List.of(), violations(schema, reply.json()), context + ": " + reply.text());
    }
  }

  /** Clients must allow for new fields, but the server must send none that is not documented. */
  List<String> violations(JsonNode schema, JsonNode value) {
    ObjectNode closed = (ObjectNode) schema.deepCopy();
    close(closed);
    JsonNode named = document.at("/components/schemas").deepCopy();
    named.forEach(Description::closeInside);
    closed.putObject("components").set("schemas", named);
    return SCHEMAS.getSchema(closed).validate(value).stream().map(Object::toString).toList();
  }

  private static void close(JsonNode schema) {
    if (schema instanceof ObjectNode object) {
      object.put("unevaluatedProperties", false);
      closeInside(object);
    }
  }

  private static void closeInside(JsonNode schema) {
    schema.path("properties").forEach(Description::close);
    close(schema.path("items"));
    close(schema.path("additionalProperties"));
  }
}

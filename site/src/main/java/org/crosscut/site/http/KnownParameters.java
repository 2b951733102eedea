package org.crosscut.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import org.crosscut.protocol.Json;
import tools.jackson.databind.JsonNode;

/**
 * Holds each query to the OpenAPI description. A filter that was ignored would return rows that the
 * caller takes for filtered, so a call refuses whatever it is not described to take.
 */
final class KnownParameters {
  private KnownParameters() {}

  /** Read on first use: most calls have no query, and a node's start need not wait for it. */
  private static final class Description {
    static final JsonNode DOCUMENT = read();

    private static JsonNode read() {
      try (InputStream file = Assets.class.getResourceAsStream(Assets.DESCRIPTION)) {
        return Json.MAPPER.readTree(file);
      } catch (IOException e) {
        throw new IllegalStateException("cannot read " + Assets.DESCRIPTION, e);
      }
    }
  }

  static void require(Route route, Context request) {
    String query = request.queryString();
    if (query == null || query.isEmpty()) {
      return;
    }
    List<String> known = of(route);
    request
        .queryParamMap()
        .forEach((name, values) -> {
          if (!known.contains(name)
              && !(name.isEmpty() && values.stream().allMatch(String::isEmpty))) {
            String takes = known.isEmpty() ? "none" : String.join(", ", known);
            throw new ApiError(
                400, name + " is not a parameter of this call, which takes " + takes);
          }
          if (!name.isEmpty() && values.size() != 1) {
            throw new ApiError(400, name + " must have one value, percent-encoded as UTF-8");
          }
        });
  }

  private static List<String> of(Route route) {
    JsonNode document = Description.DOCUMENT;
    return document
        .path("paths")
        .path(route.path())
        .path(route.method().name().toLowerCase(Locale.ROOT))
        .path("parameters")
        .valueStream()
        .map(p -> p.has("$ref") ? document.at(p.path("$ref").asString().substring(1)) : p)
        .filter(parameter -> parameter.path("in").asString().equals("query"))
        .map(parameter -> parameter.path("name").asString())
        .sorted()
        .toList();
  }
}

package org.crosscut.client.http;

import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import org.crosscut.client.Failure;
import org.crosscut.protocol.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What a node answered. */
public record Reply(String node, int status, HttpHeaders headers, byte[] body) {
  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** This reply if it succeeded; otherwise a {@link Failure} with the node's reason. */
  public Reply orFail() {
    if (!succeeded()) {
      throw new Failure(problem());
    }
    return this;
  }

  /** Whether its node is out of touch with its site, so that another may know better. */
  public boolean mayBeBehind() {
    return headers.firstValue("Crosscut-Behind").isPresent();
  }

  /** The id of the clustering that it is from, or 0. */
  long clustering() {
    return headers.firstValueAsLong("Crosscut-Clustering").orElse(0);
  }

  public JsonNode json() {
    return Json.MAPPER.readTree(body);
  }

  public <T> T as(Class<T> type) {
    return Json.read(body, type);
  }

  public String text() {
    return new String(body, StandardCharsets.UTF_8);
  }

  /** The reason in an error reply. */
  public String detail() {
    try {
      return json().path("detail").asString("no reason given");
    } catch (JacksonException notJson) {
      return "no reason given";
    }
  }

  String problem() {
    return node + " answered " + status + ": " + detail();
  }
}

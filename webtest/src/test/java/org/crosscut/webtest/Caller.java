package org.crosscut.webtest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosscut.client.http.Reply;
import org.crosscut.client.http.Request;
import org.crosscut.client.http.SiteClient;
import tools.jackson.databind.JsonNode;

/** Calls a site's first node with one token, and holds every reply to the description. */
record Caller(SiteClient client, Description description) {
  /** Without the check, for a request that never reaches a route. */
  Reply askUnchecked(Request request) {
    try {
      return client.ask(client.nodes().getFirst(), request.withTimeout(Consortium.PATIENCE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Reply ask(Request request) {
    Reply reply = askUnchecked(request);
    description.check(client.site(), request, reply);
    return reply;
  }

  Reply get(String path) {
    return ask(Request.get(path));
  }

  JsonNode json(String path) {
    return get(path).orFail().json();
  }

  Reply expect(int status, Request request) {
    Reply reply = ask(request);
    assertEquals(status, reply.status(), request.path() + ": " + reply.text());
    return reply;
  }

  Reply expect(int status, String path) {
    return expect(status, Request.get(path));
  }

  /** Reads a page, and gives the call that its reader would send. */
  Request afterReading(String page, String path, Object body) {
    String tag = expect(200, page).headers().firstValue("ETag").orElseThrow();
    return Request.postJson(path, body).withHeader("If-Match", tag);
  }

  /** Every sample, by its name and labels. */
  Map<String, Double> metrics() {
    return get("/metrics")
        .orFail()
        .text()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
  }

  double metric(String sample) {
    return metrics().getOrDefault(sample, 0.0);
  }

  /** The entries that the action adds to a trail of the audit log, apart from reads of the log. */
  List<JsonNode> auditLines(String trail, Runnable action) {
    long before = json("/v1/audit?limit=0&trail=" + trail).path("last").asLong();
    action.run();
    return json("/v1/audit?trail=" + trail + "&after=" + before)
        .path("entries")
        .valueStream()
        .filter(entry -> !entry.path("action").asString().equals("read_audit_log"))
        .toList();
  }

  /** Of those, one for each call: that with its status. */
  List<JsonNode> audited(String trail, Runnable action) {
    return auditLines(trail, action).stream().filter(entry -> entry.has("status")).toList();
  }

  /** The audit log's steps of rounds, each as "action round by". */
  List<String> roundSteps() {
    return json("/v1/audit?limit=100000")
        .path("entries")
        .valueStream()
        .map(entry -> fields(entry, "action", "round", "by"))
        .filter(step -> step.startsWith("round_"))
        .toList();
  }

  /** Some of an object's fields on one line, with a dash for each that is absent. */
  static String fields(JsonNode object, String... names) {
    return Stream.of(names)
        .map(name -> object.has(name) ? object.path(name).asString() : "-")
        .collect(Collectors.joining(" "));
  }
}

package org.crosscut.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.crosscut.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call, apart from its node and token.
 *
 * @param path from {@code /v1}, already escaped
 * @param timeout how long one node may take to begin its reply
 */
public record Request(
    String method,
    String path,
    Map<String, String> headers,
    byte @Nullable [] body,
    Duration timeout) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A POST if it has a body, and otherwise a GET. */
  static final String TRANSFERS = "/v1/transfers";

  public Request(
      String path, Map<String, String> headers, byte @Nullable [] body, Duration timeout) {
    this(body == null ? "GET" : "POST", path, headers, body, timeout);
  }

  public static Request putJson(String path, String json) {
    return new Request(
        "PUT", path, Map.of("Content-Type", "application/json"), json.getBytes(UTF_8), TIMEOUT);
  }

  public static Request get(String path) {
    return new Request(path, Map.of(), null, TIMEOUT);
  }

  public static Request postJson(String path, Object value) {
    return new Request(
        path, Map.of("Content-Type", "application/json"), Json.write(value), TIMEOUT);
  }

  /** A batch of transfers: CSV with its header. */
  public static Request transfers(String key, byte[] csv) {
    return new Request(
        TRANSFERS, Map.of("Content-Type", "text/csv", "Idempotency-Key", key), csv, TIMEOUT);
  }

  public Request withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Request(method, path, more, body, timeout);
  }

  public Request withTimeout(Duration other) {
    return new Request(method, path, headers, body, other);
  }
}

package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A change as Debezium wraps it, with or without Kafka Connect's schema around that.
 *
 * @param row the JSON of the row after the change, or of a deleted one before it
 * @param fields its operation and its place in the log, by their paths
 */
record Envelope(byte[] row, Map<String, String> fields) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final List<String> POSITIONS = List.of("lsn", "change_lsn", "scn");

  /** One JSON object's fields: each value's text, and each inner object's bytes. */
  record Members(Map<String, String> values, Map<String, byte[]> objects) {
    /** Of its payload, if it has a schema. */
    static Members of(byte[] object) {
      Members all = new Members(new HashMap<>(), new HashMap<>());
      try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), object)) {
        json.nextToken();
        for (String name = json.nextName(); name != null; name = json.nextName()) {
          JsonToken token = json.nextToken();
          int from = (int) json.currentTokenLocation().getByteOffset();
          json.skipChildren();
          if (token == JsonToken.START_OBJECT) {
            int to = (int) json.currentTokenLocation().getByteOffset() + 1;
            all.objects.put(name, Arrays.copyOfRange(object, from, to));
          } else if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
            all.values.put(name, json.getString());
          }
        }
      }
      byte[] payload = all.objects.get("payload");
      return payload != null && all.objects.containsKey("schema") ? of(payload) : all;
    }
  }

  /** Null if the object is none. Most are told by their text alone. */
  static @Nullable Envelope of(byte[] object) {
    String text = new String(object, UTF_8);
    if (!text.contains("\"op\"") || !text.contains("\"after\"")) return null;
    Members outer = Members.of(object);
    String operation = outer.values.get("op");
    byte[] row =
        outer.objects.getOrDefault(
            "after", "d".equals(operation) ? outer.objects.get("before") : null);
    if (operation == null || row == null || outer.values.containsKey("amount")) return null;
    Map<String, String> fields = new TreeMap<>(Map.of("op", operation));
    byte[] source = outer.objects.get("source");
    if (source != null) {
      Members.of(source)
          .values
          .forEach((name, value) -> {
            if (POSITIONS.contains(name)) fields.put("source." + name, value);
          });
    }
    return new Envelope(row, fields);
  }
}

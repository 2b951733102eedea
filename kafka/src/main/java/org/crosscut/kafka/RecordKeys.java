package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.ChangeColumns;
import org.crosscut.ledger.rows.Column;
import org.crosscut.ledger.rows.Layout;
import org.crosscut.ledger.rows.Profile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Finds a source's row key in a record's own key, which is all that a tombstone has. */
final class RecordKeys {
  private static final String STRUCT = "Struct{";

  /** The source's names for the columns of the row key. */
  final List<String> names;

  RecordKeys(Profile profile) {
    names = profile.rowKey().stream().map(name -> asDeclared(name, profile)).toList();
  }

  private static String asDeclared(String name, Profile profile) {
    return Stream.of(Column.values())
        .filter(column -> column.toString().equals(name))
        .map(column -> profile.columns().getOrDefault(column, name))
        .findFirst()
        .orElse(name);
  }

  /** Whether it is a value with no field's name. */
  static boolean isLone(byte @Nullable [] key) {
    return key != null
        && key.length > 0
        && key[0] != '{'
        && !new String(key, UTF_8).startsWith(STRUCT);
  }

  /**
   * One value for each of the names, or none if the key has not all. It may be a JSON object, a
   * Struct as Kafka Connect writes one as text, or the value itself.
   */
  List<String> read(byte @Nullable [] key) {
    String text = key == null ? "" : new String(key, UTF_8);
    if (key == null || text.chars().anyMatch(each -> each < ' ' && !Character.isWhitespace(each))) {
      return List.of();
    }
    Map<String, String> fields = new HashMap<>();
    if (text.startsWith("{")) {
      try {
        fields.putAll(Envelope.Members.of(key).values());
      } catch (JacksonException _) {
        return List.of();
      }
    } else if (text.startsWith(STRUCT) && text.endsWith("}")) {
      for (String part : text.substring(STRUCT.length(), text.length() - 1).split(",", -1)) {
        int sign = part.indexOf('=');
        if (sign < 0) return List.of();
        fields.put(part.substring(0, sign), part.substring(sign + 1));
      }
    } else {
      return names.size() == 1 ? List.of(text.replaceFirst("^\"(.*)\"$", "$1")) : List.of();
    }
    List<String> values =
        names.stream()
            .flatMap(name ->
                fields.entrySet().stream().filter(field -> isCalled(field.getKey(), name)).limit(1))
            .map(Map.Entry::getValue)
            .toList();
    return values.size() == names.size() ? values : List.of();
  }

  private static boolean isCalled(String field, String name) {
    return ChangeColumns.own(field).equals(ChangeColumns.own(name))
        || (name.equals(ChangeColumns.BY_ID) && Layout.namesIds(field));
  }
}

package org.crosscut.ledger.rows;

/** How rows arrive, which decides how their sender can declare something. */
public enum Medium {
  FILE,
  BATCH;

  /** How to give a {@link Profile}'s field a value. */
  String declare(String field, String value) {
    return this == FILE
        ? "--" + field.replace('_', '-') + " " + forShell(value)
        : "\"%s\": \"%s\" in the source's profile".formatted(field, value);
  }

  /** The same, for one entry of a field that is a map. */
  String declare(String field, Object key, String value) {
    return this == FILE
        ? declare(field, key + "=" + value)
        : "\"%s\": {\"%s\": \"%s\"} in the source's profile".formatted(field, key, value);
  }

  String skipIncomplete() {
    return this == FILE
        ? "--skip incomplete"
        : "\"skip\": [\"incomplete\"] in the source's profile";
  }

  private static String forShell(String word) {
    return word.matches("[\\w=:./+-]*") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}

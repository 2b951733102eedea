package org.crosscut.ledger;

import static java.util.stream.Collectors.joining;

import java.util.Locale;
import java.util.Set;
import org.crosscut.ledger.rows.Profile.Scope;

/**
 * How rows are named. Only rows that are named in one way can be compared.
 *
 * @param name as it is stored, and as refusals give it
 */
record Way(String name) {
  /** By their batch's key, or by their offsets in a stream. */
  static final Way KEYS = new Way("keys");

  /** By what they say, in a file with no ids. */
  static final Way DATED_ROWS = new Way("dated_rows");

  static final Way UNDATED_ROWS = new Way("undated_rows");
  static final Way EARLIER_RELEASE = new Way("earlier_release");

  private static final String IDS = "ids";

  static Way ids(Set<Scope> scope) {
    return new Way(
        scope.isEmpty()
            ? IDS
            : scope.stream()
                .map(part -> part.name().toLowerCase(Locale.ROOT))
                .collect(joining("_", IDS + "_by_", "")));
  }

  boolean isById() {
    return name.startsWith(IDS);
  }

  /** Whether two sources that name their rows in this way never give one name. */
  boolean isBySource() {
    return isById() && name.contains("source");
  }

  boolean isByContent() {
    return equals(DATED_ROWS) || equals(UNDATED_ROWS);
  }

  /** Ends the sentence "The bank has rows that ...". */
  String describe() {
    if (equals(KEYS)) return "came in batches with no ids";
    if (equals(DATED_ROWS)) return "came in a file with dates and no ids";
    if (equals(UNDATED_ROWS)) return "came in a file with no dates or ids";
    if (equals(EARLIER_RELEASE)) return "an earlier release saved";
    return "have " + name.replace("_by_", " by ").replace("_", " and ");
  }
}

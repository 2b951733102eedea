package org.crosscut.ledger;

import static java.util.stream.Collectors.joining;

import java.util.Locale;
import java.util.Set;
import org.crosscut.ledger.rows.ChangeColumns;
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

  /** A change stream's rows that have no ids. It is only ever {@linkplain #keyedBy keyed}. */
  static final Way CHANGES = new Way("changes");

  private static final String IDS = "ids";
  private static final String KEYED = " keyed by ";

  static Way ids(Set<Scope> scope) {
    return new Way(
        scope.isEmpty()
            ? IDS
            : scope.stream()
                .map(part -> part.name().toLowerCase(Locale.ROOT))
                .collect(joining("_", IDS + "_by_", "")));
  }

  /**
   * The way of changes with that {@link ChangeColumns#keyName}, whose ids are named in this one.
   */
  Way keyedBy(String key) {
    return new Way(name + KEYED + key);
  }

  boolean isKeyed() {
    return name.contains(KEYED);
  }

  /** Whether a change's key alone gives the name that it would have as a plain row. */
  boolean isKeyedById() {
    Way ids = plain();
    return key().equals(ChangeColumns.BY_ID)
        && (ids.name.equals(IDS) || ids.equals(ids(Set.of(Scope.SOURCE))));
  }

  /** Or "". */
  String key() {
    return isKeyed() ? name.substring(name.indexOf(KEYED) + KEYED.length()) : "";
  }

  /** Without its key. */
  Way plain() {
    return isKeyed() ? new Way(name.substring(0, name.indexOf(KEYED))) : this;
  }

  boolean isById() {
    return name.startsWith(IDS) && !isKeyed();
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
    if (isKeyed()) return "came as changes" + KEYED + key();
    return "have " + name.replace("_by_", " by ").replace("_", " and ");
  }
}

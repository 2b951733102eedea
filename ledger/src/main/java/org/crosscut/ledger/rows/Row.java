package org.crosscut.ledger.rows;

import java.util.Locale;
import java.util.regex.Pattern;

/** The row that a reader has reached. */
public interface Row {
  Pattern NOT_LETTER_OR_DIGIT = Pattern.compile("[^\\p{L}\\p{N}]");

  /** Makes "From Bank", "fromBank" and "from_bank" one name for a column. */
  static String simplify(String name) {
    return NOT_LETTER_OR_DIGIT.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  int fields();

  String text(int field);

  /** A field without the spaces outside its quotes; empty if the row has no such field. */
  default String bare(int field) {
    return field >= 0 && field < fields() ? text(field) : "";
  }

  /** Where it starts, counted from 1. */
  long line();

  /** Whether a quoted field holds a line break. */
  boolean spansLines();
}

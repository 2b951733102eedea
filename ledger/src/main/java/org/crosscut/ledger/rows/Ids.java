package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Account ids that a tool wrote in place of the real one. A placeholder would become one account
 * that joins strangers, and an id that has been through a number would split or merge accounts.
 */
public final class Ids {
  private static final Set<String> PLACEHOLDERS =
      Set.of(
          "null",
          "(null)",
          "<null>",
          "[null]",
          "\\n",
          "n/a",
          "n.a.",
          "na",
          "<na>",
          "nan",
          "none",
          "nil",
          "undefined",
          "unknown",
          "notprovided",
          "-",
          "--",
          "?",
          "#n/a",
          "#ref!",
          "#value!",
          "#name?",
          "#null!");
  private static final int LONGEST_PLACEHOLDER = 11;
  private static final Predicate<String> NUMBER =
      Pattern.compile("\\d+\\.0+|\\d[.,]\\d+[eE]\\+?\\d+|\\d[eE]\\+\\d+").asMatchPredicate();

  private Ids() {}

  /** What is wrong with the id in this range of UTF-8, or null. It is quick for ordinary ids. */
  public static @Nullable Doubt doubt(byte[] text, int from, int to) {
    if (from == to) {
      return null;
    }
    if (isDigit(text[to - 1])) {
      return isDigit(text[from]) && hasMark(text, from, to) && NUMBER.test(of(text, from, to))
          ? Doubt.DAMAGED_ID
          : null;
    }
    return to - from <= LONGEST_PLACEHOLDER && isPlaceholder(of(text, from, to))
        ? Doubt.PLACEHOLDER
        : null;
  }

  /** The objection to an id for which {@link #doubt} has given one. */
  public static Misread misread(Doubt doubt, String id, long line) {
    String cause =
        doubt == Doubt.PLACEHOLDER
            ? " stands for a missing id, and would join all who share it"
            : " looks like an id that was stored as a number, and so rounded or given decimals";
    return new Misread(doubt, line, "the account " + Misread.show(id) + cause);
  }

  static boolean isPlaceholder(String text) {
    return PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Every damaged form has a mark in one of these places. */
  private static boolean hasMark(byte[] text, int from, int to) {
    int last = to - 1;
    while (last > from && text[last] == '0') {
      last--;
    }
    return to - from > 2 && (!isDigit(text[from + 1]) || text[last] == '.');
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static String of(byte[] text, int from, int to) {
    return new String(text, from, to - from, UTF_8);
  }
}

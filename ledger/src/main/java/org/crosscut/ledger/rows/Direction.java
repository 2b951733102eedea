package org.crosscut.ledger.rows;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a statement's debit-or-credit column says of a row. */
public enum Direction {
  DEBIT,
  CREDIT,
  NEITHER;

  /** The ways of marking a debit, and of marking a credit, that are used together. */
  private static final List<List<String>> PAIRS =
      List.of(
          List.of(
              "d dr db dbit debit debet débit débito debito",
              "c k cr crdt credit kredit crédit crédito credito"),
          List.of("s soll", "h haben"),
          List.of("debe", "haber"),
          List.of("dare", "avere"),
          List.of("af", "bij"),
          List.of("out outgoing outbound outflow", "in incoming inbound inflow"));

  /** Each a debit's mark and a credit's, but with other common meanings. */
  private static final List<String> FAINT =
      List.of(
          "-",
          "+",
          "o",
          "i",
          "withdrawal",
          "deposit",
          "lastschrift",
          "gutschrift",
          "belastung",
          "gutschrift",
          "sent",
          "received",
          "send",
          "receive",
          "withdraw",
          "deposited",
          "withdrawn",
          "deposited",
          "debited",
          "credited",
          "paid out",
          "paid in",
          "money out",
          "money in",
          "payout",
          "payin",
          "expense",
          "income",
          "ausgang",
          "eingang");

  private static final Map<String, Mark> MARKS = marks();
  private static final String SUFFIX =
      "(ind|indicator|flag|code|cd|mark|marker|type|kennzeichen|kz){0,2}";
  private static final String PLAIN_NAMES =
      "debit(or)?credit|credit(or)?debit|cdtdbt|drcr|crdr|sollhaben|debehaber|dareavere|afbij|direction";
  private static final String DEBIT_IN_SHORT = "d(r|e?bi?t?)";
  private static final String CREDIT_IN_SHORT = "c(r|r?e?di?t?)";
  private static final Predicate<String> PLAIN_COLUMN =
      Pattern.compile("(" + PLAIN_NAMES + ")" + SUFFIX).asMatchPredicate();
  private static final Predicate<String> LIKELY_COLUMN =
      Pattern.compile(
              "("
                  + PLAIN_NAMES
                  + "|%1$s(or)?%2$s|%2$s(or)?%1$s|dc".formatted(DEBIT_IN_SHORT, CREDIT_IN_SHORT)
                  + "|dir|(?<!work)flow|in(or)?out|movement|richtung|^sign|vorzeichen)"
                  + SUFFIX
                  + "$")
          .asPredicate();
  private static final Predicate<String> SHORT_COLUMN =
      Pattern.compile("(dc|cd|sh|dh|io)" + SUFFIX).asMatchPredicate();

  private static final Pattern FLAG_COLUMN =
      Pattern.compile("(?:is)?(?<mark>.{2,}?)(?:flag|ind|indicator|yn)?");
  static final Set<String> YES = Set.of("true", "t", "yes", "y", "1", "1.0", "x");
  static final Set<String> NO = Set.of("false", "f", "no", "n", "0", "0.0");

  /** MT940's marks for the reversal of a debit, and of a credit. */
  private static final Set<String> REVERSALS = Set.of("rd", "rc");

  /**
   * @param pairs has the same bit for marks that are used together; none if it is faint
   * @param spelledOut whether it is a word that means little else
   */
  record Mark(Direction direction, int pairs, boolean spelledOut) {}

  private static Map<String, Mark> marks() {
    Map<String, Mark> marks = new HashMap<>();
    for (int pair = 0; pair < PAIRS.size(); pair++) {
      for (Direction direction : List.of(DEBIT, CREDIT)) {
        for (String word : PAIRS.get(pair).get(direction == DEBIT ? 0 : 1).split(" ")) {
          boolean spelledOut = word.length() > 3;
          marks.put(word, new Mark(direction, 1 << pair, spelledOut));
        }
      }
    }
    return Map.copyOf(marks);
  }

  /** Whether a column of this name holds directions. */
  public static boolean isColumn(String name) {
    String simple = Row.simplify(name);
    // One that is only called "credit" may as well hold amounts.
    boolean flag = flaggedBy(name) != NEITHER && !MARKS.containsKey(simple);
    return flag || isPlainlyColumn(name) || SHORT_COLUMN.test(simple);
  }

  /** Whether the name can mean nothing else, as "cd" can. */
  static boolean isPlainlyColumn(String name) {
    return PLAIN_COLUMN.test(Row.simplify(name));
  }

  /** Whether marks mean directions under this name, though it may hold other things instead. */
  static boolean isLikelyColumn(String name) {
    return LIKELY_COLUMN.test(Row.simplify(name));
  }

  /** What "true" means in a column of this name, such as "is_credit". */
  public static Direction flaggedBy(String name) {
    Matcher parts = FLAG_COLUMN.matcher(Row.simplify(name));
    Mark mark = parts.matches() ? MARKS.get(parts.group("mark")) : null;
    return mark == null ? NEITHER : mark.direction;
  }

  /**
   * @param yes what the column is {@linkplain #flaggedBy a flag for}
   */
  public static Direction of(String text, Direction yes) {
    Mark mark = mark(text, yes);
    return mark != null ? mark.direction : text.isBlank() ? ofBlank(yes) : NEITHER;
  }

  /** What an empty cell means in a column that marks only the other side. */
  static Direction ofBlank(Direction yes) {
    return yes == DEBIT ? CREDIT : DEBIT;
  }

  static @Nullable Mark mark(String text, Direction yes) {
    String word = word(text);
    if (yes != NEITHER && (YES.contains(word) || NO.contains(word))) {
      return new Mark(
          YES.contains(word) == (yes == CREDIT) ? CREDIT : DEBIT, 1 << PAIRS.size(), false);
    }
    int faint = FAINT.indexOf(word);
    return faint < 0 ? MARKS.get(word) : new Mark(faint % 2 == 0 ? DEBIT : CREDIT, 0, false);
  }

  static boolean isReversal(String text) {
    return text.length() == 2 && REVERSALS.contains(word(text));
  }

  /** Makes "Cr.", "(CR)" and "cr" one. */
  private static String word(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isDressing(text.charAt(from))) {
      from++;
    }
    while (from < to && isDressing(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to).toLowerCase(Locale.ROOT);
  }

  private static boolean isDressing(char character) {
    return Character.isWhitespace(character) || ".()[]'\u00A0".indexOf(character) >= 0;
  }
}

package org.crosscut.ledger.rows;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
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
          List.of("af", "bij"),
          List.of("out outgoing outbound", "in incoming inbound"));

  private static final Map<String, Mark> MARKS = marks();
  private static final String SUFFIX = "(ind|indicator|flag|code|mark|type)?";
  private static final Predicate<String> PLAIN_COLUMN =
      Pattern.compile(
              "(debit(or)?credit|credit(or)?debit|cdtdbt|drcr|crdr|sollhaben|afbij|direction)"
                  + SUFFIX)
          .asMatchPredicate();
  private static final Predicate<String> SHORT_COLUMN =
      Pattern.compile("(dc|cd|sh)" + SUFFIX).asMatchPredicate();

  /**
   * @param pair the same for marks that are used together
   * @param spelledOut whether it is a word that means little else
   */
  record Mark(Direction direction, int pair, boolean spelledOut) {}

  private static Map<String, Mark> marks() {
    Map<String, Mark> marks = new HashMap<>();
    for (int pair = 0; pair < PAIRS.size(); pair++) {
      for (Direction direction : List.of(DEBIT, CREDIT)) {
        for (String word : PAIRS.get(pair).get(direction == DEBIT ? 0 : 1).split(" ")) {
          boolean spelledOut = word.length() > 3;
          marks.put(word, new Mark(direction, pair, spelledOut));
        }
      }
    }
    return Map.copyOf(marks);
  }

  /** Whether a column of this name holds directions. */
  public static boolean isColumn(String name) {
    return isPlainlyColumn(name) || SHORT_COLUMN.test(Row.simplify(name));
  }

  /** Whether the name can mean nothing else, as "cd" can. */
  static boolean isPlainlyColumn(String name) {
    return PLAIN_COLUMN.test(Row.simplify(name));
  }

  public static Direction of(String text) {
    Mark mark = mark(text);
    return mark == null ? NEITHER : mark.direction;
  }

  static @Nullable Mark mark(String text) {
    return MARKS.get(text.strip().toLowerCase(Locale.ROOT));
  }
}

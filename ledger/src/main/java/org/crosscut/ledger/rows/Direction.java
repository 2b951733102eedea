package org.crosscut.ledger.rows;

import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** What a statement's debit-or-credit column says of a row. */
public enum Direction {
  DEBIT,
  CREDIT,
  NEITHER;

  private static final Predicate<String> COLUMN =
      Pattern.compile(
              "(debit(or)?credit|credit(or)?debit|cdtdbt|drcr|crdr|dc|cd|sollhaben|sh|afbij"
                  + "|direction)(ind|indicator|flag|code|mark|type)?")
          .asMatchPredicate();

  /** Whether a column of this name holds directions. */
  public static boolean isColumn(String name) {
    return COLUMN.test(Row.simplify(name));
  }

  public static Direction of(String mark) {
    return switch (mark.strip().toLowerCase(Locale.ROOT)) {
      case "d", "dr", "db", "dbit", "debit", "débit", "s", "soll", "af" -> DEBIT;
      case "out", "outgoing", "outbound" -> DEBIT;
      case "c", "cr", "crdt", "credit", "crédit", "h", "haben", "bij" -> CREDIT;
      case "in", "incoming", "inbound" -> CREDIT;
      default -> NEITHER;
    };
  }
}

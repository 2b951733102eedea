package org.crosscut.ledger.rows;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from running an account id as a formula. Whoever is paid chooses that id.
 *
 * <p>An apostrophe goes before {@code = + - @} wherever a cell may begin: at the start, and after a
 * semicolon, tab or line break, where a spreadsheet in another locale would split the text. One
 * more goes before apostrophes that are already there, so the change can be undone. Signed numbers
 * are not formulas, and stay as they are.
 */
public final class Cells {
  private static final String CELL_START = "(?<=\\A|[;\\t\\r\\n])";
  private static final String FORMULA = "(?='*[ \"]*[=+\\-@])";
  private static final Pattern UNGUARDED = Pattern.compile(CELL_START + FORMULA);
  private static final Pattern GUARD = Pattern.compile(CELL_START + "'" + FORMULA);
  private static final Predicate<String> NUMBER =
      Pattern.compile("'*[+-]\\d+(\\.\\d+)?").asMatchPredicate();

  private Cells() {}

  /** The id as every CSV file must have it. */
  public static String inert(String id) {
    return hasSign(id) && !NUMBER.test(id) ? UNGUARDED.matcher(id).replaceAll("'") : id;
  }

  /** The id from which {@link #inert} made this cell. */
  public static String exact(String cell) {
    return cell.indexOf('\'') >= 0 && !NUMBER.test(cell)
        ? GUARD.matcher(cell).replaceAll("")
        : cell;
  }

  /** Spares ordinary ids, with or without hyphens, the regular expressions. */
  private static boolean hasSign(String id) {
    for (int at = 0; at < id.length(); at++) {
      char next = id.charAt(at);
      if ((next == '=' || next == '+' || next == '-' || next == '@')
          && (at == 0 || !Character.isLetterOrDigit(id.charAt(at - 1)))) {
        return true;
      }
    }
    return false;
  }
}

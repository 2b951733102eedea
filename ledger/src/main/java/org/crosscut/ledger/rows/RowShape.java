package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * Catches rows of one text that are well-formed CSV by accident. An unquoted 1,234.50 makes two
 * fields, of which the first is a valid amount; two stray quotes make one field of many rows.
 */
public final class RowShape {
  private static final Predicate<String> NUMBER =
      Pattern.compile("\\P{L}{0,4}\\d[\\d.,'’\\h]*([eE][-+]?\\d+)?.{0,4}").asMatchPredicate();

  /** An amount that a comma may have cut short: it has no decimals yet. */
  private static final Predicate<String> HEAD =
      Pattern.compile("\\D{0,4}\\d+(\\.\\d{3})*").asMatchPredicate();

  private static final Predicate<String> TAIL =
      Pattern.compile("\\d{1,3}(\\.\\d+)?\\D{0,4}").asMatchPredicate();
  private static final Predicate<String> THOUSANDS =
      Pattern.compile("-?[1-9]\\d{0,2},\\d{3}\\.\\d+").asMatchPredicate();
  private static final String QUOTE_IT = "Quote any value that holds the separator";

  private final String separator;
  private final int width;
  private final int amount;
  private final int[] accounts;
  private long firstShortLine;
  private long firstSuspectLine;

  /** {@code width} is the header's, and the rest are places in a row. */
  public RowShape(char separator, int width, int amount, int... accounts) {
    this.separator = String.valueOf(separator);
    this.width = width;
    this.amount = amount;
    this.accounts = accounts;
  }

  /** Checks the next row that is not blank. */
  public void check(Row row) {
    if (row.spansLines()) {
      checkQuotes(row);
    }
    if (row.fields() > width) {
      checkSurplus(row);
    } else if (amount + 1 < width && amount < row.fields() && separator.equals(",")) {
      checkOmissions(row);
    }
  }

  /** Whether these fields have two accounts and a number where the header has them. */
  public boolean readsAsTransfer(String[] fields) {
    return amount < fields.length
        && NUMBER.test(fields[amount].strip())
        && Arrays.stream(accounts).allMatch(at -> at < fields.length && !fields[at].isBlank());
  }

  private void checkQuotes(Row row) {
    String unquoted =
        IntStream.range(0, row.fields()).mapToObj(row::text).collect(joining(separator));
    long transfers =
        unquoted
            .lines()
            .filter(line -> readsAsTransfer(line.split(Pattern.quote(separator), -1)))
            .count();
    if (transfers > 1) {
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          "a quote joins what reads as %,d transfers into one row. Remove it, or double it inside"
                  .formatted(transfers)
              + " a quoted field");
    }
  }

  /** Empty fields beyond the header are harmless, unless the amount has pushed them there. */
  private void checkSurplus(Row row) {
    boolean filled = IntStream.range(width, row.fields()).anyMatch(at -> !row.text(at).isBlank());
    if (filled
        || (separator.equals(",")
            && TAIL.test(row.text(amount + 1))
            && HEAD.test(row.text(amount)))) {
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          "the row has %d fields, but the header %d. %s".formatted(row.fields(), width, QUOTE_IT));
    }
  }

  /** Where rows leave out their last empty fields, a split amount may just fill the gap. */
  private void checkOmissions(Row row) {
    if (firstShortLine == 0 && row.fields() < width) {
      firstShortLine = row.line();
    }
    if (firstSuspectLine == 0 && amount + 1 < row.fields()) {
      String next = row.text(amount + 1);
      if (next.indexOf('.') == 3 && THOUSANDS.test(row.text(amount) + "," + next)) {
        firstSuspectLine = row.line();
      }
    }
    if (firstShortLine > 0 && firstSuspectLine > 0) {
      throw new Misread(
          Doubt.SHAPE,
          firstSuspectLine,
          "the amount and the next field may be one number, since line %d has fewer fields than the"
                  .formatted(firstShortLine)
              + " header. %s, or give every row all its fields".formatted(QUOTE_IT));
    }
  }
}

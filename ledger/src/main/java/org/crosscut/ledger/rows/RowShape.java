package org.crosscut.ledger.rows;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Catches rows of one text that are well-formed CSV by accident. An unquoted 1,234.50 makes two
 * fields, of which the first is a valid amount; two stray quotes make one field of many rows.
 *
 * <p>Some writers end each row with a separator, and others leave out its last empty fields. So a
 * row may have another number of fields than the header, but only if it has no second reading as a
 * transfer: one in which a value holds the separator, or an earlier field is missing.
 */
public final class RowShape {
  /** A crash leaves whole sectors of NULs. Padding is shorter. */
  public static final int SECTOR_BYTES = 512;

  private static final String QUOTE_IT = "Quote any value that holds the separator";
  private static final Predicate<String> HAS_CENTS =
      Pattern.compile("\\d[.,]\\d{1,2}(?!\\d)").asPredicate();
  private static final int MOST_SPLITS = 16;
  private static final int MOST_BANK_NAMES = 1000;

  private final String separator;
  private final int width;
  private final int amount;
  private final int[] accounts;
  private final int[] banks;
  private final BitSet used = new BitSet();
  private final int lastUsed;
  private final boolean textComesFirst;
  private final Set<String> bankNames = new HashSet<>();
  private long rows;
  private int usualFields;
  private boolean uneven;
  private long firstShortLine;
  private long firstSuspectLine;

  /** The objection to the first longer row that has a second reading, and how many lean to that. */
  private @Nullable Misread surplus;

  private long likelySplit;
  private int lastFields;
  private long lastLine;

  /** {@code width} is the header's, and the rest are places in a row. It may have no banks. */
  public RowShape(char separator, int width, int amount, int[] accounts, int[] banks) {
    this.separator = String.valueOf(separator);
    this.width = width;
    this.amount = amount;
    this.accounts = accounts;
    this.banks = banks;
    used.set(amount);
    IntStream.concat(IntStream.of(accounts), IntStream.of(banks)).forEach(used::set);
    lastUsed = used.length() - 1;
    textComesFirst = used.cardinality() <= lastUsed;
    lastFields = width;
  }

  /** The objection to a text that has a sector of NULs. */
  public static Misread hole(long line) {
    return new Misread(
        Doubt.SHAPE,
        line,
        "a block of NUL bytes stands where rows may have been. Export or copy it again");
  }

  /** Checks the next row that is not blank. */
  public void check(Row row) {
    if (row.spansLines()) {
      checkQuotes(row);
    }
    lastFields = row.fields();
    lastLine = row.line();
    if (lastFields <= lastUsed) {
      return;
    }
    usualFields = rows++ == 0 ? lastFields : usualFields;
    uneven |= lastFields != usualFields;
    if (textComesFirst || lastFields > width) {
      for (int bank = 0; bank < banks.length && bankNames.size() < MOST_BANK_NAMES; bank++) {
        bankNames.add(row.text(banks[bank]));
      }
    }
    if (lastFields > width) {
      checkSurplus(row);
    } else {
      checkOmissions(row);
    }
    if (surplus != null && uneven) {
      throw surplus;
    }
  }

  /**
   * Gives the verdict that needs all rows. An empty field at the end of every one is the writer's
   * habit, unless most of them look split.
   *
   * @param lineEnds whether the last row that was checked has its line end
   */
  public void finish(boolean lineEnds) {
    if (surplus != null && (rows == 1 || 2 * likelySplit >= rows)) {
      throw surplus;
    }
    if (!lineEnds && lastFields < width) {
      throw miscount(
          "It has no line end either, so the text may be cut short. If it is whole, end the line");
    }
  }

  /** Whether these fields have two accounts and an amount where the header has them. */
  public boolean readsAsTransfer(List<String> fields) {
    return readsAsTransfer(at -> at < fields.size() ? fields.get(at) : "");
  }

  private boolean readsAsTransfer(IntFunction<String> reading) {
    for (int account : accounts) {
      if (reading.apply(account).isBlank()) {
        return false;
      }
    }
    return WrittenAmount.isAmount(reading.apply(amount));
  }

  private void checkQuotes(Row row) {
    long transfers =
        joined(row, 0, row.fields() - 1)
            .lines()
            .filter(line -> readsAsTransfer(List.of(line.split(Pattern.quote(separator), -1))))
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

  private void checkSurplus(Row row) {
    if (IntStream.range(width, row.fields()).anyMatch(at -> !row.text(at).isBlank())) {
      throw miscount(QUOTE_IT);
    }
    // A piece of a text, or an id, is seldom a number with cents.
    boolean hasCents = HAS_CENTS.test(row.text(amount));
    for (int splits = 1; splits <= Math.min(row.fields() - width, MOST_SPLITS); splits++) {
      if (mayBeSplit(row, splits) || (!hasCents && idMayBeSplit(row, splits))) {
        surplus = surplus == null ? miscount(QUOTE_IT) : surplus;
        likelySplit += hasCents ? 0 : 1;
        return;
      }
    }
  }

  /** Where rows leave out their last empty fields, a value that is split may just fill the gap. */
  private void checkOmissions(Row row) {
    if (row.fields() < width) {
      firstShortLine = firstShortLine == 0 ? row.line() : firstShortLine;
      if (textBeforeLastUsed().anyMatch(gap -> isOtherTransfer(row, without(row, gap)))) {
        throw miscount("It is not clear which is missing, so give every row all its fields");
      }
    }
    if (firstSuspectLine == 0 && mayBeSplit(row, 1)) {
      firstSuspectLine = row.line();
    }
    if (firstShortLine > 0 && firstSuspectLine > 0) {
      throw new Misread(
          Doubt.SHAPE,
          firstSuspectLine,
          ("two fields may be one number or one text, since line %d has fewer fields than the"
                  + " header. %s, and give every row all its fields")
              .formatted(firstShortLine, QUOTE_IT));
    }
  }

  /** Whether the amount, or a further column, may hold the separator so many times. */
  private boolean mayBeSplit(Row row, int splits) {
    if (lastUsed + splits >= row.fields()) {
      return false;
    }
    String tail = row.text(amount + splits);
    if (separator.equals(",")
        && mayEndAnAmount(tail)
        && mayBeginAnAmount(row.text(amount))
        && isOtherTransfer(row, joining(row, amount, splits))) {
      return true;
    }
    for (int at = used.nextClearBit(0); at < lastUsed; at = used.nextClearBit(at + 1)) {
      if (isOtherTransfer(row, joining(row, at, splits))) {
        return true;
      }
    }
    return false;
  }

  /** This is asked of every row, and spares dates and most other fields the whole grammar. */
  private static boolean mayEndAnAmount(String text) {
    return !text.isEmpty()
        && Character.isDigit(text.charAt(0))
        && !(text.length() > 4 && "-/:".indexOf(text.charAt(2)) >= 0)
        && !(text.length() > 5 && "-/".indexOf(text.charAt(4)) >= 0);
  }

  /** Before a comma, a point can only group thousands. */
  private static boolean mayBeginAnAmount(String text) {
    int point = text.lastIndexOf('.');
    return point < 0 || point == text.length() - 4;
  }

  private boolean idMayBeSplit(Row row, int splits) {
    return IntStream.of(accounts)
        .anyMatch(at ->
            !row.text(at + splits).isBlank() && isOtherTransfer(row, joining(row, at, splits)));
  }

  private IntStream textBeforeLastUsed() {
    return IntStream.range(0, lastUsed).filter(at -> !used.get(at));
  }

  /** A reading that moves a bank must find, in its place, a name that rows have there. */
  private boolean isOtherTransfer(Row row, IntFunction<String> reading) {
    for (int bank : banks) {
      String name = reading.apply(bank);
      if (!name.equals(row.text(bank)) && !bankNames.contains(name)) {
        return false;
      }
    }
    return readsAsTransfer(reading);
  }

  private IntFunction<String> joining(Row row, int first, int splits) {
    return at ->
        at == first ? joined(row, at, at + splits) : row.text(at < first ? at : at + splits);
  }

  private static IntFunction<String> without(Row row, int gap) {
    return at -> row.text(at < gap ? at : at - 1);
  }

  private String joined(Row row, int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(row::text)
        .collect(Collectors.joining(separator));
  }

  private Misread miscount(String advice) {
    return new Misread(
        Doubt.SHAPE,
        lastLine,
        "the row has %d fields, but the header %d. %s".formatted(lastFields, width, advice));
  }
}

package org.crosscut.ledger.rows;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Direction.Mark;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether one column marks debits and credits, and objects if the rows would then be read
 * the wrong way round: a credit that nobody has explained, a mark that is not known, or a minus
 * that only repeats the mark and is no reversal.
 */
final class DirectionWatch implements OtherColumns.Watch {
  /** A column with more kinds of value than this is free text. */
  private static final int MOST_OTHER_VALUES = 64;

  private static final Predicate<String> NAMES_A_KIND =
      Pattern.compile(
              "^(?!.*(account|acct|konto|card|product|customer|client|party))"
                  + ".*(typ|kind|art$|(?<!re)side|sens|tipo|^(ind|indicator|mark|entry)$)")
          .asPredicate();

  /** In such a column, one row's "credit" may be just a word. */
  private static final Predicate<String> NAMES_A_TEXT =
      Pattern.compile(
              "memo|note|desc|text|remark|comment|narrat|message|detail|info|purpose|reason|zweck"
                  + "|libell|concept|omschrijving|causale|ref|name|label|categ|method"
                  + "|account|acct|konto|card|product|customer|client|party")
          .asPredicate();

  private final String name;
  private final int field;
  private final OtherColumns.Told told;
  private Side debits = new Side();
  private Side credits = new Side();
  private final Side blanks = new Side();

  /**
   * Marks that count only under a telling name, or, but for letters, where the column has little
   * else.
   */
  private final Side faintDebits = new Side();

  private final Side faintCredits = new Side();
  private final boolean named;
  private final Set<String> others = new HashSet<>();
  private final Direction meaningOfYes;
  private long reversalRows;
  private long otherRows;
  private long firstOtherLine;
  private String firstOther = "";

  private static final class Side {
    long rows;
    long firstLine;
    int pairs;
    boolean spelledOut;
    long sumOfSigns;
    long firstNegativeLine;
    long firstPositiveLine;

    void add(Mark mark, long line, int sign) {
      pairs |= mark.pairs();
      spelledOut |= mark.spelledOut();
      add(line, sign);
    }

    void add(long line, int sign) {
      firstLine = rows++ == 0 ? line : firstLine;
      sumOfSigns += sign;
      firstNegativeLine = firstNegativeLine == 0 && sign < 0 ? line : firstNegativeLine;
      firstPositiveLine = firstPositiveLine == 0 && sign > 0 ? line : firstPositiveLine;
    }
  }

  DirectionWatch(String name, int field, OtherColumns.Told told) {
    this.name = name;
    this.field = field;
    this.told = told;
    meaningOfYes = Direction.flaggedBy(name);
    named = field == told.field() || Direction.isColumn(name);
  }

  @Override
  public boolean see(Row row, int sign) {
    String text = OtherColumns.textOf(row, field);
    @Nullable Mark mark = Direction.mark(text, meaningOfYes);
    if (mark != null && (named || mark.pairs() != 0)) {
      (mark.direction() == Direction.DEBIT ? debits : credits).add(mark, row.line(), sign);
    } else if (text.isEmpty()) {
      blanks.add(row.line(), sign);
    } else {
      if (mark != null) {
        (mark.direction() == Direction.DEBIT ? faintDebits : faintCredits).add(row.line(), sign);
      }
      reversalRows += Direction.isReversal(text) ? 1 : 0;
      // In a column with no telling name, only a reversal is held against the rows.
      if (otherRows++ == 0 || (reversalRows == 1 && Direction.isReversal(text))) {
        firstOtherLine = row.line();
        firstOther = text;
      }
      if (others.size() <= MOST_OTHER_VALUES) {
        others.add(text);
      }
    }
    return others.size() <= MOST_OTHER_VALUES || named || debits.rows + credits.rows > otherRows;
  }

  void finish() {
    if (holdsFaintMarks()) {
      debits = faintDebits;
      credits = faintCredits;
    } else if (!named && !holdsDirections()) {
      return;
    }
    String column = "column " + Misread.show(name);
    boolean explained = told.explains(field);
    settleBlanks(column);
    if (credits.rows > 0 && !explained) {
      throw new Misread(
          Doubt.CREDIT,
          credits.firstLine,
          column + " marks this row as a credit, so its money may have gone the other way");
    }
    boolean onlyDirections =
        field == told.field() && told.chosen()
            || Direction.isPlainlyColumn(name)
            || debits.rows > 0;
    if (((otherRows > 0 && named && onlyDirections) || reversalRows > 0) && !explained) {
      throw new Misread(
          Doubt.CREDIT,
          firstOtherLine,
          "%s has %s, which is no debit, so this row's money may have gone the other way"
              .formatted(column, Misread.show(firstOther)));
    }
    if (told.signed() ? debits.sumOfSigns > 0 : debits.sumOfSigns < 0) {
      throw told.signed()
          ? signs(debits.firstPositiveLine, column, "debits are positive")
          : signs(debits.firstNegativeLine, column, "debits are negative");
    }
    if (told.meaning() == OtherColumns.Meaning.NEGATIVE) {
      if (credits.sumOfSigns > 0) {
        throw new Misread(
            Doubt.SHAPE,
            credits.firstPositiveLine,
            ("by %s, most credits are positive, and would be saved as reversals of incoming money. If they are incoming, use --credits incoming")
                .formatted(column));
      }
    } else if (credits.sumOfSigns < 0 && told.meaning().swapsCredits()) {
      throw new Misread(
          Doubt.SHAPE,
          credits.firstNegativeLine,
          ("by %s, most credits are negative, and would be saved as reversals of incoming money. If they reverse payments, use --credits reversals; if they are incoming and debits have no minus, --credits negative")
              .formatted(column));
    }
  }

  /** A few other values, such as a fee's, do not hide marks of both sides. */
  private boolean holdsFaintMarks() {
    long marked = faintDebits.rows + faintCredits.rows;
    boolean both = faintDebits.rows > 0 && faintCredits.rows > 0;
    if (marked == 0 || debits.rows + credits.rows > 0) {
      return false;
    }
    if (!named && Direction.isLikelyColumn(name)) {
      return both || marked == otherRows;
    }
    return both
        && marked >= 9 * (otherRows - marked)
        && !Row.simplify(name).contains("stat")
        && others.stream()
            .noneMatch(mark -> mark.length() == 1 && Character.isLetter(mark.charAt(0)));
  }

  /** Where only one side is marked, the empty cells are the other. */
  private void settleBlanks(String column) {
    boolean areCredits = Direction.ofBlank(meaningOfYes) == Direction.CREDIT;
    if ((areCredits ? credits : debits).rows > 0) {
      if (blanks.rows > 0
          && told.explains(field)
          && told.meaning() != OtherColumns.Meaning.PAYMENTS) {
        throw new Misread(
            Doubt.SHAPE,
            blanks.firstLine,
            column + " is empty, which is neither a debit nor a credit");
      }
    } else if (areCredits && debits.rows > 0) {
      credits = blanks;
    } else if (!areCredits && credits.rows > 0) {
      debits = blanks;
    }
  }

  private static Misread signs(long line, String column, String found) {
    return new Misread(
        Doubt.SIGN,
        line,
        "by %s, most %s, and would be saved as reversals".formatted(column, found));
  }

  /**
   * All "C" may as well mean "completed", and a memo may say "credit". But a feed may post each row
   * alone, so where the name or the word tells, one is enough.
   */
  private boolean holdsDirections() {
    long marked = debits.rows + credits.rows;
    boolean both = (debits.pairs & credits.pairs) != 0;
    long strangers = otherRows - reversalRows;
    if (meaningOfYes != Direction.NEITHER && otherRows == 0) {
      return true;
    }
    if (marked > 0 && Direction.isLikelyColumn(name)) {
      return true;
    }
    if (marked + reversalRows > strangers && NAMES_A_KIND.test(Row.simplify(name))) {
      return true;
    }
    if (marked > 0 && reversalRows > 0 && marked >= 9 * strangers) {
      return true;
    }
    if (debits.spelledOut || credits.spelledOut) {
      boolean mayBeAWord = marked == 1 && NAMES_A_TEXT.test(Row.simplify(name));
      return both || (otherRows == 0 && !mayBeAWord) || NAMES_A_KIND.test(Row.simplify(name));
    }
    return both
        ? others.size() <= 1 || marked >= 9 * otherRows
        : told.meaning() != OtherColumns.Meaning.UNKNOWN && otherRows == 0;
  }
}

package org.crosscut.ledger.rows;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Direction.Mark;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * Watches a column that nobody has explained for marks of credits, whose money may have gone the
 * other way. It only ever refuses, and one row is enough. How plain the mark must be depends on the
 * column's name.
 */
final class CreditWatch {
  private static final Predicate<String> NAMES_A_KIND =
      Pattern.compile("typ|kind|art$|(?<!re)side|sens|tipo|^(ind|indicator|mark|entry)$")
          .asPredicate();

  /** In such a column, "credit" may be just a word. */
  static final Predicate<String> NAMES_A_TEXT =
      Pattern.compile(
              "memo|note|desc|text|remark|comment|narrat|message|detail|info|purpose|reason|zweck"
                  + "|libell|concept|omschrijving|causale|ref|name|label|categ|method"
                  + "|account|acct|konto|card|product|customer|client|party")
          .asPredicate();

  private static final int FAINT_PAIR = 1 << 30;

  private final String name;
  private final int field;
  private final Medium medium;
  private final Direction meaningOfYes;
  private final boolean named;
  private final boolean onlyMarks;
  private final boolean text;
  private final boolean kind;
  private final Side debits = new Side();
  private final Side credits = new Side();
  private long firstBlank;
  private long firstOther;
  private String other = "";
  private boolean variesOtherwise;

  private static final class Side {
    long firstLine;

    /** A bit for each pair of marks that it has one of. */
    int pairs;

    /** Whether it has a word that means little else. */
    boolean plain;
  }

  /**
   * @param chosen whether the source has declared that this column holds directions
   */
  CreditWatch(String name, int field, boolean chosen, Medium medium) {
    this.name = name;
    this.field = field;
    this.medium = medium;
    meaningOfYes = Direction.flaggedBy(name);
    named = chosen || Direction.isColumn(name) || Direction.isLikelyColumn(name);
    onlyMarks = chosen || Direction.isPlainlyColumn(name);
    text = NAMES_A_TEXT.test(Row.simplify(name));
    kind = !text && NAMES_A_KIND.test(Row.simplify(name));
  }

  /** Takes in a row, and says whether the column may still be one of marks. */
  boolean see(Row row) {
    String value = row.bare(field).strip();
    Mark mark = Direction.mark(value, meaningOfYes);
    // Such as "I" and "O", which are marks only under a telling name.
    boolean faintLetter =
        mark != null
            && mark.pairs() == 0
            && value.length() == 1
            && Character.isLetter(value.charAt(0));
    if (mark != null && (named || !faintLetter)) {
      Side side = mark.direction() == Direction.CREDIT ? credits : debits;
      side.firstLine = side.firstLine == 0 ? row.line() : side.firstLine;
      side.pairs |= mark.pairs() == 0 ? FAINT_PAIR : mark.pairs();
      side.plain |= !text && mark.spelledOut();
      side.plain |= kind && mark.pairs() != 0 && value.length() > 1;
    } else if (value.isEmpty()) {
      firstBlank = firstBlank == 0 ? row.line() : firstBlank;
    } else if (firstOther == 0 || (Direction.isReversal(value) && !Direction.isReversal(other))) {
      firstOther = row.line();
      other = value;
    } else {
      variesOtherwise |= !value.equals(other) && !Direction.isReversal(value);
    }
    // One other value may be a fee's. A column with more is something else, unless it says so.
    return named || kind || !variesOtherwise || (debits.plain && credits.plain);
  }

  /** After the last row. */
  void finish() {
    boolean flag = meaningOfYes != Direction.NEITHER && firstOther == 0;
    boolean plain = credits.plain && (kind || firstOther == 0);
    if (credits.firstLine > 0 && (named || flag || plain || (debits.pairs & credits.pairs) != 0)) {
      throw refusal(credits.firstLine, "marks this row as a credit");
    }
    boolean hasDebits = debits.firstLine > 0;
    if (firstOther > 0
        && (onlyMarks
            || (hasDebits && (Direction.isReversal(other) || Direction.isColumn(name))))) {
      throw refusal(firstOther, "has " + Misread.show(other) + ", which is no debit");
    }
    if (firstBlank > 0
        && Direction.ofBlank(meaningOfYes) == Direction.CREDIT
        && hasDebits
        && (named || flag || (debits.plain && firstOther == 0))) {
      throw refusal(firstBlank, "marks other rows as debits, and so this one as a credit");
    }
  }

  private Misread refusal(long line, String found) {
    return new Misread(
        Doubt.SHAPE,
        line,
        ("column %s %s, so its money may have gone the other way. Add %s, and say what credits are"
                + " with %s (money from to_account), signed (the same, and debits have a minus),"
                + " negative (the same, and credits have one), reversals or payments. If the column"
                + " marks something else, add %s")
            .formatted(
                Misread.show(name),
                found,
                medium.declare("columns", Column.DIRECTION, name),
                medium.declare("credits", "incoming"),
                medium.declare("columns", Column.DIRECTION, "")));
  }
}

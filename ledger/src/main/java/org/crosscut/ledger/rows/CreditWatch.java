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
  private static final Predicate<String> NAMES_A_TEXT =
      Pattern.compile(
              "memo|note|desc|text|remark|comment|narrat|message|detail|info|purpose|reason|zweck"
                  + "|libell|concept|omschrijving|causale|ref|name|label|categ|method"
                  + "|account|acct|konto|card|product|customer|client|party")
          .asPredicate();

  private final String name;
  private final int field;
  private final Medium medium;
  private final Direction meaningOfYes;
  private final boolean named;
  private final boolean onlyMarks;
  private final boolean text;
  private final boolean kind;
  private long firstDebit;
  private long firstCredit;
  private long firstBlank;
  private long firstOther;
  private String other = "";
  private boolean plainCredit;
  private boolean plainDebit;
  private boolean reversal;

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
    if (mark != null && mark.direction() == Direction.CREDIT) {
      firstCredit = firstCredit == 0 ? row.line() : firstCredit;
      plainCredit |= mark.spelledOut() || (kind && mark.pairs() != 0 && value.length() > 1);
    } else if (mark != null) {
      firstDebit = firstDebit == 0 ? row.line() : firstDebit;
      plainDebit |= mark.spelledOut();
    } else if (value.isEmpty()) {
      firstBlank = firstBlank == 0 ? row.line() : firstBlank;
    } else if (firstOther == 0 || (!reversal && Direction.isReversal(value))) {
      firstOther = row.line();
      other = value;
      reversal = Direction.isReversal(value);
    }
    return named || kind || firstOther == 0 || reversal || plainDebit;
  }

  /** After the last row. */
  void finish() {
    boolean flag = meaningOfYes != Direction.NEITHER;
    if (firstCredit > 0 && (named || flag || firstDebit > 0 || (plainCredit && !text))) {
      throw refusal(firstCredit, "marks this row as a credit");
    }
    if (firstOther > 0
        && (onlyMarks || (firstDebit > 0 && (reversal || Direction.isColumn(name))))) {
      throw refusal(firstOther, "has " + Misread.show(other) + ", which is no debit");
    }
    boolean blankIsCredit = Direction.ofBlank(meaningOfYes) == Direction.CREDIT;
    if (firstBlank > 0 && firstDebit > 0 && blankIsCredit) {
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

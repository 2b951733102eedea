package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;

/**
 * Watches one text's unused columns for those that change what an amount means: a currency, or a
 * mark for debit or credit. A column is known by what it holds, so its name and language matter
 * little, and the verdict comes only at the end.
 */
public final class OtherColumns {
  /** Follows one column. */
  interface Watch {
    /** Takes in a row, and says whether the column is still worth watching. */
    boolean see(Row row, int sign);
  }

  /** What the reader does with credits, because its user has said what they are. */
  public enum Meaning {
    UNKNOWN,
    /** It swaps their ends, in the column that it knows. */
    INCOMING,
    /** The same, and it takes the minus off debits. */
    SIGNED,
    /** The same, but it takes the minus off credits. */
    NEGATIVE,
    /** It negates them or leaves them out, in the column that it knows. */
    OTHERWISE,
    /** It reads them as it does debits, in any column. */
    PAYMENTS;

    public boolean swapsCredits() {
      return this == INCOMING || turnsSigns();
    }

    boolean turnsSigns() {
      return this == SIGNED || this == NEGATIVE;
    }
  }

  /**
   * What the reader knows of directions.
   *
   * @param field that holds them, or a negative number
   * @param chosen whether its user has named that field
   */
  public record Told(int field, boolean chosen, Meaning meaning) {
    public static final Told NOTHING = new Told(-1, false, Meaning.UNKNOWN);

    boolean explains(int column) {
      return meaning == Meaning.PAYMENTS || (meaning != Meaning.UNKNOWN && column == field);
    }

    boolean signed() {
      return meaning == Meaning.SIGNED;
    }
  }

  private final List<String> header;
  private final CurrencyColumns columns;
  private final Told told;
  private final List<CurrencyWatch> currencies;
  private final List<CurrencyWatch> currenciesOfOthers;
  private final List<DirectionWatch> directions = new ArrayList<>();

  /** {@code directionFields} are those that could be the direction. */
  public OtherColumns(
      List<String> header, CurrencyColumns columns, int[] directionFields, Told told) {
    this.header = header;
    this.columns = columns;
    this.told = told;
    currencies = new ArrayList<>(columns.watches());
    currenciesOfOthers = new ArrayList<>(columns.watchesOfOthers());
    IntStream.of(directionFields)
        .forEach(at -> directions.add(new DirectionWatch(header.get(at), at, told)));
  }

  /** Takes in a row that is a transfer, and the sign of its amount as it is written. */
  public void see(Row row, int sign) {
    see(currencies, row, sign);
    see(currenciesOfOthers, row, sign);
    see(directions, row, sign);
    if (sign < 0 && told.meaning().turnsSigns() && told.field() < 0) {
      throw new Misread(
          Doubt.SHAPE,
          row.line(),
          "no column marks its debits, so under that --credits this minus may be a payment or a reversal. Load this file by itself");
    }
  }

  private static void see(List<? extends Watch> watches, Row row, int sign) {
    for (int watch = watches.size() - 1; watch >= 0; watch--) {
      if (!watches.get(watch).see(row, sign)) {
        watches.remove(watch);
      }
    }
  }

  /** After the last row: gives the verdict, and tells {@code into} any currency that was found. */
  public void finish(Currencies into) {
    directions.forEach(DirectionWatch::finish);
    currencies.forEach(CurrencyWatch::finish);
    List<CurrencyWatch> found = currencies.stream().filter(CurrencyWatch::namesCurrencies).toList();
    if (found.isEmpty()) {
      List<CurrencyWatch> mixed =
          currenciesOfOthers.stream()
              .filter(watch -> watch.namesCurrencies() && watch.objection() != null)
              .toList();
      if (into.one().isEmpty() && !mixed.isEmpty()) {
        throw columns.whichOf(mixed);
      }
      return;
    }
    if (found.size() == 1 && found.getFirst().field == columns.taken()) {
      // The reader has judged it row by row, and may have had rates.
      return;
    }
    Currencies first = found.getFirst().named;
    if (found.size() > 1
        && found.stream()
            .anyMatch(
                watch -> watch.objection() != null || !watch.named.one().equals(first.one()))) {
      throw columns.whichOf(found);
    }
    Misread objection = found.getFirst().objection();
    if (objection != null) {
      String column = Misread.show(header.get(found.getFirst().field));
      throw new Misread(
          objection.doubt(),
          objection.line(),
          "by column " + column + ", " + objection.getMessage());
    }
    into.settle(first.one(), first.firstLine());
  }

  static String textOf(Row row, int field) {
    return field < row.fields() ? row.text(field).strip() : "";
  }
}

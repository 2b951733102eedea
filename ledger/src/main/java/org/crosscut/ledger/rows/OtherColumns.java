package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Watches one text's unused columns for those that change what an amount means: a currency, or a
 * mark for debit or credit. A column is known by what it holds, so its name and language do not
 * matter. One value of another kind clears it, so the verdict comes only at the end.
 */
public final class OtherColumns {
  /** Codes that are also words, names or countries. By themselves they make no currency column. */
  private static final Set<String> ALSO_WORDS =
      Set.of(
          "ALL", "AMD", "ANG", "ATS", "BAM", "BOB", "CHE", "COP", "CUP", "DEM", "ESP", "GEL", "LAK",
          "MAD", "MOP", "NAD", "PAB", "PEN", "PHP", "PTE", "ROL", "RON", "RUB", "SIT", "SOS", "TOP",
          "TRY", "USN", "XTS", "XXX");

  private final List<String> header;
  private final List<CurrencyWatch> currencies = new ArrayList<>();
  private final List<DirectionWatch> directions = new ArrayList<>();

  /** The two lists are the fields that could still be the currency, and the direction. */
  public OtherColumns(List<String> header, int[] currencyFields, int[] directionFields) {
    this.header = header;
    IntStream.of(currencyFields).forEach(field -> currencies.add(new CurrencyWatch(field)));
    IntStream.of(directionFields).forEach(field -> directions.add(new DirectionWatch(field)));
  }

  /** Takes in a row that is a transfer. */
  public void see(Row row) {
    for (int watch = currencies.size() - 1; watch >= 0; watch--) {
      if (!currencies.get(watch).fits(row)) {
        currencies.remove(watch);
      }
    }
    for (int watch = directions.size() - 1; watch >= 0; watch--) {
      if (!directions.get(watch).fits(row)) {
        directions.remove(watch);
      }
    }
  }

  /** After the last row: gives the verdict, and tells {@code into} any currency that was found. */
  public void finish(Currencies into) {
    directions.forEach(DirectionWatch::finish);
    List<CurrencyWatch> found = currencies.stream().filter(watch -> watch.certain).toList();
    if (found.isEmpty()) {
      return;
    }
    CurrencyWatch first = found.getFirst();
    if (found.size() > 1
        && found.stream().anyMatch(watch -> watch.clash != null || !watch.is(first))) {
      throw Currencies.whichColumn(
          header, found.stream().mapToInt(watch -> watch.field).toArray(), first.named.firstLine());
    }
    if (first.clash != null) {
      String column = Misread.show(header.get(first.field));
      throw new Misread(
          Doubt.CURRENCIES,
          first.clash.line(),
          "by column " + column + ", " + first.clash.getMessage());
    }
    into.see(first.named.one(), first.named.firstLine());
  }

  private static String textOf(Row row, int field) {
    return field < row.fields() ? row.text(field).strip() : "";
  }

  private static final class CurrencyWatch {
    final int field;
    final Currencies named = new Currencies();
    String last = "";
    boolean certain;
    @Nullable Misread clash;

    CurrencyWatch(int field) {
      this.field = field;
    }

    boolean fits(Row row) {
      String text = textOf(row, field);
      if (text.equals(last)) {
        return true;
      }
      last = text;
      String name = Currencies.canonical(text);
      if (name.isEmpty()) {
        return true;
      }
      boolean sign =
          text.length() == 1 && Character.getType(text.charAt(0)) == Character.CURRENCY_SYMBOL;
      // Three digits are a currency only in a column that says so.
      if (!sign && (!Currencies.isCode(name) || Character.isDigit(text.charAt(0)))) {
        return false;
      }
      certain |= !ALSO_WORDS.contains(name);
      try {
        if (clash == null) {
          named.see(name, row.line());
        }
      } catch (Misread second) {
        clash = second;
      }
      return true;
    }

    boolean is(CurrencyWatch other) {
      return named.one().equals(other.named.one());
    }
  }

  /** Under another name, a column needs both marks: all "C" may as well mean "completed". */
  private final class DirectionWatch {
    final int field;
    final boolean named;
    boolean hasDebit;
    long firstCreditLine;

    DirectionWatch(int field) {
      this.field = field;
      named = Direction.isColumn(header.get(field));
    }

    boolean fits(Row row) {
      String text = textOf(row, field);
      Direction direction = Direction.of(text);
      hasDebit |= direction == Direction.DEBIT;
      if (direction == Direction.CREDIT && firstCreditLine == 0) {
        firstCreditLine = row.line();
      }
      return named || direction != Direction.NEITHER || text.isEmpty();
    }

    void finish() {
      if (firstCreditLine > 0 && (named || hasDebit)) {
        throw new Misread(
            Doubt.CREDIT,
            firstCreditLine,
            "column %s marks this row as a credit, so its money may have gone the other way"
                .formatted(Misread.show(header.get(field))));
      }
    }
  }
}

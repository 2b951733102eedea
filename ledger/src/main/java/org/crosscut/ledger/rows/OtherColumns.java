package org.crosscut.ledger.rows;

import java.util.ArrayList;
import java.util.List;

/**
 * Watches one text's unused columns for one that names the currency. It is known by what it holds,
 * so its name and language matter little, and the verdict comes only at the end.
 */
final class OtherColumns {
  private final List<String> header;
  private final CurrencyColumns columns;
  private final List<CurrencyWatch> currencies;
  private final List<CurrencyWatch> currenciesOfOthers;

  OtherColumns(List<String> header, CurrencyColumns columns) {
    this.header = header;
    this.columns = columns;
    currencies = new ArrayList<>(columns.watches());
    currenciesOfOthers = new ArrayList<>(columns.watchesOfOthers());
  }

  /** Takes in a row that is a transfer, and the sign of its amount as it is written. */
  void see(Row row, int sign) {
    see(currencies, row, sign);
    see(currenciesOfOthers, row, sign);
  }

  private static void see(List<CurrencyWatch> watches, Row row, int sign) {
    for (int watch = watches.size() - 1; watch >= 0; watch--) {
      if (!watches.get(watch).see(row, sign)) {
        watches.remove(watch);
      }
    }
  }

  /** After the last row: gives the verdict, and tells {@code into} any currency that was found. */
  void finish(Currencies into) {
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

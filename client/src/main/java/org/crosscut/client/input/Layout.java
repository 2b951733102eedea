package org.crosscut.client.input;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Currencies;
import org.crosscut.ledger.rows.CurrencyColumns;
import org.crosscut.ledger.rows.Direction;
import org.crosscut.ledger.rows.Misread;
import org.crosscut.ledger.rows.Row;
import org.crosscut.ledger.rows.RowShape;

/** Which field of a row holds each {@link Column}. */
final class Layout {
  static final int ABSENT = Currencies.NO_COLUMN;

  private static final Predicate<String> LIKE_A_BANK =
      Pattern.compile("bank|^bic|bic$|swift|institut").asPredicate();
  private static final int MAX_SHOWN_COLUMNS = 20;

  private final List<String> header;
  private final int width;
  private final CurrencyColumns currencyColumns;
  private final int[] fields = new int[Column.values().length];

  /**
   * @param hasHolder whether the file is one bank's own, and so may leave out that bank's name
   */
  Layout(List<String> header, InputOptions options, boolean hasHolder) {
    this(header, header.size(), options, hasHolder);
  }

  /**
   * @param width how many of the names are columns; the rest are parts of nested ones
   */
  Layout(List<String> header, int width, InputOptions options, boolean hasHolder) {
    this.header = header;
    this.width = width;
    for (Column column : Column.values()) {
      boolean byName = column != Column.DIRECTION || options.columns().containsKey(column);
      fields[column.ordinal()] = byName ? find(column, options) : ABSENT;
    }
    List<Column> missing = new ArrayList<>();
    for (Column column : Column.values()) {
      if (field(column) == ABSENT && !mayBeAbsent(column, options, hasHolder)) {
        missing.add(column);
      }
    }
    if (!missing.isEmpty()) {
      throw new BadInput(describeMissing(missing, options, hasHolder));
    }
    refuseSharedFields();
    if (options.columns().containsKey(Column.CURRENCY)) {
      currencyColumns = CurrencyColumns.chosen(header, field(Column.CURRENCY));
    } else {
      fields[Column.CURRENCY.ordinal()] = ABSENT;
      currencyColumns = new CurrencyColumns(header, otherFields(), field(Column.AMOUNT));
      fields[Column.CURRENCY.ordinal()] = currencyColumns.named();
    }
    int[] directions = unusedNamed(Direction::isColumn);
    if (!options.columns().containsKey(Column.DIRECTION)) {
      fields[Column.DIRECTION.ordinal()] = directions.length == 1 ? directions[0] : ABSENT;
    }
  }

  /** As with --columns to_account=from_account, unless the other is given its name too. */
  private void refuseSharedFields() {
    for (Column first : EnumSet.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)) {
      for (Column second : EnumSet.complementOf(EnumSet.of(first))) {
        if (field(first) == field(second)) {
          throw new BadInput(
              "column %s would be both %s and %s. Say which is which with --columns."
                  .formatted(Misread.show(header.get(field(first))), first, second));
        }
      }
    }
  }

  /** How many of a transfer's five columns a row names: the header is the first that names most. */
  static int score(List<String> row, InputOptions options) {
    List<String> names = row.stream().map(Row::simplify).toList();
    return (int)
        EnumSet.range(Column.FROM_BANK, Column.AMOUNT).stream()
            .map(column -> wantedName(column, options))
            .filter(name -> !name.isEmpty() && names.contains(name))
            .count();
  }

  int field(Column column) {
    return fields[column.ordinal()];
  }

  CurrencyColumns currencyColumns() {
    return currencyColumns;
  }

  List<String> header() {
    return header;
  }

  private boolean uses(int field) {
    return Arrays.stream(fields).anyMatch(used -> used == field);
  }

  /** The fields that are no part of a transfer or its currency. */
  int[] otherFields() {
    return IntStream.range(0, header.size())
        .filter(field -> !uses(field) || field == field(Column.DIRECTION))
        .toArray();
  }

  /** The same, without the parts of nested columns. */
  int[] topLevelOtherFields() {
    return IntStream.of(otherFields()).filter(field -> field < width).toArray();
  }

  /** The currency that the amount's heading names, or "". */
  String currencyOfHeading() {
    return Currencies.inHeading(header.get(field(Column.AMOUNT)));
  }

  RowShape shape(char separator) {
    return new RowShape(
        separator,
        header.size(),
        field(Column.AMOUNT),
        new int[] {field(Column.FROM_ACCOUNT), field(Column.TO_ACCOUNT)},
        IntStream.of(field(Column.FROM_BANK), field(Column.TO_BANK))
            .filter(field -> field != ABSENT)
            .toArray());
  }

  private int find(Column column, InputOptions options) {
    String wanted = wantedName(column, options);
    int[] found = fieldsNamed(name -> !name.isEmpty() && name.equals(wanted));
    if (found.length > 1) {
      throw new BadInput(
          "columns %d and %d are both called %s. Rename one of them."
              .formatted(found[0] + 1, found[1] + 1, Misread.show(header.get(found[0]))));
    }
    return found.length == 0 ? ABSENT : found[0];
  }

  private boolean mayBeAbsent(Column column, InputOptions options, boolean hasHolder) {
    String given = options.columns().get(column);
    return switch (column) {
      case CURRENCY, DIRECTION -> given == null || given.isEmpty();
      // With a bank column under another name, "absent" would book others' accounts as our own.
      case FROM_BANK, TO_BANK ->
          hasHolder && (given == null ? unusedNamed(LIKE_A_BANK).length == 0 : given.isEmpty());
      default -> false;
    };
  }

  private String describeMissing(List<Column> missing, InputOptions options, boolean hasHolder) {
    String text =
        "the header has no column %s. Its columns are %s. Say which is which with --columns %s."
            .formatted(
                missing.stream()
                    .map(column -> options.columns().getOrDefault(column, ""))
                    .filter(name -> !name.isEmpty())
                    .findFirst()
                    .map(Misread::show)
                    .orElse("for " + missing.stream().map(Column::toString).collect(joining(", "))),
                show(IntStream.range(0, header.size()).toArray()),
                missing.stream().map(column -> column + "=NAME").collect(joining(",")));
    Column bank = missing.contains(Column.FROM_BANK) ? Column.FROM_BANK : Column.TO_BANK;
    if (!missing.contains(bank)) {
      return text;
    }
    return hasHolder
        ? text + " Give a bank that is always the file's own an empty name, as in " + bank + "=."
        : text + " If this is one bank's export that leaves out its own name, add --bank NAME.";
  }

  private int[] fieldsNamed(Predicate<String> test) {
    return IntStream.range(0, header.size())
        .filter(field -> test.test(Row.simplify(header.get(field))))
        .toArray();
  }

  private int[] unusedNamed(Predicate<String> test) {
    return Arrays.stream(fieldsNamed(test)).filter(field -> !uses(field)).toArray();
  }

  private String show(int[] chosen) {
    return Arrays.stream(chosen)
            .limit(MAX_SHOWN_COLUMNS)
            .mapToObj(field -> Misread.show(header.get(field)))
            .collect(joining(", "))
        + (chosen.length > MAX_SHOWN_COLUMNS ? ", ..." : "");
  }

  private static String wantedName(Column column, InputOptions options) {
    return Row.simplify(options.columns().getOrDefault(column, column.toString()));
  }
}

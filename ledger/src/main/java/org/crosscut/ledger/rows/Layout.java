package org.crosscut.ledger.rows;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.jspecify.annotations.Nullable;

/** Which field of a row holds each {@link Column}, by a header and a {@link Profile}. */
public final class Layout {
  public static final int ABSENT = Currencies.NO_COLUMN;

  private static final Set<Column> FIVE = EnumSet.range(Column.FROM_BANK, Column.AMOUNT);

  /** Where a header has several, the first of these is the one. */
  private static final List<String> ID_NAMES =
      List.of("transactionid", "transferid", "txnid", "txid", "uetr");

  private static final List<String> DATE_NAMES = List.of("bookingdate", "bookedat");
  private static final Predicate<String> LIKE_A_BANK =
      Pattern.compile("bank|^bic|bic$|swift|institut").asPredicate();
  private static final int MAX_SHOWN_COLUMNS = 20;

  private final List<String> header;
  private final List<String> names;
  private final Profile profile;
  private final Medium medium;
  private final long line;
  private final CurrencyColumns currencyColumns;
  private final int[] fields = new int[Column.values().length];
  private final @Nullable ChangeColumns changes;

  /** What is wrong with the header for all but tombstones, or "". */
  private final String lack;

  /**
   * @param line the header's
   * @param hasHolder whether the text is one bank's own, and so may leave out that bank's name
   * @throws Misread if a column is missing, or could be several
   */
  public Layout(List<String> header, long line, Profile profile, Medium medium, boolean hasHolder) {
    this.header = header;
    this.profile = profile;
    this.medium = medium;
    this.line = line;
    names = header.stream().map(Row::simplify).toList();
    Arrays.fill(fields, ABSENT);
    for (Column column : Column.values()) {
      if (FIVE.contains(column) || profile.columns().containsKey(column)) {
        fields[column.ordinal()] = find(wantedName(column, profile));
      }
    }
    List<Column> missing =
        Arrays.stream(Column.values())
            .filter(column -> !has(column) && !mayBeAbsent(column, hasHolder))
            .toList();
    lack = missing.isEmpty() ? "" : describeMissing(missing, hasHolder);
    if (profile.rowKey().isEmpty()) requireWhole();
    List<String> padded = new ArrayList<>(header);
    for (Column column : List.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)) {
      if (has(column)) continue;
      // Past the end of every row, it reads as empty.
      fields[column.ordinal()] = padded.size();
      padded.add(column.toString());
    }
    refuseSharedFields();
    findUndeclared(Column.TRANSACTION_ID, ID_NAMES);
    findUndeclared(Column.BOOKING_DATE, DATE_NAMES);
    boolean isKeyed = !profile.rowKey().isEmpty();
    if (isKeyed || has(Column.TRANSACTION_ID)) findUndeclared(Column.VERSION, List.of("version"));
    if (isKeyed) findUndeclared(Column.VERSION, ChangeColumns.COMMITS);
    if (profile.columns().containsKey(Column.CURRENCY)) {
      currencyColumns = CurrencyColumns.chosen(padded, field(Column.CURRENCY));
    } else {
      currencyColumns = new CurrencyColumns(padded, unusedNamed(_ -> true), field(Column.AMOUNT));
      fields[Column.CURRENCY.ordinal()] = currencyColumns.named();
    }
    int[] directions = unusedNamed(Direction::isColumn);
    if (!profile.columns().containsKey(Column.DIRECTION) && directions.length == 1) {
      fields[Column.DIRECTION.ordinal()] = directions[0];
    }
    changes = isKeyed ? new ChangeColumns(this) : null;
  }

  /** Null unless its source has a {@link Profile#rowKey}. */
  public @Nullable ChangeColumns changes() {
    return changes;
  }

  /** If not, it lacks columns, and its rows can only be tombstones. */
  public boolean isWhole() {
    return lack.isEmpty();
  }

  void requireWhole() {
    if (!isWhole()) throw refusal(lack);
  }

  /** Why no row can be read until its source declares a {@link Profile#rowKey}, or "". */
  public String lackOfKey() {
    if (changes != null) return "";
    if (profile.sequence() != null) {
      return "a sequence orders the changes of a row. Name its key with "
          + medium.declare("row_key", "NAME");
    }
    return fieldsOf(Column.OPERATION).mapToObj(this::describeKeyless).findFirst().orElse("");
  }

  String describeKeyless(int operations) {
    String likely =
        names.contains("metadatarowid")
            ? header.get(names.indexOf("metadatarowid"))
            : has(Column.TRANSACTION_ID) ? ChangeColumns.BY_ID : "NAME";
    Column column =
        fieldsOf(Column.OPERATION).findAny().isPresent() ? Column.OPERATION : Column.STATUS;
    return ("column %s makes these rows changes of a table, and nothing says which row each is of."
            + " Declare the table's primary key, as with %s. If the column holds no operations, add %s")
        .formatted(
            Misread.show(header.get(operations)),
            medium.declare("row_key", likely),
            medium.declare("columns", column, ""));
  }

  /** How many of a transfer's five columns a row names: the header is the first that names most. */
  public static int score(List<String> row, Profile profile) {
    List<String> names = row.stream().map(Row::simplify).toList();
    return (int)
        FIVE.stream()
            .map(column -> wantedName(column, profile))
            .filter(name -> !name.isEmpty() && names.contains(name))
            .count();
  }

  /** Whether a column of that name is taken for the transaction id. */
  public static boolean namesIds(String name) {
    return ID_NAMES.contains(Row.simplify(name));
  }

  /** Its place in a row, or {@link #ABSENT}. */
  public int field(Column column) {
    return fields[column.ordinal()];
  }

  public boolean has(Column column) {
    return field(column) != ABSENT;
  }

  public List<String> header() {
    return header;
  }

  /** The field to read each row's currency from, or {@link #ABSENT}. */
  public int currencyField() {
    return currencyColumns.taken();
  }

  /** The currency that the amount's heading names, or "". */
  public String currencyOfHeading() {
    return isWhole() ? Currencies.inHeading(header.get(field(Column.AMOUNT))) : "";
  }

  /** A new check of how the rows of one text are split into fields. */
  public RowShape shape(char separator) {
    return shape(separator, header.size());
  }

  /** The same, where only the first {@code width} columns are written in the text. */
  public RowShape shape(char separator, int width) {
    return new RowShape(
        separator,
        width,
        field(Column.AMOUNT),
        new int[] {field(Column.FROM_ACCOUNT), field(Column.TO_ACCOUNT)},
        IntStream.of(field(Column.FROM_BANK), field(Column.TO_BANK))
            .filter(field -> field != ABSENT && field < width)
            .toArray());
  }

  /** The statuses, flags and operations in which an empty cell does not pass for a payment. */
  public Set<String> neededStandings() {
    return Standing.of(this).stream()
        .filter(standing -> !standing.mayBeEmpty())
        .map(standing -> header.get(standing.field))
        .collect(toSet());
  }

  /** Tests whether a status or a flag says that a row is no payment. */
  public Predicate<Row> saysUnpaid() {
    List<Standing> statuses = Standing.of(this);
    return row ->
        statuses.stream().anyMatch(each -> each.knows(row) && each.of(row) == Profile.Says.NONE);
  }

  /** All fields with this meaning. There may be several statuses or operations. */
  public IntStream fieldsOf(Column column) {
    return column == Column.STATUS || column == Column.OPERATION
        ? Standing.fieldsOf(this, column)
        : IntStream.of(field(column)).filter(field -> field != ABSENT);
  }

  /** Whether the field says anything of a transfer. */
  public boolean uses(int field) {
    return needs(field) || Standing.of(this).stream().anyMatch(standing -> standing.field == field);
  }

  /** Whether rows cannot be read without the field. */
  public boolean needs(int field) {
    return IntStream.of(fields).anyMatch(used -> used == field)
        || field == currencyField()
        || (changes != null && changes.uses(field))
        || names.get(field).equals(Feed.UPDATE_FLAG)
        || neededStandings().contains(header.get(field));
  }

  CurrencyColumns currencyColumns() {
    return currencyColumns;
  }

  public Profile profile() {
    return profile;
  }

  Medium medium() {
    return medium;
  }

  /** An objection to the header. */
  Misread refusal(String cause) {
    return new Misread(Doubt.SHAPE, line, cause);
  }

  /**
   * The fields that are no {@link Column}, and whose {@linkplain Row#simplify simple} name fits.
   */
  int[] unusedNamed(Predicate<String> test) {
    return IntStream.range(0, names.size())
        .filter(field -> Arrays.stream(fields).noneMatch(used -> used == field))
        .filter(field -> test.test(names.get(field)))
        .toArray();
  }

  private void findUndeclared(Column column, List<String> ownNames) {
    for (String name : ownNames) {
      if (!has(column)
          && !profile.columns().containsKey(column)
          && unusedNamed(name::equals).length > 0) {
        fields[column.ordinal()] = find(name);
      }
    }
  }

  /** By its {@linkplain Row#simplify simple} name. */
  int find(String name) {
    int first = name.isEmpty() ? -1 : names.indexOf(name);
    if (first >= 0 && names.lastIndexOf(name) != first) {
      throw refusal(
          "the header has %s twice: columns %d and %d are both called so. Rename one of them"
              .formatted(header.get(first), first + 1, names.lastIndexOf(name) + 1));
    }
    return first < 0 ? ABSENT : first;
  }

  /** As with to_account=from_account, unless the other is given its name too. */
  private void refuseSharedFields() {
    for (Column first : EnumSet.of(Column.FROM_ACCOUNT, Column.TO_ACCOUNT, Column.AMOUNT)) {
      for (Column second : EnumSet.complementOf(EnumSet.of(first))) {
        if (field(first) == field(second)) {
          throw refusal(
              "column %s would be both %s and %s. Say which is which, as with %s"
                  .formatted(
                      Misread.show(header.get(field(first))),
                      first,
                      second,
                      medium.declare("columns", first, "NAME")));
        }
      }
    }
  }

  private boolean mayBeAbsent(Column column, boolean hasHolder) {
    String given = profile.columns().get(column);
    if (column != Column.FROM_BANK && column != Column.TO_BANK) {
      return !FIVE.contains(column) && (given == null || given.isEmpty());
    }
    if (given != null && !given.isEmpty()) {
      return false;
    }
    // With a bank column under another name, "absent" would book others' accounts as our own.
    return !profile.ibanBanks().isEmpty()
        || (hasHolder
            && (given != null || (medium == Medium.FILE && unusedNamed(LIKE_A_BANK).length == 0)));
  }

  private String describeMissing(List<Column> missing, boolean hasHolder) {
    String lacking =
        missing.stream()
            .map(column -> profile.columns().getOrDefault(column, ""))
            .filter(name -> !name.isEmpty())
            .findFirst()
            .map(Misread::show)
            .orElse("");
    if (medium == Medium.BATCH) {
      return "the header lacks %s; it needs %s, or other names such as %s"
          .formatted(
              lacking.isEmpty() ? missing.getFirst() : lacking,
              FIVE.stream().map(Column::toString).collect(joining(",")),
              medium.declare("columns", missing.getFirst(), "NAME"));
    }
    String text =
        "the header has no column %s. Its columns are %s%s. Say which is which with --columns %s"
            .formatted(
                lacking.isEmpty()
                    ? "for " + missing.stream().map(Column::toString).collect(joining(", "))
                    : lacking,
                header.stream().limit(MAX_SHOWN_COLUMNS).map(Misread::show).collect(joining(", ")),
                header.size() > MAX_SHOWN_COLUMNS ? ", ..." : "",
                missing.stream().map(column -> column + "=NAME").collect(joining(",")));
    Column bank = missing.contains(Column.FROM_BANK) ? Column.FROM_BANK : Column.TO_BANK;
    if (!missing.contains(bank)) {
      return text;
    }
    return hasHolder
        ? text + ". Give a bank that is always the file's own an empty name, as in " + bank + "="
        : text + ". If this is one bank's export that leaves out its own name, add --bank NAME";
  }

  private static String wantedName(Column column, Profile profile) {
    return Row.simplify(profile.columns().getOrDefault(column, column.toString()));
  }
}

package org.crosscut.ledger.marks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.base.Hashing;
import org.crosscut.ledger.marks.Clue.Kind;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.rows.Row;

/**
 * Finds a file's {@link Clue}s, each column by its own name and first values, and gives each row's
 * marks. Banks store the marks, so they must never change. A column that is missed only leaves more
 * in doubt. It belongs to one thread.
 */
public final class Marker {
  /** Columns are judged by so many rows. */
  public static final int SAMPLE_ROWS = 4096;

  private static final int MOST_OF_A_KIND = 2;

  /** The share of a column's values that must be dates, or distinct. */
  private static final double NEARLY_ALL = 0.9;

  /** These change from one export of a transfer to the next, and say nothing about it. */
  private static final Predicate<String> FLEETING =
      names("status|state$|^(row|line)(no|nr|num|number|id|index)?$|^index$");

  private static final Predicate<String> OF_THE_EXPORT =
      names(
          "export|extract|report|generat|snapshot|download|print|^as(of|at)|^run|^load|ingest|^etl"
              + "|update|modified|statement|stichtag|^file(date|time|creat)|^(last)?sync");

  /** Such a date may as well be that of the payments. */
  private static final Predicate<String> OF_A_STATEMENT = names("statement|^filedate");

  /** These stay the same from one payment to the next. */
  private static final Predicate<String> OF_THE_PARTIES =
      names(
          "birth|^dob|open|since|expir|mandate|signed|iban|sort|^bic|bic$|swift|phone|zip|postcode|name$"
              + "|(account|customer|creditor|debtor|merchant)(no|nr|number|id)?$"
              + "|^pay(ee|er)(?!.*ref)");

  private static final Predicate<String> SUMS = names("balance|saldo|amount|fee");
  private static final Predicate<String> BOOKING =
      names("book|buch|boek|post|compta|^trans|^txn|^pay|execut");

  /** Such a column tells rows apart even if its form cannot be read, as 27-03-15 cannot. */
  private static final Predicate<String> DATE =
      names("date$|^date|datum|^day$|^booked|^posted|timestamp");

  /** The dates of an order, which each of its payments may repeat. */
  private static final Predicate<String> OF_THE_ORDER =
      names("creat|start|first|regist|orig|setup");

  private static final Predicate<String> REFERENCE =
      names(
          "^id$|^ref|ref$|reference|uetr|endtoend|^(transaction|transfer|payment|txn?)(id|no|number)$");

  /** Times of day, decimal numbers, and long numbers that a spreadsheet has rounded. */
  private static final Predicate<String> NO_CODE =
      Pattern.compile("\\d\\d?(:\\d\\d){1,2}|-?[\\d.,]*[.,]\\d\\d?|\\d([.,]\\d+)?E\\+\\d+")
          .asMatchPredicate();

  private static final Predicate<String> LONG_WHOLE_NUMBER =
      Pattern.compile("\\d{4,15}\\.0").asMatchPredicate();

  private record Column(Clue clue, int field, Dates dates) {}

  private final List<Column> columns = new ArrayList<>();
  private final List<Integer> rest = new ArrayList<>();
  private final Digests digests = new Digests();

  /** A column with the first date's time of day, if there is one. */
  private int timeField = -1;

  /**
   * @param sample the further values of the first rows
   * @param exported whether they are a file's, in which a time that all share may be the export's
   */
  public Marker(List<String> header, List<String[]> sample, boolean exported) {
    List<String> names = header.stream().map(Row::simplify).toList();
    List<Column> dates = new ArrayList<>();
    List<Column> runs = new ArrayList<>();
    List<Column> statements = new ArrayList<>();
    boolean statementsVary = false;
    List<Column> codes = new ArrayList<>();
    for (int field = 0; field < names.size(); field++) {
      String name = names.get(field);
      int at = field;
      List<String> values =
          sample.stream().map(row -> row[at].strip()).filter(value -> !value.isEmpty()).toList();
      if (FLEETING.test(name)
          || ((!REFERENCE.test(name) || name.equals("id")) && areRowNumbers(values))) {
        continue;
      }
      rest.add(field);
      if (OF_A_STATEMENT.test(name) && areDates(values)) {
        statements.add(date(name, field));
        statementsVary |= haveSeveralDays(values);
      }
      if (OF_THE_EXPORT.test(name) || OF_THE_PARTIES.test(name) || SUMS.test(name)) {
        continue;
      }
      if (timeField < 0 && !OF_THE_ORDER.test(name) && areTimes(values, exported)) {
        timeField = field;
      }
      if ((!REFERENCE.test(name) || name.contains("date")) && areDates(values)) {
        dates.add(date(name, field));
        // Schedulers call the day of their own run an execution date.
        if (name.startsWith("execut") && !haveSeveralDays(values)) {
          runs.add(dates.getLast());
        }
      } else if (DATE.test(name) || areCodes(values, REFERENCE.test(name))) {
        // Ids that count from 1 may do so in every file.
        boolean counts = Clue.isNameOfAnId(name.hashCode()) && areRowNumbers(values);
        Kind kind =
            REFERENCE.test(name) && !DATE.test(name) && !counts ? Kind.REFERENCE : Kind.CODE;
        boolean letters = mostHaveLetters(values);
        codes.add(new Column(new Clue(kind, name.hashCode(), letters), field, new Dates()));
      }
    }
    Predicate<Column> ofTheOrder = date -> OF_THE_ORDER.test(names.get(date.field));
    Predicate<Column> ofBooking =
        ofTheOrder.negate().and(date -> BOOKING.test(names.get(date.field)));
    if (dates.stream().anyMatch(ofBooking)) {
      boolean mayBeOfARun = dates.stream().filter(ofBooking).allMatch(runs::contains);
      dates.removeIf(
          ofBooking.negate().and(date -> !mayBeOfARun || !names.get(date.field).equals("date")));
    } else if (!dates.isEmpty() && dates.stream().allMatch(ofTheOrder)) {
      dates.addAll(statements);
    }
    dates.sort(Comparator.comparing(ofTheOrder::test).thenComparing(ofBooking.negate()::test));
    codes.sort(
        Comparator.comparing((Column code) -> code.clue.kind())
            .thenComparing(code -> !code.clue.isLastingId()));
    dates.stream().limit(MOST_OF_A_KIND).forEach(columns::add);
    codes.stream().limit(MOST_OF_A_KIND).forEach(columns::add);
    columns.forEach(column -> rest.remove((Integer) column.field));
    rest.sort(Comparator.comparing(names::get));
    if (!dates.isEmpty()) {
      rest.removeIf(field -> OF_THE_EXPORT.test(names.get(field)));
    }
    if (!rest.isEmpty()) {
      int name = rest.stream().map(names::get).toList().hashCode();
      columns.add(new Column(new Clue(Kind.REST, name, false), -1, new Dates()));
    }
    if (dates.isEmpty() && statementsVary) {
      Column first = statements.getFirst();
      columns.add(
          new Column(new Clue(Kind.STATEMENT, first.clue.name(), false), first.field, first.dates));
    }
  }

  private static Column date(String name, int field) {
    return new Column(new Clue(Kind.DATE, name.hashCode(), false), field, new Dates());
  }

  /** Dates come first. They are final once all rows are marked. */
  public List<Clue> clues() {
    return columns.stream()
        .map(column ->
            column.clue.kind() == Kind.DATE || column.clue.kind() == Kind.STATEMENT
                ? new Clue(column.clue.kind(), column.clue.name(), column.dates.maySwap())
                : column.clue)
        .toList();
  }

  public boolean takesAsDate(int field) {
    return columns.stream()
        .anyMatch(column -> column.field == field && column.clue.kind() == Kind.DATE);
  }

  public int[] marks(String[] values) {
    int[] marks = new int[columns.size()];
    for (int clue = 0; clue < marks.length; clue++) {
      Column column = columns.get(clue);
      marks[clue] =
          switch (column.clue.kind()) {
            case DATE, STATEMENT -> column.dates.mark(values[column.field]);
            case REFERENCE, CODE -> hash(code(values[column.field]));
            case REST -> hashOfRest(values);
            case CURRENCY -> throw new IllegalStateException("a currency is no further column");
          };
    }
    if (timeField >= 0 && columns.getFirst().clue.kind() == Kind.DATE) {
      marks[0] = Dates.at(marks[0], values[timeField]);
    }
    return marks;
  }

  /** That of which a code's mark is the lower half, or 0 if the cell says nothing. */
  long digestOfCode(int clue, String[] values) {
    return digest(code(values[columns.get(clue).field]));
  }

  private int hashOfRest(String[] values) {
    long hash = 0;
    for (int field : rest) {
      hash = Hashing.mix(hash, hash(values[field].strip()));
    }
    return (int) hash;
  }

  private int hash(String text) {
    return (int) digest(text);
  }

  private long digest(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return bytes.length == 0 ? 0 : digests.of(bytes, 0, bytes.length);
  }

  /** A code as a spreadsheet would leave it, or "" if it is a word such as NOTPROVIDED. */
  private static String code(String written) {
    boolean wasAFloat = written.endsWith(".0") && LONG_WHOLE_NUMBER.test(written);
    String value = wasAFloat ? written.substring(0, written.length() - ".0".length()) : written;
    StringBuilder code = new StringBuilder(value.length());
    boolean hasDigit = false;
    boolean punctuated = false;
    for (int at = 0; at < value.length(); at++) {
      char next = value.charAt(at);
      hasDigit |= Character.isDigit(next);
      punctuated |= next == '.' || next == ',' || next == ':' || next == '+';
      boolean padding = code.isEmpty() && next == '0';
      if (!padding && "=\"-".indexOf(next) < 0 && !Character.isWhitespace(next)) {
        code.append(next);
      }
    }
    boolean says = hasDigit && !(punctuated && NO_CODE.test(value.strip()));
    return says ? code.toString().toUpperCase(Locale.ROOT) : "";
  }

  private static boolean mostHaveLetters(List<String> values) {
    List<String> codes = values.stream().map(Marker::code).filter(code -> !code.isEmpty()).toList();
    return 2 * codes.stream().filter(code -> code.chars().anyMatch(Character::isLetter)).count()
        > codes.size();
  }

  private static boolean areRowNumbers(List<String> values) {
    return values.stream().allMatch(value -> value.matches("\\d{1,9}"))
        && values.stream().distinct().count() == values.size()
        && values.stream().anyMatch(value -> Integer.parseInt(value) <= 2);
  }

  private static boolean areTimes(List<String> values, boolean mustVary) {
    return values.stream().allMatch(Dates::isTime)
        && values.stream().distinct().count() > (mustVary ? 1 : 0);
  }

  private static boolean areDates(List<String> values) {
    Dates dates = new Dates();
    long read = values.stream().filter(value -> dates.mark(value) != 0).count();
    return read > 0 && read >= NEARLY_ALL * values.size();
  }

  private static boolean haveSeveralDays(List<String> dates) {
    return dates.stream().map(new Dates()::mark).map(Dates::day).distinct().count() > 1;
  }

  /** Text with spaces is a memo, unless it is called a reference. */
  private static boolean areCodes(List<String> values, boolean called) {
    List<String> codes = values.stream().map(Marker::code).filter(code -> !code.isEmpty()).toList();
    long distinct = codes.stream().distinct().count();
    return called
        ? 2 * distinct > codes.size()
        : distinct > 0
            && distinct >= NEARLY_ALL * values.size()
            && values.stream().noneMatch(value -> value.contains(" "));
  }

  private static Predicate<String> names(String pattern) {
    return Pattern.compile(pattern).asPredicate();
  }
}

package org.crosscut.ledger.rows;

import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** In what order a change stream's rows of one id and one version are to be applied. */
public final class FeedOrder {
  /** Delta's and SQL Server's numbers of commits, which serve as the version. */
  static final List<String> COMMITS =
      List.of("commitversion", "syschangeversion", "committimestamp");

  /**
   * Places in a database's log, as Debezium, SQL Server, Qlik, Airbyte and GoldenGate give them.
   */
  private static final List<String> POSITIONS =
      List.of(
          ("sourcelsn lsn startlsn sourcescn scn headerchangeseq abcdclsn sourcetsms tsms"
                  + " abcdcupdatedat opts")
              .split(" "));

  /** Snowflake's id for a row of its table, which an overwrite changes. */
  static final String ROW_ID = "metadatarowid";

  private static final Predicate<String> MAY_ORDER =
      Pattern.compile(
              "(cdc|change|event)?(seq|sequence)(no|num|number)?"
                  + "|(last)?(updated?|modified|changed?|event|commit|cdc)(at|ts|time|timestamp)")
          .asMatchPredicate();
  private static final Predicate<String> OF_THE_ROW =
      Pattern.compile(
              "(row|record|lock)?(version|rev|revision)(no|num|number)?"
                  + "|(last)?(updated?|modified|changed)(at|on|ts|time|timestamp|date)?")
          .asMatchPredicate();
  private static final Predicate<String> HEX =
      Pattern.compile("(0x)?\\p{XDigit}{1,30}").asMatchPredicate();
  private static final Predicate<String> DIGITS = Pattern.compile("\\d{1,37}").asMatchPredicate();

  /** How the order is known. */
  public enum By {
    /** The source has said that no column orders its rows, so they are in order, in all parts. */
    DECLARATION,
    /** That of the rows, within one file. */
    ROWS,
    /** By {@link #position}. */
    POSITION,
    /** That of the rows, unless a {@link #position} that nobody has declared contradicts it. */
    HINT,
    /** That of the rows, if each delete or old image is of the row before it. */
    IMAGES,
    /** They have none: they are a commit's net effect, so a row that stays beats its delete. */
    NET,
    /** They may be of several commits, in any order. A {@link #position} is its commit's. */
    UNKNOWN
  }

  private final Layout layout;
  private final By by;
  private final int field;
  private final boolean isHex;
  private final int rowId;

  /** Whether the version is plainly the table's own, which an old image carries unchanged. */
  final boolean hasRowVersions;

  private final Times times;

  public FeedOrder(Layout layout) {
    this.layout = layout;
    times = new Times(layout.profile().dateFormat());
    List<String> operations = Standing.operationsOf(layout);
    int position =
        operations.isEmpty()
            ? Layout.ABSENT
            : Stream.concat(COMMITS.stream(), POSITIONS.stream())
                .flatMapToInt(name -> IntStream.of(layout.unusedNamed(name::equals)))
                .findFirst()
                .orElse(Layout.ABSENT);
    int[] hints = operations.isEmpty() ? new int[0] : layout.unusedNamed(MAY_ORDER);
    field = position != Layout.ABSENT || hints.length == 0 ? position : hints[0];
    rowId = IntStream.of(layout.unusedNamed(ROW_ID::equals)).findFirst().orElse(Layout.ABSENT);
    isHex = nameOf(field).equals("startlsn");
    hasRowVersions = OF_THE_ROW.test(nameOf(layout.field(Column.VERSION)));
    boolean byCommit = COMMITS.contains(nameOf(layout.field(Column.VERSION)));
    boolean isDelta =
        operations.contains("changetype")
            && (byCommit || layout.header().stream().anyMatch("_change_type"::equalsIgnoreCase));
    if (operations.contains("metadataaction") || (isDelta && byCommit)) {
      by = By.NET;
    } else if (layout.profile().rulesOut(Column.VERSION)) {
      by = By.DECLARATION;
    } else if (isDelta) {
      by = position == Layout.ABSENT ? By.IMAGES : By.UNKNOWN;
    } else {
      by = field == Layout.ABSENT ? By.ROWS : field == position ? By.POSITION : By.HINT;
    }
  }

  private String nameOf(int place) {
    return place == Layout.ABSENT ? "" : Row.simplify(layout.header().get(place));
  }

  public By by() {
    return by;
  }

  /** Whether the version, or else the position, is Delta's number. Two commits may share a time. */
  public boolean numbersCommits() {
    return nameOf(by == By.NET ? layout.field(Column.VERSION) : field).equals("commitversion");
  }

  /** Whether the field has the numbers of commits, beside a version of the rows' own. */
  boolean isCommit(int place) {
    return place == field && by == By.UNKNOWN && numbersCommits();
  }

  /** The column that may be declared as the version. */
  public String column() {
    return field == Layout.ABSENT ? "NAME" : layout.header().get(field);
  }

  /** The table's own id for the row, or "". */
  public String rowId(Row row) {
    return row.bare(rowId).strip();
  }

  /** Below 2^127, or null if the row gives none that can be read. */
  public @Nullable BigInteger position(Row row) {
    String text =
        by == By.POSITION || by == By.HINT || by == By.UNKNOWN ? row.bare(field).strip() : "";
    if (text.isEmpty()) return null;
    if (isHex && HEX.test(text)) return new BigInteger(text.replace("0x", ""), 16);
    if (DIGITS.test(text)) return new BigInteger(text);
    LocalDateTime time = times.read(text);
    return time == null ? null : BigInteger.valueOf(Times.micros(time));
  }
}

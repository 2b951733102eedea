package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.rows.Misread.show;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.crosscut.ledger.rows.Misread.Doubt;
import org.crosscut.ledger.rows.Profile.Credits;
import org.crosscut.ledger.rows.Profile.Minus;
import org.crosscut.ledger.rows.Profile.Says;
import org.crosscut.ledger.rows.Profile.Scope;
import org.crosscut.ledger.rows.Profile.Skip;
import org.jspecify.annotations.Nullable;

/**
 * Applies a source's {@link Profile} to the rows of one file or batch. What neither the profile nor
 * Crosscut's own names explain is refused with a {@link Misread} that says what to declare.
 */
public final class Meaning {
  /** The most bytes that a transaction id may have. */
  public static final int MAX_ID_BYTES = 256;

  static final Predicate<String> MAY_BE_AN_ID =
      Pattern.compile(
              "id|uuid|guid|fitid|(.*reference|.*referen(z|tie|cia)|référence|(.*(bank|tx|txn|trx|transaction|payment|entry|ntry|svcr|our|your))?ref)(no|nr|num|number|id|code)?"
                  + "|(trans(action|fer)?|txn?|trx|payment|pmt|entry|booking|endtoend|e2e|instr(uction)?)(id|no|nr|num|number|uuid|key)")
          .asMatchPredicate();

  private static final int DAY_SECONDS = 86_400;
  private static final int MOST_REMEMBERED_DATES = 4096;

  /** A voter keeps every booking day in its heap, and 9999-12-31 stands for no day at all. */
  private static final int FIRST_YEAR = 1901;

  private static final int LAST_YEAR = 2199;

  /** Why a row is no transfer, and is only counted. */
  public enum LeftOut {
    CREDIT("credits"),
    NO_PAYMENT("no payments"),
    OLD_IMAGE("to be ignored, by their operation or status"),
    BEFORE_CHANGEOVER("before the changeover"),
    NAMELESS_MIRROR("mirrors with no id");

    private final String words;

    LeftOut(String words) {
      this.words = words;
    }

    @Override
    public String toString() {
      return words;
    }
  }

  private final Layout layout;
  private final Profile profile;
  private final Medium medium;
  private final RowBanks banks;
  private final Times times;
  private final OtherColumns currencyColumns;
  private final List<Standing> standings;
  private final Feed feed;
  private final @Nullable ChangeColumns changes;
  private final String lackOfKey;
  private final List<CreditWatch> creditWatches = new ArrayList<>();
  private final List<StatusWatch> statusWatches = new ArrayList<>();
  private final Map<String, Long> days = new HashMap<>();
  private final Direction meaningOfYes;
  private final boolean readsMarks;
  private LeftOut leftOut = LeftOut.NO_PAYMENT;

  private boolean keepsCorrections;
  private boolean allCorrect;
  private Set<String> departed = Set.of();

  private boolean hasBlankSide;
  private long firstBlankMark;

  /**
   * @param holder the bank whose own text this is, if it is one's
   * @throws Misread if the header leaves open whether rows have ids, or lacks a declared column
   */
  public Meaning(Layout layout, BankNames names, @Nullable String holder) {
    this.layout = layout;
    profile = layout.profile();
    medium = layout.medium();
    banks = new RowBanks(layout, names, holder);
    times = new Times(profile.dateFormat());
    currencyColumns = new OtherColumns(layout.header(), layout.currencyColumns());
    int direction = layout.field(Column.DIRECTION);
    meaningOfYes =
        direction == Layout.ABSENT ? Direction.NEITHER : Direction.flaggedBy(name(direction));
    readsMarks = direction != Layout.ABSENT && profile.actsOnCredits();
    standings = Standing.of(layout);
    changes = layout.changes();
    lackOfKey = layout.lackOfKey();
    feed = new Feed(layout, standings);
    watchForCredits();
    watchForStatuses();
    if (layout.isWhole()) requireWhatIsDeclared();
  }

  private void watchForCredits() {
    if (readsMarks || profile.credits() == Credits.PAYMENTS || profile.minus() == Minus.DEBIT) {
      return;
    }
    boolean chosen = profile.columns().containsKey(Column.DIRECTION);
    int direction = layout.field(Column.DIRECTION);
    if (direction != Layout.ABSENT) {
      creditWatches.add(new CreditWatch(name(direction), direction, chosen, medium));
    }
    for (int field : layout.unusedNamed(_ -> !chosen)) {
      if (standings.stream().noneMatch(standing -> standing.field == field)) {
        creditWatches.add(new CreditWatch(name(field), field, false, medium));
      }
    }
  }

  private void watchForStatuses() {
    if (standings.stream().anyMatch(Standing::maySayNone)
        || profile.columns().containsKey(Column.STATUS)) return;
    for (int field : layout.unusedNamed(StatusWatch::mayBeUnder)) {
      if (standings.stream().noneMatch(standing -> standing.field == field)) {
        statusWatches.add(new StatusWatch(name(field), field, medium));
      }
    }
  }

  private void requireWhatIsDeclared() {
    int[] references = layout.unusedNamed(MAY_BE_AN_ID);
    if (medium == Medium.FILE
        && changes == null
        && !layout.has(Column.TRANSACTION_ID)
        && !profile.rulesOut(Column.TRANSACTION_ID)
        && references.length > 0) {
      throw layout.refusal(
          ("column %s may hold ids. If each transfer has one of its own there, which it keeps in"
                  + " every export, add %s. If not, add %s")
              .formatted(
                  show(name(references[0])),
                  medium.declare("columns", Column.TRANSACTION_ID, name(references[0])),
                  medium.declare("columns", Column.TRANSACTION_ID, "")));
    }
    if (medium == Medium.BATCH && profile.actsOnCredits() && !readsMarks) {
      throw layout.refusal(
          "no column is known to mark credits. Name it with "
              + medium.declare("columns", Column.DIRECTION, "NAME"));
    }
  }

  private String name(int field) {
    return layout.header().get(field);
  }

  /** Whether {@link #bank} may give anything but the text of the bank's own field. */
  public boolean mapsBanks() {
    return banks.maps();
  }

  /**
   * The name of the bank at one end, which may be no member's, or "" if the row does not say.
   *
   * @param end {@link Column#FROM_BANK} or {@link Column#TO_BANK}
   */
  public String bank(Row row, Column end) {
    return banks.of(row, end);
  }

  /** Ask first of each row that is not blank. Null says that its source has only plain rows. */
  public @Nullable Change changeOf(Row row) {
    if (changes == null) {
      if (!lackOfKey.isEmpty()) throw layout.refusal(lackOfKey);
      return null;
    }
    feed.see(row);
    Operation operation = changes.saysDeleted(row) ? Operation.DELETE : feed.operationOf(row);
    if (operation == Operation.IGNORE) return Change.IGNORED;
    boolean isTombstone = operation == Operation.DELETE;
    if (!isTombstone) {
      for (Standing standing : standings) isTombstone |= standing.of(row) == Says.NONE;
    }
    if (!isTombstone) layout.requireWhole();
    return new Change(
        changes.key(row, field -> id(row, field)), changes.sequence(row), operation, isTombstone);
  }

  /** Whether the row has both accounts and an amount. */
  public boolean isWhole(Row row) {
    return layout.isWhole()
        && !row.bare(layout.field(Column.FROM_ACCOUNT)).isBlank()
        && !row.bare(layout.field(Column.TO_ACCOUNT)).isBlank()
        && !row.bare(layout.field(Column.AMOUNT)).isBlank();
  }

  /** For a change whose row cannot be read, or is left out. It is then a tombstone. */
  public Facts bare(Row row, Change change) {
    return new Facts(
        "", Facts.UNDATED, Facts.NO_TIME, versionOfChange(row), false, false, false, false, change);
  }

  /**
   * Reads a row that has its accounts and an amount. Null says that it is to be counted as {@link
   * #leftOut}, and no more. So is a mirror with no id, which must not stop the owned rows.
   *
   * @param change what {@link #changeOf} gave
   * @param sign that of the amount as it is written: -1, 0 or 1
   * @param ownsFrom whether the row is owned if {@code from_account} is its payer
   * @param ownsTo and if {@code to_account} is
   */
  public @Nullable Facts read(
      Row row, @Nullable Change change, int sign, boolean ownsFrom, boolean ownsTo) {
    boolean isPlain = change == null;
    boolean payment = change == null || !change.isTombstone();
    boolean undone = false;
    if (isPlain) feed.see(row);
    for (Standing standing : isPlain ? standings : List.<Standing>of()) {
      Says says = standing.of(row);
      if (says == Says.IGNORE) {
        return leave(LeftOut.OLD_IMAGE);
      }
      if (says == Says.UPDATE || (says == Says.DELETE && !standing.isFlag())) {
        throw refusal(row, layout.describeKeyless(standing.field));
      }
      payment &= says == Says.PAYMENT;
      undone |= says == Says.DELETE || (says == Says.NONE && !standing.saysPending(row));
    }
    boolean credit = profile.minus() == Minus.DEBIT ? sign > 0 : readsMarks && isCredit(row);
    if (credit && profile.skip().contains(Skip.CREDITS)) {
      return leave(LeftOut.CREDIT);
    }
    // A payment is pending before it is booked, so only a version can put such a row after that.
    if (isPlain && !payment && (lacksId(row) || (!undone && version(row) == Facts.NO_VERSION))) {
      return leave(LeftOut.NO_PAYMENT);
    }
    boolean swapped = credit && swapsCredits();
    boolean named = layout.has(Column.TRANSACTION_ID) && (isPlain || !lacksId(row));
    if (named && !(swapped ? ownsTo : ownsFrom) && lacksId(row)) {
      if (departed.isEmpty()
          || !departed.contains(bank(row, swapped ? Column.TO_BANK : Column.FROM_BANK))) {
        return leave(LeftOut.NAMELESS_MIRROR);
      }
      named = false;
    }
    long booked = booked(row);
    int day = dayOf(booked);
    if (day == Facts.UNDATED && needsDay()) {
      if (!payment) {
        return leave(LeftOut.NO_PAYMENT);
      }
      throw refusal(
          row,
          "the row has no booking date, which a changeover or ids by day need. Fill it in, or name"
              + " its column with "
              + medium.declare("columns", Column.BOOKING_DATE, "NAME"));
    }
    if (isBeforeChangeover(day) && !mayCorrectEarlierRow(row)) {
      return leave(LeftOut.BEFORE_CHANGEOVER);
    }
    if (isPlain || payment) watch(row, sign);
    return new Facts(
        named ? id(row, layout.field(Column.TRANSACTION_ID)) : "",
        day,
        Math.floorMod(booked, DAY_SECONDS),
        isPlain ? version(row) : versionOfChange(row),
        payment,
        swapped,
        isNegated(row, sign, credit),
        credit
            || (profile.credits() == Credits.PAYMENTS
                && layout.has(Column.DIRECTION)
                && direction(row) == Direction.CREDIT),
        change);
  }

  private void watch(Row row, int sign) {
    creditWatches.removeIf(watch -> !watch.see(row));
    statusWatches.removeIf(watch -> !watch.see(row));
    currencyColumns.see(row, sign);
  }

  private boolean needsDay() {
    return profile.changeover() != null || profile.idScope().contains(Scope.DAY);
  }

  /**
   * Has {@link #read} keep a row from before the changeover if it may correct a saved one. Only a
   * bank can tell, and it adds no such row.
   *
   * @param correct whether the sender has said that every row corrects
   */
  public void keepCorrectionsBeforeChangeover(boolean correct) {
    keepsCorrections = true;
    allCorrect = correct;
  }

  /** Has {@link #read} keep a receipt with no id from these banks, which have left. */
  public void keepReceiptsFrom(Set<String> left) {
    departed = left;
  }

  public boolean isBeforeChangeover(int day) {
    LocalDate changeover = profile.changeover();
    return changeover != null && day < changeover.toEpochDay();
  }

  private boolean mayCorrectEarlierRow(Row row) {
    return keepsCorrections
        && (changes != null || (!lacksId(row) && (allCorrect || version(row) != Facts.NO_VERSION)));
  }

  /** Why {@link #read} last gave null. */
  public LeftOut leftOut() {
    return leftOut;
  }

  /**
   * After the last row: objects to what only all rows show, and names any currency to {@code into}.
   */
  public void finish(Currencies into) {
    if (hasBlankSide && firstBlankMark > 0) {
      throw new Misread(
          Doubt.SHAPE,
          firstBlankMark,
          "column %s is empty, which is neither a debit nor a credit"
              .formatted(show(name(layout.field(Column.DIRECTION)))));
    }
    feed.finish();
    banks.finish();
    creditWatches.forEach(CreditWatch::finish);
    statusWatches.forEach(StatusWatch::finish);
    currencyColumns.finish(into);
  }

  private @Nullable Facts leave(LeftOut why) {
    leftOut = why;
    return null;
  }

  private Direction direction(Row row) {
    return Direction.of(row.bare(layout.field(Column.DIRECTION)), meaningOfYes);
  }

  /** An empty cell is the side that is never marked, so it is refused if that side is. */
  private boolean isCredit(Row row) {
    String mark = row.bare(layout.field(Column.DIRECTION));
    Direction direction = direction(row);
    if (direction == Direction.NEITHER) {
      throw refusal(row, "the direction " + show(mark) + " is neither a debit nor a credit");
    }
    if (mark.isBlank()) {
      firstBlankMark = firstBlankMark == 0 ? row.line() : firstBlankMark;
    } else {
      hasBlankSide |= direction == Direction.ofBlank(meaningOfYes);
    }
    return direction == Direction.CREDIT;
  }

  private boolean swapsCredits() {
    return profile.minus() == Minus.DEBIT
        || (profile.credits() != Credits.REVERSALS && profile.credits() != Credits.PAYMENTS);
  }

  private boolean isNegated(Row row, int sign, boolean credit) {
    Credits credits = profile.credits();
    if (credits == Credits.SIGNED || credits == Credits.NEGATIVE) {
      if (!readsMarks && sign < 0) {
        throw refusal(
            row,
            "no column marks its debits, so under that --credits this minus may be a payment or a"
                + " reversal. Load this file by itself");
      }
      return readsMarks && credit == (credits == Credits.NEGATIVE);
    }
    if (credit && credits == Credits.REVERSALS && profile.minus() != Minus.DEBIT) {
      return sign > 0;
    }
    return sign < 0 && (profile.minus() == Minus.OUT || profile.minus() == Minus.DEBIT);
  }

  private boolean lacksId(Row row) {
    String id = row.bare(layout.field(Column.TRANSACTION_ID)).strip();
    return id.isEmpty() || (!profile.literalIds() && Ids.isPlaceholder(id));
  }

  private String id(Row row, int field) {
    String id = profile.literalIds() ? row.bare(field) : Ids.unguarded(row.bare(field));
    byte[] bytes = id.getBytes(UTF_8);
    Doubt doubt = profile.literalIds() ? null : Ids.doubt(bytes, 0, bytes.length);
    String problem = null;
    if (id.isBlank() || doubt == Doubt.PLACEHOLDER) {
      problem = "names no transfer. Give every row an id";
    } else if (doubt != null) {
      problem = "was stored as a number, and so rounded or given decimals. Save the column as text";
    } else if (id.indexOf('\uFFFD') >= 0) {
      problem = "is in another encoding. Save it as UTF-8";
    } else if (bytes.length > MAX_ID_BYTES) {
      problem = "is longer than " + MAX_ID_BYTES + " bytes. Shorten it";
    }
    if (problem != null) {
      throw refusal(
          row,
          "the id %s in column %s %s, %s"
              .formatted(
                  show(id),
                  show(name(field)),
                  problem,
                  changes != null && changes.uses(field)
                      ? "or declare another key: " + medium.declare("row_key", "NAME")
                      : "name another column, or do without ids: "
                          + medium.declare("columns", Column.TRANSACTION_ID, "")));
    }
    return id;
  }

  /** A row's booking day, as {@link Facts#day} has it. */
  public int day(Row row) {
    return dayOf(booked(row));
  }

  private static int dayOf(long booked) {
    return (int) Math.floorDiv(booked, DAY_SECONDS);
  }

  /** In seconds since 1970. */
  private long booked(Row row) {
    String text = row.bare(layout.field(Column.BOOKING_DATE)).strip();
    if (text.isEmpty()) {
      return (long) Facts.UNDATED * DAY_SECONDS;
    }
    // The rows of a day share a date, but hardly a time.
    int clock = profile.dateFormat() == null ? Times.isoClock(text) : -1;
    return clock < 0 ? booked(row, text, text) : booked(row, text.substring(0, 10), text) + clock;
  }

  private long booked(Row row, String text, String whole) {
    Long known = days.get(text);
    if (known != null) {
      return known;
    }
    LocalDateTime time = times.read(text);
    if (time == null) {
      throw refusal(
          row,
          ("the booking date %s is no date, or has several readings. Write it as 2027-03-31, or give"
                  + " its form, as with %s")
              .formatted(show(whole), medium.declare("date_format", "dd/MM/yyyy")));
    }
    if (time.getYear() < FIRST_YEAR || time.getYear() > LAST_YEAR) {
      throw refusal(
          row,
          "the booking date %s is not between the years %d and %d. Leave it empty if the day is unknown"
              .formatted(show(whole), FIRST_YEAR, LAST_YEAR));
    }
    long booked = time.toEpochSecond(ZoneOffset.UTC);
    if (days.size() == MOST_REMEMBERED_DATES) {
      days.clear();
    }
    days.put(text, booked);
    return booked;
  }

  /** It is only held against a plain row's, which has no wider one. */
  private long versionOfChange(Row row) {
    String text = row.bare(layout.field(Column.VERSION)).strip();
    Sequence version = text.isEmpty() ? null : Sequence.read(text, false, times);
    return version == null || version.high() != 0 || version.low() < 0
        ? Facts.NO_VERSION
        : version.low();
  }

  /** A time counts in microseconds. */
  private long version(Row row) {
    String text = row.bare(layout.field(Column.VERSION)).strip();
    if (text.isEmpty()) {
      return Facts.NO_VERSION;
    }
    if (text.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      try {
        return Long.parseLong(text);
      } catch (NumberFormatException _) {
        throw refusal(row, "the version " + show(text) + " is over " + Long.MAX_VALUE);
      }
    }
    LocalDateTime time = times.read(text);
    if (time == null) {
      throw refusal(
          row,
          "the version %s is neither a whole number nor a time. If it orders no corrections, add %s"
              .formatted(show(text), medium.declare("columns", Column.VERSION, "")));
    }
    return Times.micros(time);
  }

  private static Misread refusal(Row row, String cause) {
    return new Misread(Doubt.SHAPE, row.line(), cause);
  }
}

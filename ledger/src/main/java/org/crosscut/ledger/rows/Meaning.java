package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.ledger.rows.Misread.show;

import java.time.LocalDate;
import java.time.LocalDateTime;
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
  private final boolean hasStatus;
  private final Feed feed;
  private final List<CreditWatch> creditWatches = new ArrayList<>();
  private final List<StatusWatch> statusWatches = new ArrayList<>();
  private final Map<String, Integer> days = new HashMap<>();
  private final Direction meaningOfYes;
  private final boolean readsMarks;
  private LeftOut leftOut = LeftOut.NO_PAYMENT;
  private Change lastChange = Change.NONE;
  private boolean keepsCorrections;
  private boolean allCorrect;
  private Set<String> departed = Set.of();
  private boolean alone;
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
    hasStatus = standings.stream().anyMatch(Standing::maySayNone);
    feed = new Feed(layout, standings);
    watchForCredits();
    watchForStatuses();
    requireWhatIsDeclared();
  }

  /** Has it bring no rows of a change stream together, and so keep none. */
  Meaning eachAlone() {
    alone = true;
    return this;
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
    if (hasStatus || profile.columns().containsKey(Column.STATUS)) return;
    for (int field : layout.unusedNamed(StatusWatch::mayBeUnder)) {
      if (standings.stream().noneMatch(standing -> standing.field == field)) {
        statusWatches.add(new StatusWatch(name(field), field, medium));
      }
    }
  }

  private void requireWhatIsDeclared() {
    int[] references = layout.unusedNamed(MAY_BE_AN_ID);
    if (medium == Medium.FILE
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

  /** Whether a column can say that a row is no payment, other than by deleting it. */
  public boolean hasStatus() {
    return hasStatus;
  }

  /** Whether a column holds a change stream's operations. */
  public boolean hasOperations() {
    return standings.stream().anyMatch(Standing::isOperation);
  }

  /** Ask first of each row, since an update or a delete must never be left out as incomplete. */
  public void requireWholeIfChange(Row row) {
    feed.requireWholeIfChange(row);
  }

  /**
   * Reads a row that has its accounts and an amount. Null says that it is to be counted as {@link
   * #leftOut}, and no more. So is a mirror with no id, which must not stop the owned rows.
   *
   * @param sign that of the amount as it is written: -1, 0 or 1
   * @param ownsFrom whether the row is owned if {@code from_account} is its payer
   * @param ownsTo and if {@code to_account} is
   */
  public @Nullable Facts read(Row row, int sign, boolean ownsFrom, boolean ownsTo) {
    Change change = feed.changeOf(row);
    lastChange = change;
    boolean isOld = change == Change.OLD_IMAGE;
    if (isOld && (lacksId(row) || (needsDay() && day(row) == Facts.UNDATED))) {
      return leave(LeftOut.OLD_IMAGE);
    }
    boolean payment = !isOld;
    boolean corrects = isOld || change == Change.UPDATE;
    boolean undone = false;
    boolean isDeleted = false;
    for (Standing standing : isOld ? List.<Standing>of() : standings) {
      Says says = standing.of(row);
      if (says == Says.IGNORE) {
        return leave(LeftOut.OLD_IMAGE);
      }
      payment &= says != Says.NONE && says != Says.DELETE;
      corrects |= says == Says.UPDATE || says == Says.DELETE;
      isDeleted |= says == Says.DELETE;
      undone |= says == Says.NONE && !standing.saysPending(row);
    }
    boolean credit = profile.minus() == Minus.DEBIT ? sign > 0 : readsMarks && isCredit(row);
    if (credit && profile.skip().contains(Skip.CREDITS)) {
      return leave(LeftOut.CREDIT);
    }
    boolean named = layout.has(Column.TRANSACTION_ID);
    if (corrects && !named) {
      throw refusal(
          row,
          "this updates or deletes a row, but no column says which. Name the one with its id: "
              + medium.declare("columns", Column.TRANSACTION_ID, "NAME"));
    }
    if (named && feed.order.by() == FeedOrder.By.NET) {
      // What a commit leaves standing beats its delete, even if the two come apart.
      boolean removes = isOld || change == Change.DELETE;
      corrects =
          !removes || (isOld && feed.order.hasRowVersions) || version(row) == Facts.NO_VERSION;
    }
    // A payment is pending before it is booked, so only a version can put such a row after that.
    if (corrects && !payment && version(row) == Facts.NO_VERSION) {
      // If it overwrites a payment, a delete says so. And a flag shows a deleted row's last state.
      boolean isNewRow = change == Change.INSERT && !isDeleted && !undone;
      boolean isFlagged = change == Change.NONE && isDeleted && unpaid(row) == Facts.PENDING;
      if ((isNewRow && feed.order.by() == FeedOrder.By.NET) || isFlagged) corrects = false;
    }
    if (!payment && !corrects && (lacksId(row) || (!undone && version(row) == Facts.NO_VERSION))) {
      return leave(LeftOut.NO_PAYMENT);
    }
    boolean swapped = credit && swapsCredits();
    if (named && !(swapped ? ownsTo : ownsFrom) && lacksId(row)) {
      if (departed.isEmpty()
          || !departed.contains(bank(row, swapped ? Column.TO_BANK : Column.FROM_BANK))) {
        return leave(LeftOut.NAMELESS_MIRROR);
      }
      // Only an id can say which receipt is updated or deleted.
      named = !payment || change == Change.UPDATE;
    }
    int day = day(row);
    if (day == Facts.UNDATED && needsDay()) {
      if (!payment && !corrects) {
        return leave(LeftOut.NO_PAYMENT);
      }
      throw refusal(
          row,
          "the row has no booking date, which a changeover or ids by day need. Fill it in, or name"
              + " its column with "
              + medium.declare("columns", Column.BOOKING_DATE, "NAME"));
    }
    if (isBeforeChangeover(day) && !mayCorrectEarlierRow(row, corrects)) {
      return leave(LeftOut.BEFORE_CHANGEOVER);
    }
    creditWatches.removeIf(watch -> !watch.see(row));
    statusWatches.removeIf(watch -> !watch.see(row));
    currencyColumns.see(row, sign);
    Facts facts =
        new Facts(
            named ? id(row) : "",
            day,
            version(row),
            payment,
            corrects,
            swapped,
            isNegated(row, sign, credit),
            credit
                || (profile.credits() == Credits.PAYMENTS
                    && layout.has(Column.DIRECTION)
                    && direction(row) == Direction.CREDIT),
            change,
            payment || isOld ? 0 : unpaid(row),
            medium == Medium.FILE || alone || feed.order.by() == FeedOrder.By.UNKNOWN
                ? feed.order.position(row)
                : null);
    leftOut = LeftOut.OLD_IMAGE;
    return medium == Medium.FILE || alone || !named
        ? facts
        : feed.inBatch(row, facts, () -> nameBesideId(row, facts, sign));
  }

  /**
   * Of a row that {@link #read} has seen: a check of the words that say it is no payment, which is
   * stored. It is 0 if there are none, and {@link Facts#PENDING} if they only say "pending".
   */
  public int unpaid(Row row) {
    int check = 0;
    boolean pending = false;
    for (Standing standing : standings) {
      if (standing.of(row) != Says.NONE) continue;
      if (standing.saysTheWordPending(row)) {
        pending = true;
      } else {
        check += 2 * standing.wordOf(row).hashCode() + 1;
      }
    }
    return check == 0 && pending ? Facts.PENDING : check;
  }

  public FeedOrder order() {
    return feed.order;
  }

  private boolean needsDay() {
    return profile.changeover() != null || profile.idScope().contains(Scope.DAY);
  }

  private String nameBesideId(Row row, Facts facts, int sign) {
    NameParts parts = NameParts.of(profile.idScope(), false, false);
    return String.join(
        " ",
        bank(row, facts.swapped() ? Column.TO_BANK : Column.FROM_BANK),
        String.valueOf((facts.negated() ? -sign : sign) < 0),
        parts.day() ? String.valueOf(facts.day()) : "",
        parts.payer() ? row.bare(layout.field(Column.FROM_ACCOUNT)) : "");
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

  private boolean mayCorrectEarlierRow(Row row, boolean corrects) {
    return keepsCorrections
        && !lacksId(row)
        && (corrects || allCorrect || version(row) != Facts.NO_VERSION);
  }

  /** That of the row which {@link #read} saw last, even if it gave null. */
  public Change lastChange() {
    return lastChange;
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

  private String id(Row row) {
    int field = layout.field(Column.TRANSACTION_ID);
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
          "the id %s in column %s %s, name another column, or do without ids: %s"
              .formatted(
                  show(id),
                  show(name(field)),
                  problem,
                  medium.declare("columns", Column.TRANSACTION_ID, "")));
    }
    return id;
  }

  /** A row's booking day, as {@link Facts#day} has it. */
  public int day(Row row) {
    String text = row.bare(layout.field(Column.BOOKING_DATE)).strip();
    if (text.isEmpty()) {
      return Facts.UNDATED;
    }
    Integer known = days.get(text);
    if (known != null) {
      return known;
    }
    LocalDateTime time = times.read(text);
    if (time == null) {
      throw refusal(
          row,
          ("the booking date %s is no date, or has several readings. Write it as 2027-03-31, or give"
                  + " its form, as with %s")
              .formatted(show(text), medium.declare("date_format", "dd/MM/yyyy")));
    }
    if (time.getYear() < FIRST_YEAR || time.getYear() > LAST_YEAR) {
      throw refusal(
          row,
          "the booking date %s is not between the years %d and %d. Leave it empty if the day is unknown"
              .formatted(show(text), FIRST_YEAR, LAST_YEAR));
    }
    int day = (int) time.toLocalDate().toEpochDay();
    if (days.size() == MOST_REMEMBERED_DATES) {
      days.clear();
    }
    days.put(text, day);
    return day;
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

package org.crosscut.client.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.Clue.Kind;
import org.crosscut.ledger.marks.Dates;
import org.crosscut.ledger.rows.Currencies;

/**
 * Compares the marks of a file's rows with those of an earlier file's, each column with the one of
 * its name. No I/O.
 */
final class Lens {
  /** The mark of a sign that several currencies share. */
  private static final int SOME_FOREIGN = 1;

  /** Whether two rows of different days have the same second date, in a file of one day. */
  enum KeptDate {
    NONE,
    OLD,
    /** It is close to the saved row's day, as an order's seldom is. */
    FRESH
  }

  /** A column's place in this file's marks and in the other's. */
  private record Pair(int mine, int its, Clue clue, Clue other) {
    boolean isNamedAlike() {
      return clue.name() == other.name();
    }

    boolean maySwap() {
      return clue.odd() || other.odd();
    }

    boolean neitherIsDayFirst() {
      return clue.odd() && other.odd();
    }
  }

  /** What several columns say together. */
  private enum Answer {
    NONE,
    EQUAL,
    OTHER,
    MIXED;

    Answer and(boolean equal) {
      Answer more = equal ? EQUAL : OTHER;
      return this == NONE || this == more ? more : MIXED;
    }

    boolean someEqual() {
      return this == EQUAL || this == MIXED;
    }
  }

  /**
   * What two rows' codes say.
   *
   * @param byReference whether one that differs is called a reference
   * @param sameId whether one that is equal names a single transfer
   * @param otherId whether one that differs does, in every export, and none that is equal
   */
  private record Codes(Answer answer, boolean byReference, boolean sameId, boolean otherId) {}

  private final List<Pair> dates = new ArrayList<>();
  private final List<Pair> codes = new ArrayList<>();
  private final List<Pair> rest = new ArrayList<>();
  private final List<Pair> statements = new ArrayList<>();
  private final int myCurrency;
  private final int itsCurrency;
  private final Span span;
  private final boolean sameJob;
  private final boolean peers;
  private final boolean resaved;
  private final boolean grown;
  private final boolean ofFeed;

  /**
   * Whether a feed has columns that cannot be compared, as a batch of a few rows misjudges them.
   */
  private final boolean hasUnread;

  Lens(Source file, Span span, Source earlier) {
    this.span = span;
    myCurrency = file.clues().indexOf(Clue.CURRENCY);
    itsCurrency = earlier.clues().indexOf(Clue.CURRENCY);
    sameJob = file.isSameJob(earlier);
    peers = file.isPeerOf(earlier);
    resaved = file.isResaved(earlier);
    grown = file.mayHaveGrownFrom(earlier);
    for (int mine = 0; mine < file.clues().size(); mine++) {
      for (int its = 0; its < earlier.clues().size(); its++) {
        Pair pair = new Pair(mine, its, file.clues().get(mine), earlier.clues().get(its));
        if (pair.clue.isCode() && pair.other.isCode()) {
          codes.add(pair);
        } else if (pair.clue.kind() == pair.other.kind()
            && pair.isNamedAlike()
            && pair.clue.kind() != Kind.CURRENCY) {
          Kind kind = pair.clue.kind();
          (kind == Kind.DATE ? dates : kind == Kind.STATEMENT ? statements : rest).add(pair);
        }
      }
    }
    ofFeed = earlier.isFeed();
    hasUnread =
        ofFeed
            && earlier.clues().stream()
                .anyMatch(clue -> clue.kind() == Kind.REST ? rest.isEmpty() : clue.isCode());
    if (dates.isEmpty() && file.dated() && earlier.dated()) {
      dates.add(new Pair(0, 0, file.clues().getFirst(), earlier.clues().getFirst()));
    }
  }

  static int markOfCurrency(String foreign) {
    return foreign.isEmpty() ? 0 : Currencies.isCode(foreign) ? foreign.hashCode() : SOME_FOREIGN;
  }

  /** If not, a saved row is {@link Likeness#APART} from all of the file's that lack its code. */
  boolean mayConcern(int[] saved) {
    return dates.size() != 1
        || dates.getFirst().mine != 0
        || span.mayConcern(saved[dates.getFirst().its]);
  }

  boolean haveOneId(int[] row, int[] saved) {
    return codes(row, saved).sameId;
  }

  KeptDate keptDate(int[] row, int[] saved) {
    if (dates.size() < 2 || !span.isOneDay()) {
      return KeptDate.NONE;
    }
    Pair first = dates.getFirst();
    Pair second = dates.getLast();
    int its = Dates.day(saved[first.its]);
    int kept = row[second.mine];
    if (kept == 0 || kept != saved[second.its] || Dates.day(row[first.mine]) == its) {
      return KeptDate.NONE;
    }
    boolean near =
        Span.areNear(its, Dates.day(kept))
            || ((first.maySwap() || second.maySwap())
                && Span.areNear(
                    first.maySwap() ? Dates.swapped(its) : its,
                    second.maySwap() ? Dates.swapped(Dates.day(kept)) : Dates.day(kept)));
    return near ? KeptDate.FRESH : KeptDate.OLD;
  }

  /** Codes of another form, or in an undated file of another name, say no more than the rest. */
  boolean restDiffers(int[] row, int[] saved) {
    Predicate<Pair> differs = pair -> row[pair.mine] != saved[pair.its];
    Predicate<Pair> mayTell =
        pair ->
            row[pair.mine] != 0 && saved[pair.its] != 0 && (pair.isNamedAlike() || dates.isEmpty());
    return rest.stream().anyMatch(differs)
        || (!peers && codes.stream().anyMatch(mayTell) && codes(row, saved).answer == Answer.NONE);
  }

  /**
   * @param recurs whether this transfer is known to keep its reference from day to day, as a
   *     standing order may
   */
  Likeness compare(int[] row, int[] saved, boolean recurs) {
    Likeness likeness = judge(row, saved, recurs);
    if (sameJob) {
      return likeness.compareTo(Likeness.BARE) <= 0 ? Likeness.SURE : likeness;
    }
    int mine = myCurrency < 0 ? 0 : row[myCurrency];
    int its = itsCurrency < 0 ? 0 : saved[itsCurrency];
    if (mine == its || (mine != 0 && its != 0 && (mine == SOME_FOREIGN || its == SOME_FOREIGN))) {
      return likeness;
    }
    // A file that was not converted may have named no currency.
    boolean mayBeOne = myCurrency < 0 || itsCurrency < 0 || codes(row, saved).answer.someEqual();
    if (!mayBeOne) {
      return Likeness.APART;
    }
    boolean stands = (likeness == Likeness.SURE || grown) && itsCurrency < 0;
    return stands || likeness.compareTo(Likeness.UNCLEAR) > 0 ? likeness : Likeness.UNCLEAR;
  }

  private Codes codes(int[] row, int[] saved) {
    Answer answer = Answer.NONE;
    boolean byReference = false;
    boolean sameId = false;
    boolean otherId = false;
    boolean sameLastingId = false;
    for (Pair pair : codes) {
      boolean equal = row[pair.mine] == saved[pair.its];
      boolean comparable = pair.isNamedAlike() && pair.clue.odd() == pair.other.odd() && !peers;
      if (row[pair.mine] != 0 && saved[pair.its] != 0 && (equal || comparable)) {
        answer = answer.and(equal);
        byReference |= !equal && pair.clue.kind() == Kind.REFERENCE;
        sameId |= equal && pair.clue.namesOneTransfer();
        otherId |= !equal && pair.clue.isLastingId();
        sameLastingId |= equal && pair.clue.isLastingId();
      }
    }
    return new Codes(answer, byReference, sameId, otherId && !sameLastingId);
  }

  private Likeness judge(int[] row, int[] saved, boolean recurs) {
    Codes found = codes(row, saved);
    Answer code = found.answer;
    Answer day = Answer.NONE;
    Pair first = null;
    Pair last = null;
    for (Pair pair : dates) {
      if (row[pair.mine] != 0 && saved[pair.its] != 0) {
        day = day.and(Dates.day(row[pair.mine]) == Dates.day(saved[pair.its]));
        first = first == null ? pair : first;
        last = pair;
      }
    }
    if (first == null || last == null) {
      return dates.isEmpty() ? ofUndatedFile(row, saved, found) : pending(row, saved, found);
    }
    int mine = row[first.mine];
    int its = saved[first.its];
    if (ofFeed && code != Answer.OTHER && !found.otherId && maySpellOneDate(first, mine, its)) {
      return Likeness.UNCLEAR;
    }
    if (day == Answer.EQUAL) {
      return sameDay(found, first, mine, its);
    }
    if (code == Answer.OTHER || found.otherId || (code == Answer.MIXED && day == Answer.OTHER)) {
      return Likeness.APART;
    }
    if (Dates.day(mine) == Dates.day(its)) {
      // The first date may be the order's, and the second that of its payments.
      if (!found.sameId && Span.areOnSchedule(row[last.mine], saved[last.its], last.maySwap())) {
        return Likeness.RECODED;
      }
      return code == Answer.EQUAL && !recurs ? recoded(found, first, its) : Likeness.UNCLEAR;
    }
    // A second date that stays may be the order's, just as a reference may.
    boolean kept = code == Answer.EQUAL || (code == Answer.NONE && day == Answer.MIXED);
    Likeness likeness = otherDay(first, mine, its, kept && !recurs, found.sameId);
    return likeness == Likeness.APART && keptDate(row, saved) != KeptDate.NONE
        ? Likeness.REDATED
        : likeness;
  }

  /** Any column that differs may be a date that was not read, and the reference an order's. */
  private Likeness ofUndatedFile(int[] row, int[] saved, Codes found) {
    Likeness undated = undated(found);
    if (isRestated(row, saved, undated, found.sameId)) {
      return Likeness.RESTATED;
    }
    boolean differs =
        undated == Likeness.CORRECTED
            || (undated == Likeness.SAME_REFERENCE && restDiffers(row, saved));
    return differs && !found.sameId ? Likeness.RECODED : undated;
  }

  /** Of two dated files' rows, one has no date yet. A row gains its date, and seldom loses it. */
  private Likeness pending(int[] row, int[] saved, Codes found) {
    Likeness undated = undated(found);
    if (undated == Likeness.SAME_REFERENCE && found.sameId) {
      return Likeness.SURE;
    }
    Pair date = dates.getFirst();
    boolean hasLostIt = row[date.mine] == 0 && saved[date.its] != 0;
    return hasLostIt && !found.sameId && undated.compareTo(Likeness.BARE) <= 0
        ? Likeness.MOVED
        : undated;
  }

  /**
   * Between files, the share of such pairs shows it. A feed is another program, which may have
   * posted any share of the file.
   */
  private boolean maySpellOneDate(Pair date, int mine, int its) {
    int day = Dates.day(mine);
    return (date.maySwap() && day != Dates.day(its) && Dates.swapped(day) == Dates.day(its))
        || (span.timesTell() && Dates.areZonesApart(mine, its));
  }

  /** {@code kept} says that the two have a code in common, which is not known to recur. */
  private Likeness otherDay(Pair date, int mine, int its, boolean kept, boolean sameId) {
    if (date.maySwap() && Dates.swapped(Dates.day(mine)) == Dates.day(its)) {
      return Likeness.SWAPPED;
    }
    boolean asRead = Span.areNear(Dates.day(mine), Dates.day(its));
    boolean swapped = Span.areNear(Dates.swapped(Dates.day(mine)), Dates.swapped(Dates.day(its)));
    boolean monthFirst = isMonthFirst(date, its);
    boolean near = monthFirst ? swapped : asRead || (date.maySwap() && swapped);
    boolean nearOnlyOneWay = date.maySwap() && !monthFirst && asRead != swapped;
    boolean rolledOut =
        span.beginsAfter(its, monthFirst)
            && (monthFirst || !date.neitherIsDayFirst() || span.beginsAfter(its, true));
    boolean lacking = span.hasWhole(its, monthFirst);
    if (near && kept) {
      // 05/03 and 05/04 are a day or a month apart, so only a missing row shows a correction.
      if (!rolledOut && nearOnlyOneWay && !span.covers(its, true)) {
        return Likeness.SWAPPED;
      }
      if (sameId) {
        return rolledOut ? Likeness.UNCLEAR : Likeness.CORRECTED;
      }
      return lacking ? Likeness.CORRECTED : Likeness.MOVED;
    }
    boolean offSchedule = kept && !Span.areOnSchedule(mine, its, date.maySwap());
    if ((near || offSchedule) && !date.isNamedAlike()) {
      return Likeness.UNCLEAR;
    }
    if (date.mine == 0 && (span.covers(its, date.maySwap()) || (near && !rolledOut))) {
      return lacking || (kept && sameId) ? Likeness.REPLACED : Likeness.SHIFTED;
    }
    if (kept && sameId) {
      // Ids may begin again in each month's file.
      return offSchedule ? Likeness.UNCLEAR : Likeness.MOVED;
    }
    return offSchedule ? Likeness.OFF_SCHEDULE : Likeness.APART;
  }

  private boolean isRestated(int[] row, int[] saved, Likeness undated, boolean sameId) {
    return statements.stream()
        .anyMatch(pair -> {
          int mine = row[pair.mine];
          int its = saved[pair.its];
          boolean ofAnOrder =
              undated == Likeness.SAME_REFERENCE
                  && !sameId
                  && Span.areOnSchedule(mine, its, pair.maySwap());
          return mine != 0
              && its != 0
              && Dates.day(mine) != Dates.day(its)
              && (undated == Likeness.BARE || ofAnOrder);
        });
  }

  private Likeness undated(Codes found) {
    return switch (found.answer) {
      case NONE -> peers && !resaved ? Likeness.UNCLEAR : Likeness.BARE;
      case EQUAL -> Likeness.SAME_REFERENCE;
      case MIXED -> found.otherId ? Likeness.RENAMED : Likeness.CORRECTED;
      case OTHER -> found.byReference ? Likeness.RENAMED : Likeness.RESTAMPED;
    };
  }

  /** Two banks book a transfer at different times of day. */
  private Likeness sameDay(Codes found, Pair date, int mine, int its) {
    boolean retimed = date.isNamedAlike() && !peers && Dates.timesDiffer(mine, its);
    boolean sameSecond = mine == its && Dates.hasTime(mine) && span.timesTell();
    boolean told = found.otherId || (found.answer == Answer.OTHER && found.byReference);
    if (sameSecond && (told ? Dates.hasSeconds(mine) : found.answer == Answer.OTHER)) {
      return Likeness.UNCLEAR;
    }
    if (told) {
      return Likeness.RENAMED;
    }
    if (found.answer.someEqual()) {
      return retimed || found.answer == Answer.MIXED ? recoded(found, date, its) : Likeness.SURE;
    }
    if (retimed || found.answer == Answer.OTHER) {
      return reaches(date, its) ? Likeness.RESTAMPED : Likeness.OUT_OF_REACH;
    }
    return sameSecond ? Likeness.SURE : hasUnread ? Likeness.UNCLEAR : Likeness.SAME_DAY;
  }

  private Likeness recoded(Codes found, Pair date, int its) {
    return found.sameId || reaches(date, its) ? Likeness.CORRECTED : Likeness.RECODED;
  }

  /** Whether the file would have a saved row of one of its own days. */
  private boolean reaches(Pair date, int its) {
    return span.hasWhole(its, isMonthFirst(date, its))
        || (Dates.hasTime(its) && span.timesTell() && !date.maySwap() && span.covers(its, false));
  }

  /** A day after the 12th shows it, in the file or in the saved row. */
  private boolean isMonthFirst(Pair date, int its) {
    return date.neitherIsDayFirst()
        && (span.showsOrder() || Dates.isAfterTheTwelfth(Dates.day(its)));
  }
}

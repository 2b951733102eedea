package org.crosscut.client.ingest;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.ingest.Clue.Kind;

/**
 * Compares the marks of a file's rows with those of an earlier file's, each column with the one of
 * its name. No I/O.
 */
final class Lens {
  /** A column's place in this file's marks and in the other's. */
  private record Pair(int mine, int its, Clue clue, Clue other) {
    boolean isNamedAlike() {
      return clue.name() == other.name();
    }

    boolean maySwap() {
      return clue.odd() || other.odd();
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

  private final List<Pair> dates = new ArrayList<>();
  private final List<Pair> codes = new ArrayList<>();
  private final List<Pair> rest = new ArrayList<>();
  private final Span span;
  private final boolean sameJob;
  private final boolean peers;
  private final boolean resaved;

  Lens(Source file, Span span, Source earlier) {
    this.span = span;
    sameJob = file.isSameJob(earlier);
    peers = file.isPeerOf(earlier);
    resaved = file.isResaved(earlier);
    for (int mine = 0; mine < file.clues().size(); mine++) {
      for (int its = 0; its < earlier.clues().size(); its++) {
        Pair pair = new Pair(mine, its, file.clues().get(mine), earlier.clues().get(its));
        if (pair.clue.isCode() && pair.other.isCode()) {
          codes.add(pair);
        } else if (pair.clue.kind() == pair.other.kind() && pair.isNamedAlike()) {
          (pair.clue.kind() == Kind.DATE ? dates : rest).add(pair);
        }
      }
    }
    if (dates.isEmpty() && file.dated() && earlier.dated()) {
      dates.add(new Pair(0, 0, file.clues().getFirst(), earlier.clues().getFirst()));
    }
  }

  /** False only if a saved row is {@link Likeness#APART} from all of the file's. */
  boolean mayConcern(int[] saved) {
    return dates.size() != 1
        || dates.getFirst().mine != 0
        || span.mayConcern(saved[dates.getFirst().its]);
  }

  boolean restDiffers(int[] row, int[] saved) {
    return rest.stream().anyMatch(pair -> row[pair.mine] != saved[pair.its]);
  }

  /**
   * @param recurs whether this transfer is known to keep its reference from day to day, as a
   *     standing order may
   */
  Likeness compare(int[] row, int[] saved, boolean recurs) {
    Likeness likeness = judge(row, saved, recurs);
    return sameJob && likeness.compareTo(Likeness.BARE) <= 0 ? Likeness.SURE : likeness;
  }

  private Likeness judge(int[] row, int[] saved, boolean recurs) {
    Answer code = Answer.NONE;
    boolean byReference = false;
    for (Pair pair : codes) {
      boolean equal = row[pair.mine] == saved[pair.its];
      boolean comparable = pair.isNamedAlike() && pair.clue.odd() == pair.other.odd() && !peers;
      if (row[pair.mine] != 0 && saved[pair.its] != 0 && (equal || comparable)) {
        code = code.and(equal);
        byReference |= !equal && pair.clue.kind() == Kind.REFERENCE;
      }
    }
    Answer day = Answer.NONE;
    Pair first = null;
    for (Pair pair : dates) {
      if (row[pair.mine] != 0 && saved[pair.its] != 0) {
        day = day.and(Dates.day(row[pair.mine]) == Dates.day(saved[pair.its]));
        first = first == null ? pair : first;
      }
    }
    if (first == null) {
      return undated(code, byReference);
    }
    int mine = row[first.mine];
    int its = saved[first.its];
    if (day == Answer.EQUAL) {
      return code == Answer.OTHER && byReference
          ? Likeness.RENAMED
          : sameDay(code, first, mine, its);
    }
    if (code == Answer.OTHER || (code == Answer.MIXED && day == Answer.OTHER)) {
      return Likeness.APART;
    }
    if (day == Answer.MIXED) {
      return code == Answer.EQUAL && !recurs ? Likeness.CORRECTED : Likeness.UNCLEAR;
    }
    if (first.maySwap() && Dates.swapped(Dates.day(mine)) == Dates.day(its)) {
      return Likeness.SWAPPED;
    }
    boolean asRead = Span.areNear(Dates.day(mine), Dates.day(its));
    boolean swapped = Span.areNear(Dates.swapped(Dates.day(mine)), Dates.swapped(Dates.day(its)));
    boolean monthFirst = first.clue.odd() && first.other.odd() && span.showsOrder();
    boolean near = monthFirst ? swapped : asRead || (first.maySwap() && swapped);
    boolean nearOnlyOneWay = first.maySwap() && !monthFirst && asRead != swapped;
    boolean rolledOut =
        span.beginsAfter(its, monthFirst)
            && (monthFirst || !first.maySwap() || span.beginsAfter(its, true));
    boolean missed = span.covers(its, first.maySwap()) || (near && !rolledOut);
    Likeness apart = first.mine == 0 && missed ? Likeness.REPLACED : Likeness.APART;
    if (near && code.someEqual() && !recurs) {
      if (rolledOut) {
        return Likeness.UNCLEAR;
      }
      // 05/03 and 05/04 are a day or a month apart, so only a missing row shows a correction.
      return nearOnlyOneWay && !span.covers(its, true) ? Likeness.SWAPPED : Likeness.CORRECTED;
    }
    return near && !first.isNamedAlike() ? Likeness.UNCLEAR : apart;
  }

  private Likeness undated(Answer code, boolean byReference) {
    return switch (code) {
      case NONE -> peers && !resaved ? Likeness.UNCLEAR : Likeness.BARE;
      case EQUAL -> Likeness.SAME_REFERENCE;
      case MIXED -> Likeness.CORRECTED;
      case OTHER -> byReference ? Likeness.RENAMED : Likeness.RESTAMPED;
    };
  }

  /** Two banks book a transfer at different times of day. */
  private Likeness sameDay(Answer code, Pair date, int mine, int its) {
    boolean retimed = date.isNamedAlike() && !peers && Dates.timesDiffer(mine, its);
    return switch (code) {
      case EQUAL -> retimed ? Likeness.CORRECTED : Likeness.SURE;
      case MIXED -> Likeness.CORRECTED;
      case OTHER -> Likeness.RESTAMPED;
      case NONE ->
          retimed
              ? Likeness.RESTAMPED
              : mine == its && Dates.hasTime(mine) && span.timesTell()
                  ? Likeness.SURE
                  : Likeness.SAME_DAY;
    };
  }
}

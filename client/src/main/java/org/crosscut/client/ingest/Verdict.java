package org.crosscut.client.ingest;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.LoadNote.Word;
import org.crosscut.client.ingest.Spool.Kind;
import org.crosscut.ledger.DayCount;
import org.crosscut.ledger.rows.Facts;

/** The one decision on a file, for all its banks: which days are added beside equal rows. */
final class Verdict {
  final CheckedFile file;
  final List<Share> shares;
  private final Doubts doubts;
  private final Past past;
  private final Set<Integer> again = new HashSet<>();

  /** Readies the shares for their dry runs. */
  Verdict(CheckedFile file, List<Share> shares, Ingest.Order order) {
    this.file = file;
    this.shares = shares;
    doubts = order.doubts();
    past = new Past(file, shares, order);
    Set<Integer> likely =
        past.isNewlyNamed() && doubts != Doubts.SAVED ? file.days() : past.daysAgain();
    for (Share share : shares) {
      Set<Integer> days = past.daysAgainAt(share).orElse(likely);
      share.sendAs(past.id(share), past.note(share, Word.NONE, days), days, days);
    }
  }

  /**
   * Judges each day by the sums of the shares' dry runs.
   *
   * @return the days that are added beside equal rows
   * @throws Failure if the user must say more
   */
  Set<Integer> judge() {
    for (int day : file.hasIds() ? Set.<Integer>of() : new TreeSet<>(file.days())) {
      Overlap overlap = overlap(day);
      switch (overlap.under(doubts)) {
        case REST -> {}
        case ALL -> again.add(day);
        case REFUSE -> throw new Failure(Advice.of(overlap, file, sum(day)));
      }
    }
    return again;
  }

  /**
   * An earlier load that comes again after corrections is either older than they are, or undoes
   * them. If a bank lacks some of it, as after a restore, that load is finished and they stay.
   *
   * @return what to say of corrections that stay
   * @throws Failure if the run could do nothing but undo them, and the user must say whether to
   */
  Optional<String> judgeCorrections() {
    if (!file.hasIds() || file.hasChanges() || !past.isRepeat() || file.input.corrects())
      return Optional.empty();
    for (Share share : shares) {
      var line = share.firstCorrectedSince();
      if (line.isEmpty()) continue;
      String place = file.input.at(line.getAsInt());
      if (doubts != Doubts.SAVED && shares.stream().noneMatch(Share::hasChanges)) {
        throw new Failure(Advice.mayUndoCorrection(place, share.bankName()));
      }
      return Optional.of(Advice.correctionStays(place, share.bankName()));
    }
    return Optional.empty();
  }

  private DayCount sum(int day) {
    return shares.stream()
        .map(share -> share.count(day))
        .reduce((one, other) ->
            new DayCount(
                one.day(),
                one.rows() + other.rows(),
                one.common() + other.common(),
                one.saved() + other.saved(),
                one.own() + other.own(),
                one.again() || other.again()))
        .orElseThrow();
  }

  private Overlap overlap(int day) {
    DayCount sum = sum(day);
    boolean undated = day == Facts.UNDATED;
    if (undated
        && past.isRepeat()
        && !past.wasResumed()
        && shares.stream().anyMatch(this::skipsTheRest)) {
      return Overlap.UNFINISHED;
    }
    if (sum.again() || past.daysAgain().contains(day)) {
      return shares.stream().anyMatch(share -> mayBeFinished(share, day))
          ? Overlap.DOUBT
          : Overlap.BEGUN;
    }
    if (past.isRepeat()) {
      boolean met =
          !past.wasResumed() && shares.stream().anyMatch(share -> hasMetAnother(share, day));
      return met ? Overlap.DOUBT : Overlap.SAME;
    }
    if (past.isNewlyNamed()) {
      return sum.common() == 0 ? Overlap.NEW_NAME : overlapUnderName(undated);
    }
    if (!undated) {
      return sum.verdict() == DayCount.Finding.DOUBT ? doubt() : Overlap.SAME;
    }
    if (sum.common() == sum.rows() && past.knowsRows()) {
      return Overlap.SAME;
    }
    if (sum.common() > 0) {
      return doubt();
    }
    return shares.stream().anyMatch(share -> share.anyPreview(receipt -> receipt.repeated() > 0))
        ? Overlap.MIRRORS
        : Overlap.SAME;
  }

  private Overlap doubt() {
    return past.mayBeInterrupted() ? Overlap.INTERRUPTED : Overlap.DOUBT;
  }

  private Overlap overlapUnderName(boolean undated) {
    if (past.isNameTaken()) {
      return Overlap.TAKEN_NAME;
    }
    if (past.mayHaveHadThisName()) {
      return Overlap.NIGHTLY_NAME;
    }
    if (past.knowsRows()) {
      return undated ? Overlap.RENAMED : Overlap.NEW_NAME;
    }
    return !undated && past.hasNamedLoads() ? Overlap.NIGHTLY_NAME : Overlap.NEW_NAME;
  }

  /** Whether a bank that has forgotten other names still has all that this load has saved. */
  private boolean skipsTheRest(Share share) {
    DayCount count = share.count(Facts.UNDATED);
    long rows = share.content.rows(Kind.OWNED) + share.content.rows(Kind.OUTSIDE);
    return doubts == Doubts.SAVED
        && share.anyPreview(receipt -> receipt.skipped() > 0)
        && !past.isFormer(share)
        && count.own() < rows
        && count.own() <= count.common();
  }

  private boolean mayBeFinished(Share share, int day) {
    DayCount count = share.count(day);
    return count.common() > count.own()
        && !past.isComplete(share)
        && past.mayBeFinishedByAnother(share, day);
  }

  /** Whether another load has since saved rows that equal some which this one had yet to save. */
  private boolean hasMetAnother(Share share, int day) {
    DayCount count = share.count(day);
    return day == Facts.UNDATED && !past.isComplete(share) && !past.isFormer(share)
        ? count.common() > count.own()
        : count.verdict() == DayCount.Finding.DOUBT;
  }

  /**
   * Readies the shares for saving.
   *
   * @param ofAllFiles the days that any file of the input adds beside equal rows. This one may have
   *     their mirrors, which follow them.
   * @throws Failure if a bank can no longer tell this load's rows from equal ones
   */
  void carryOut(Set<Integer> ofAllFiles) {
    if (!past.isRepeat() && !file.hasIds()) {
      ofAllFiles.stream()
          .filter(day -> file.days().contains(day) && sum(day).common() == 0)
          .forEach(again::add);
    }
    boolean beside = again.stream().map(this::sum).anyMatch(day -> day.common() > day.own());
    Word word = beside ? Word.FURTHER : doubts == Doubts.SAVED ? Word.SAME : Word.NONE;
    for (Share share : shares) {
      Set<Integer> days = new HashSet<>(again);
      days.removeIf(day -> hasBegunWithout(share, day));
      // A bank where the load began otherwise may have added a mirror already.
      Set<Integer> ofMirrors = past.daysAgainAt(share).orElse(again);
      share.sendAs(past.id(share), past.note(share, word, again), days, ofMirrors);
    }
  }

  /** Whether a bank has some of the day from this load, which would then be added again too. */
  private boolean hasBegunWithout(Share share, int day) {
    DayCount count = share.count(day);
    boolean begun = count.own() > 0 && !count.again();
    if (begun && doubts != Doubts.SAVED && hasMetAnother(share, day)) {
      throw new Failure(Advice.mixedUp(file, share.bankName(), count));
    }
    return begun;
  }

  /** Whether a later run could not do as this one did, unless the banks record it. */
  boolean needsRecord() {
    return !file.hasIds() && !past.isRepeat() && doubts == Doubts.SAVED;
  }

  boolean isRepeat() {
    return past.isRepeat();
  }
}

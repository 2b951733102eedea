package org.crosscut.client.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.Fingerprint.Sums;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Load.Rows;

/**
 * Decides which of a file's rows a bank still lacks, from the loads that it knows. No I/O.
 *
 * <p>An earlier load is <em>in</em> the file if its transfers are all of the file's, or its first,
 * or its last. Their other columns then decide. With other values of the same form, they are
 * another night's. With equal values, they are saved already, if the path is the same or the file
 * has grown and has dates, or is a re-saved copy. Anything else is in doubt, and refused unless the
 * user says to resume. A file that shares rows with a load in any other way is refused, if the
 * load's landmarks show that. What they miss is left to {@link Resemblance}.
 */
final class Planner {
  private static final String IF_NEW = "If they are new transfers, give a new --load-id.";
  static final String WAYS_ON = "Leave out the rows that are saved. " + IF_NEW;

  /** Rows to save as part of a load. Each step must be done before the next begins. */
  record Step(Load load, List<Rows> rows) {}

  /**
   * What to send to one bank.
   *
   * @param remark says which earlier load the file extends, or is empty
   * @param added the rows of the file, for any bank, that are not that load's; all if there is none
   */
  record Plan(List<Step> steps, String remark, Rows added) {}

  /** An earlier load, and the sums of the rows of this file that have the same transfers. */
  private record Match(Earlier earlier, Sums here, boolean atEnd) {
    boolean othersAreEqual() {
      return here.others() == earlier.file().sums().others();
    }

    boolean isAnotherNight() {
      return !othersAreEqual() && here.form() == earlier.file().sums().form();
    }
  }

  private final KnownFile file;
  private final boolean resume;
  private final Map<Long, Sums> openings;
  private final Set<KnownFile> overlapping;

  /**
   * @param loads all that the file's banks know
   * @param reread gives the file's sums after each of some numbers of rows; it is seldom needed
   */
  Planner(
      KnownFile file,
      boolean resume,
      List<Load> loads,
      RowDigests rows,
      Function<Set<Long>, Map<Long, Sums>> reread) {
    this.file = file;
    this.resume = resume;
    Set<Long> stops = new HashSet<>();
    for (Earlier earlier : comparable(loads)) {
      if (mayBegin(earlier.file())) {
        stops.add(earlier.file().rows());
      }
      if (mayEnd(earlier.file())) {
        stops.add(file.rows() - earlier.file().rows());
      }
    }
    openings = stops.isEmpty() ? Map.of() : reread.apply(stops);
    overlapping = rows.overlapping(comparable(loads).stream().map(Earlier::file).toList());
  }

  /**
   * @param bankRows how many of the file's rows are for this bank
   * @throws Failure if it cannot be told whether rows are new
   */
  Plan plan(String bank, long bankRows, List<Load> loads) {
    List<Earlier> known = comparable(loads);
    Optional<Match> best =
        known.stream()
            .flatMap(this::matches)
            .filter(match -> !match.isAnotherNight())
            .max(
                Comparator.comparingLong((Match match) -> match.here.rows())
                    .thenComparing(this::isCertain)
                    .thenComparing(match -> !match.atEnd));
    if (best.isEmpty() || best.get().here.rows() < file.rows()) {
      for (Earlier earlier : known.reversed()) {
        if (file.opens(earlier.file())) {
          throw overlapping("begins with the same rows as the longer", bank, earlier);
        }
        if (best.isEmpty() && file.isPeerOf(earlier.file())) {
          throw twoExports(bank, earlier);
        }
        if (best.isEmpty() && overlapping.contains(earlier.file())) {
          throw overlapping("shares rows with", bank, earlier);
        }
      }
    }
    return best.map(match -> continuing(bank, bankRows, match))
        .orElseGet(() ->
            new Plan(List.of(own(bankRows, new Rows(1, bankRows))), "", new Rows(1, file.rows())));
  }

  /** The loads that may have some of the file's added rows, which would then count twice. */
  List<Earlier> suspects(List<Load> loads, Rows added) {
    return comparable(loads).stream()
        .filter(
            earlier -> matches(earlier).noneMatch(m -> m.isAnotherNight() || isOutside(m, added)))
        .toList();
  }

  private boolean isOutside(Match match, Rows added) {
    return match.atEnd
        ? file.rows() - match.here.rows() >= added.last()
        : match.here.rows() < added.first();
  }

  KnownFile file() {
    return file;
  }

  private List<Earlier> comparable(List<Load> loads) {
    return loads.stream()
        .flatMap(load -> Note.of(load).map(note -> new Earlier(load, note)).stream())
        .filter(earlier -> earlier.file().loadId() == file.loadId())
        .toList();
  }

  private boolean mayBegin(KnownFile other) {
    return other.rows() < file.rows() && other.firstRow() == file.firstRow();
  }

  private boolean mayEnd(KnownFile other) {
    return other.rows() < file.rows() && other.lastRow() == file.lastRow();
  }

  private Stream<Match> matches(Earlier earlier) {
    KnownFile other = earlier.file();
    List<Match> candidates = new ArrayList<>();
    if (other.rows() == file.rows()) {
      candidates.add(new Match(earlier, file.sums(), false));
    }
    if (mayBegin(other)) {
      candidates.add(new Match(earlier, opening(other.rows()), false));
    }
    if (mayEnd(other)) {
      Sums last = file.sums().after(opening(file.rows() - other.rows()));
      candidates.add(new Match(earlier, last, true));
    }
    return candidates.stream().filter(match -> match.here.transfers() == other.sums().transfers());
  }

  private Sums opening(long rows) {
    return Objects.requireNonNull(openings.get(rows));
  }

  private boolean isCertain(Match match) {
    boolean grown = match.here.rows() < file.rows();
    KnownFile other = match.earlier.file();
    return match.othersAreEqual()
        && (file.isAt(other) || (grown ? file.dated() : file.isResaved(other)));
  }

  private Failure overlapping(String how, String bank, Earlier earlier) {
    return new Failure("%s %s %s. %s".formatted(file.path(), how, earlier.describe(bank), WAYS_ON));
  }

  private Failure twoExports(String bank, Earlier earlier) {
    String remedy =
        earlier.file().exporter().guessed()
            ? "That one went to all its banks, so leave those rows out of this one, and add"
                + " --all-banks."
            : "If this is a bank's own export, name the bank with --bank.";
    return new Failure(
        ("%s has the same transfers between two banks as %s. If the files are those banks'"
                + " exports, they would count twice. %s %s")
            .formatted(file.path(), earlier.describe(bank), remedy, IF_NEW));
  }

  private Plan continuing(String bank, long bankRows, Match match) {
    Earlier earlier = match.earlier;
    String overlap =
        "%s has %s of %s."
            .formatted(
                file.path(),
                match.here.rows() == 1 ? "the row" : "the %,d rows".formatted(match.here.rows()),
                earlier.describe(bank));
    if (!resume && !isCertain(match)) {
      throw new Failure(
          "%s %s If they are the same ones, --resume adds only what is missing."
              .formatted(overlap, IF_NEW));
    }
    List<Step> steps = new ArrayList<>();
    if (!earlier.missing().isEmpty()) {
      if (match.atEnd || match.here.order() != earlier.file().sums().order()) {
        throw new Failure(
            overlap
                + " That load was interrupted, and its rows have moved. First ingest it again.");
      }
      steps.add(new Step(earlier.load(), earlier.missing()));
    }
    long known = match.here.rows();
    Rows added = match.atEnd ? new Rows(1, file.rows() - known) : new Rows(known + 1, file.rows());
    long before = earlier.note().bankRows();
    boolean grown = match.here.rows() < file.rows();
    // Even with no new rows for it, a bank must learn of this file: the next may extend it.
    if (grown) {
      boolean newAtStart = match.atEnd && bankRows > before;
      steps.add(
          own(
              bankRows,
              newAtStart ? new Rows(1, bankRows - before) : new Rows(before + 1, bankRows)));
    }
    return new Plan(steps, grown ? overlap + " Only its other rows are added." : "", added);
  }

  private Step own(long bankRows, Rows rows) {
    return new Step(new Note(file, bankRows, rows).newLoad(), List.of(rows));
  }
}

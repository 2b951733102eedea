package org.crosscut.client.ingest;

import static org.crosscut.client.ingest.Likeness.BARE;
import static org.crosscut.client.ingest.Likeness.SAME_DAY;
import static org.crosscut.client.ingest.Likeness.SAME_REFERENCE;
import static org.crosscut.client.ingest.Likeness.SURE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.crosscut.client.Failure;
import org.crosscut.client.Tasks;
import org.crosscut.client.ingest.Overlap.Context;
import org.crosscut.ledger.Load;

/**
 * Compares all rows of a file with what its banks have. It leaves out of each {@link Share} the
 * rows that are saved, or refuses the file. It saves nothing.
 */
final class Comparison {
  private static final int MOST_NAMED_LOADS = 5;

  private final Source file;
  private final List<Share> shares;
  private final Doubts doubts;
  private final Chance chance;

  /** Whether a {@code --load-id} orders saved rows to be saved once more. */
  private final boolean orders;

  private final Map<Source, Overlap> overlaps = new LinkedHashMap<>();
  private final Map<Overlap, Map<Likeness, Verdict>> verdicts = new HashMap<>();

  /** For each earlier file, the transfers that are left out, in doubt, or added again. */
  private final Map<Overlap, Long> saved = new LinkedHashMap<>();

  private final Map<Overlap, Long> inDoubt = new LinkedHashMap<>();
  private final Map<Overlap, Long> repeated = new LinkedHashMap<>();
  private String example = "";

  /** The doubts that {@code --resume} does not settle, and their kinds. */
  private final Map<Overlap, Long> ofOtherDays = new LinkedHashMap<>();

  private final Set<Likeness> unsettled = EnumSet.noneOf(Likeness.class);

  Comparison(Source file, List<Share> shares, Doubts doubts) {
    this.file = file;
    this.shares = shares;
    this.doubts = doubts;
    chance = new Chance(shares);
    orders = file.loadId() != Source.NO_LOAD_ID && (doubts != Doubts.SAVED || hasBegunWhole());
  }

  /**
   * With {@code --resume} an id only names the load, unless this job was killed when it had begun
   * to save all of the file.
   */
  private boolean hasBegunWhole() {
    List<Load> firsts = shares.stream().flatMap(share -> share.ownLoads().limit(1)).toList();
    return !firsts.isEmpty() && firsts.stream().allMatch(load -> Note.leftOut(load) == 0);
  }

  private boolean isOrderedBeside(long loadId) {
    return orders && loadId != file.loadId();
  }

  /**
   * Returns what to tell the user.
   *
   * @throws Failure if it cannot be told whether rows are new
   */
  List<String> run(IntConsumer onCompared) {
    OldLoads old = new OldLoads(shares, doubts, this::isOrderedBeside);
    List<String> remarks = new ArrayList<>(old.leaveOutStretches());
    List<Pairing> pairings =
        shares.stream().map(share -> new Pairing(share, this::overlap)).toList();
    Tasks.map(
        pairings,
        pairing -> {
          pairing.run(onCompared);
          return pairing;
        });
    judge();
    for (int each = 0; each < shares.size(); each++) {
      apply(shares.get(each), pairings.get(each));
    }
    String rewritten = doubts == Doubts.REFUSE ? rewritten() : "";
    if (!inDoubt.isEmpty() || !ofOtherDays.isEmpty()) {
      String refusal = ofOtherDays.isEmpty() ? refusal() : refusalOfOtherDays();
      throw new Failure((refusal + " " + rewritten).strip());
    }
    if (!rewritten.isEmpty()) {
      throw new Failure(rewritten + " Then, or if they were only dropped, add --as-new.");
    }
    shares.forEach(Signs::refuseIfNoReversals);
    if (doubts != Doubts.NEW) {
      old.refuseIfRestIsSaved();
      if (!orders) {
        OldSums.refuseIfSaved(file, shares);
        Tasks.map(
            shares,
            share -> {
              Amendments.refuseIfAny(share);
              return share;
            });
      }
    }
    if (!saved.isEmpty() && shares.stream().anyMatch(share -> share.unsavedRows() > 0)) {
      remarks.add("%s has %s. Only its other rows are added.".formatted(file.path(), list(saved)));
    }
    if (!repeated.isEmpty()) {
      remarks.add(
          "%s has the same transfers as %s. They are saved once more, as %s."
              .formatted(
                  file.path(),
                  list(repeated),
                  orders
                      ? "--load-id orders"
                      : doubts == Doubts.NEW ? "--as-new orders" : "payments that recur"));
    }
    return remarks;
  }

  private Overlap overlap(Source earlier, String description) {
    return overlaps.computeIfAbsent(earlier, _ -> new Overlap(file, chance, earlier, description));
  }

  /** A file that had left rows out is in this one only if as many others are. */
  private void judge() {
    long rows = shares.stream().mapToLong(share -> share.prints().rows()).sum();
    long shown = rows - shares.stream().mapToLong(Share::unsavedRows).sum();
    long sameDay = overlaps.values().stream().mapToLong(each -> each.pairs(SURE, SAME_DAY)).sum();
    long paired = overlaps.values().stream().mapToLong(each -> each.pairs(Likeness.values())).sum();
    boolean isOld = 2 * sameDay > paired && shown + paired == rows;
    boolean mayGrow =
        doubts != Doubts.NEW
            && overlaps.values().stream()
                .filter(each -> file.isAt(each.earlier.path()))
                .limit(1)
                .allMatch(Overlap::hasAll);
    boolean allDiffer = overlaps.values().stream().allMatch(each -> each.differsInAll(SURE));
    long bare = 0;
    Map<Overlap, Long> shownBefore = new HashMap<>();
    for (Overlap each :
        overlaps.values().stream().sorted(Comparator.comparingLong(Overlap::leftOut)).toList()) {
      shownBefore.put(each, shown);
      Context context = new Context(rows, sameDay, 0, shown, isOld, paired, mayGrow, allDiffer);
      for (Likeness kind : List.of(SURE, SAME_DAY, SAME_REFERENCE, BARE)) {
        boolean isSaved = each.verdict(kind, context) == Verdict.SAVED;
        shown += isSaved ? each.pairs(kind) : 0;
        bare += !isSaved && kind == BARE ? each.pairs(kind) : 0;
      }
    }
    for (Overlap each : overlaps.values()) {
      Context context =
          new Context(
              rows,
              sameDay,
              bare,
              shownBefore.getOrDefault(each, 0L),
              isOld,
              paired,
              mayGrow,
              allDiffer);
      Map<Likeness, Verdict> byKind = new EnumMap<>(Likeness.class);
      for (Likeness kind : Likeness.values()) {
        if (each.pairs(kind) > 0) {
          byKind.put(kind, settle(each, kind, context));
        }
      }
      verdicts.put(each, byKind);
    }
  }

  /**
   * Brings in what the user has said. A job that names every load says nothing of overlaps, and one
   * that resumes every night says nothing of a standing order's next payment.
   */
  private Verdict settle(Overlap overlap, Likeness kind, Context context) {
    Verdict found = overlap.verdict(kind, context);
    boolean mayBeNext = found == Verdict.IN_DOUBT && overlap.mayBeNextPayments(kind);
    Source earlier = overlap.earlier;
    boolean ordered = isOrderedBeside(earlier.loadId());
    boolean equal = found != Verdict.NEW || kind == BARE;
    Verdict verdict = found;
    if (ordered) {
      boolean byHabit =
          earlier.loadId() != Source.NO_LOAD_ID && earlier.content() != file.content();
      verdict = byHabit && found == Verdict.SAVED ? Verdict.IN_DOUBT : Verdict.NEW;
    }
    if (doubts == Doubts.SAVED
        && !mayBeNext
        && (verdict == Verdict.IN_DOUBT || (equal && !ordered))) {
      verdict = Verdict.SAVED;
    } else if (doubts == Doubts.NEW && verdict == Verdict.IN_DOUBT) {
      verdict = Verdict.NEW;
    }
    if (verdict == Verdict.IN_DOUBT && mayBeNext) {
      unsettled.add(kind);
    }
    if (equal) {
      Map<Overlap, Long> tally =
          switch (verdict) {
            case SAVED -> saved;
            case IN_DOUBT -> mayBeNext ? ofOtherDays : inDoubt;
            case NEW -> repeated;
          };
      tally.merge(overlap, Math.max(1, overlap.transfers(kind)), Long::sum);
    }
    return verdict;
  }

  private void apply(Share share, Pairing pairing) {
    pairing.forEach((row, overlap, likeness, position) -> {
      Verdict verdict = Objects.requireNonNull(verdicts.get(overlap)).get(likeness);
      if (verdict == Verdict.SAVED) {
        share.leaveOut(row, row + 1, position);
      } else if (verdict == Verdict.IN_DOUBT
          && example.isEmpty()
          && (unsettled.isEmpty() || unsettled.contains(likeness))) {
        example = share.spool().show(row);
      }
    });
  }

  /** Says that the file may have saved rows with another amount or account, or is empty. */
  private String rewritten() {
    String finding =
        "%s has rows of %s, but lacks some and has others of those days. If amounts or"
            + " accounts were corrected, send the reversals of the saved rows.";
    return overlaps.values().stream()
        .filter(each -> each.mayBeRewritten() && !isOrderedBeside(each.earlier.loadId()))
        .findFirst()
        .map(each -> finding.formatted(file.path(), each.description))
        .orElse("");
  }

  private String refusalOfOtherDays() {
    String others =
        inDoubt.isEmpty()
            ? ""
            : " It may also repeat %s. Leave out those that are saved too."
                .formatted(list(inDoubt));
    return "%s has saved transfers again with another date, time or code: %s. One is %s. %s%s"
        .formatted(file.path(), list(ofOtherDays), example, Doubts.WAYS_ON_FOR_OTHER_DAYS, others);
  }

  private String refusal() {
    boolean allInDoubtOrNew =
        file.loadId() == Source.NO_LOAD_ID
            && shares.stream().allMatch(share -> share.unsavedRows() == share.prints().rows());
    boolean peers =
        file.guessed() && inDoubt.keySet().stream().anyMatch(each -> file.isPeerOf(each.earlier));
    return "%s shares rows with earlier loads, and may or may not repeat them: %s. One is %s. %s%s%s"
        .formatted(
            file.path(),
            list(inDoubt),
            example,
            Doubts.WAYS_ON,
            allInDoubtOrNew ? " A --load-id also saves the whole file as new." : "",
            peers ? " If it is one bank's own export, name the bank with --bank." : "");
  }

  private static String list(Map<Overlap, Long> rows) {
    String named =
        rows.entrySet().stream()
            .sorted(Map.Entry.<Overlap, Long>comparingByValue().reversed())
            .limit(MOST_NAMED_LOADS)
            .map(each ->
                "%,d %s of %s"
                    .formatted(
                        each.getValue(),
                        each.getValue() == 1 ? "row" : "rows",
                        each.getKey().description))
            .collect(Collectors.joining("; "));
    return rows.size() <= MOST_NAMED_LOADS
        ? named
        : "%s; and others, %,d rows in all"
            .formatted(named, rows.values().stream().mapToLong(Long::longValue).sum());
  }
}

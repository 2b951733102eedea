package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.client.Failure;
import org.crosscut.client.ingest.OldFingerprint.Sums;
import org.crosscut.ledger.Load;
import org.jspecify.annotations.Nullable;

/**
 * Compares a file with the loads of release 0.3, which left no marks. It left sums over each file,
 * which show exactly if that is at this one's start or end, and a digest of each owned transfer,
 * which shows that rows may be saved but not which.
 */
final class OldLoads {
  /** A load's file is so many of a share's rows, from one on. */
  private record Stretch(OldNote note, Sums here, int from, int to) {}

  private final Doubts doubts;

  /** The loads that are not accounted for. */
  private final Map<Share, List<OldNote>> suspects = new LinkedHashMap<>();

  private @Nullable OldFingerprint fingerprint;

  /** {@code isOrderedBeside} tells by a load's id whether the file is to be saved beside it. */
  OldLoads(List<Share> shares, Doubts doubts, LongPredicate isOrderedBeside) {
    this.doubts = doubts;
    for (Share share : shares) {
      List<OldNote> notes =
          share.holdings().loads().stream()
              .flatMap(load -> OldNote.of(load).stream())
              .filter(note -> !isOrderedBeside.test(note.loadId()))
              .toList();
      if (!notes.isEmpty() && share.unsavedRows() > 0) {
        suspects.put(share, new ArrayList<>(notes));
      }
    }
    if (!suspects.isEmpty()) {
      Filling file = suspects.keySet().iterator().next().file();
      fingerprint = file.asRelease03(suspects.values().stream().flatMap(List::stream).toList());
    }
  }

  /** Leaves out the loads that begin or end the file, and returns what to tell the user. */
  List<String> leaveOutStretches() {
    List<String> remarks = new ArrayList<>();
    suspects.forEach((share, notes) -> {
      List<Stretch> taken = new ArrayList<>();
      notes.stream()
          .flatMap(note -> find(share, note).stream())
          .sorted(
              Comparator.comparingLong((Stretch each) -> -each.here.rows())
                  .thenComparing(each -> !isCertain(share, each)))
          .toList()
          .forEach(stretch -> {
            boolean inside =
                taken.stream()
                    .anyMatch(longer ->
                        longer.from <= stretch.from
                            && stretch.to <= longer.to
                            && longer.note.missing().isEmpty());
            if (inside) {
              notes.remove(stretch.note);
            } else if (takes(share, stretch)) {
              leaveOut(share, stretch);
              notes.remove(stretch.note);
              taken.add(stretch);
            }
          });
      if (!taken.isEmpty() && remarks.isEmpty() && share.unsavedRows() > 0) {
        remarks.add(has(share, taken.getFirst()) + " Only its other rows are added.");
      }
    });
    return remarks;
  }

  /** Refuses the file if rows that it would add may be in a load that is not accounted for. */
  void refuseIfRestIsSaved() {
    suspects.forEach((share, notes) -> {
      BitSet rows = share.unsaved();
      rows.and(share.prints().owned());
      Int2IntMap rowsByDay = new Int2IntOpenHashMap();
      rows.stream().forEach(row -> rowsByDay.mergeInt(day(share, row), 1, Integer::sum));
      notes.removeIf(
          note -> rowsByDay.keySet().intStream().noneMatch(day -> mayHave(share, note, day)));
      notes.forEach(note -> refuseIfAtOtherRates(share, note, rowsByDay));
      rowsByDay
          .keySet()
          .removeIf(day -> notes.stream().noneMatch(note -> mayHave(share, note, day)));
      BitSet asked = new BitSet();
      rows.stream().filter(row -> rowsByDay.containsKey(day(share, row))).forEach(asked::set);
      if (!asked.isEmpty()) {
        search(share, notes, asked);
      }
    });
  }

  private OldFingerprint fingerprint() {
    return Objects.requireNonNull(fingerprint);
  }

  /** Where the load's transfers are in the file, unless they are of other days. */
  private List<Stretch> find(Share share, OldNote note) {
    long count = note.sums().rows();
    int rows = share.prints().rows();
    if (count > fingerprint().sums().rows() || note.bankRows() > rows) {
      return List.of();
    }
    int length = (int) note.bankRows();
    return Stream.of(
            new Stretch(note, fingerprint().opening(count), 0, length),
            new Stretch(note, fingerprint().ending(count), rows - length, rows))
        .filter(each -> each.here.transfers() == note.sums().transfers())
        .filter(each ->
            IntStream.range(each.from, each.to)
                .anyMatch(row -> mayHave(share, note, day(share, row))))
        .sorted(Comparator.comparing(each -> each.here.others() != note.sums().others()))
        .limit(1)
        .toList();
  }

  private boolean isCertain(Share share, Stretch stretch) {
    Source file = share.source();
    OldNote note = stretch.note;
    boolean resaved =
        note.sums().rows() == file.rows()
            && note.spelling() != share.file().keysDigest()
            && file.isBeside(note.path());
    boolean dated = file.dated() && (file.rows() > 1 || resaved);
    return stretch.here.others() == note.sums().others()
        && (file.isAt(note.path()) || dated || resaved);
  }

  private boolean takes(Share share, Stretch stretch) {
    if (isCertain(share, stretch) || doubts == Doubts.SAVED) {
      return true;
    }
    if (doubts == Doubts.REFUSE) {
      throw new Failure(has(share, stretch) + " " + Doubts.WAYS_ON);
    }
    return false;
  }

  private static void leaveOut(Share share, Stretch stretch) {
    OldNote note = stretch.note;
    if (!note.missing().isEmpty() && stretch.here.order() != note.sums().order()) {
      throw new Failure(
          has(share, stretch)
              + " That load was interrupted, and its rows have moved. Put them in their old order.");
    }
    int from = stretch.from;
    for (Load.Rows gap : note.missing()) {
      share.leaveOut(from, stretch.from + (int) gap.first() - 1, note.load().position());
      from = stretch.from + (int) gap.last();
    }
    share.leaveOut(from, stretch.to, note.load().position());
  }

  /** Its digests are of converted amounts, so at another rate only the days can show it. */
  private void refuseIfAtOtherRates(Share share, OldNote note, Int2IntMap rowsByDay) {
    Source file = share.source();
    long rows =
        rowsByDay
            .keySet()
            .intStream()
            .filter(day -> mayHave(share, note, day))
            .mapToLong(rowsByDay::get)
            .sum();
    boolean suspect =
        daysCompare(share, note)
            ? !Chance.isRare(rows, note.own().count())
            : file.isAt(note.path())
                && share.holdings().loads().stream()
                    .flatMap(load -> Note.of(load).stream())
                    .noneMatch(later -> file.isAt(later.source().path()));
    if (share.file().isConverted() && suspect) {
      throw new Failure(
          "%s may have rows of %s, at other rates. Release 0.3 kept only the converted amounts. Give that load's --rates. %s"
              .formatted(file.path(), describe(share, note), Doubts.WAYS_ON_BY_HAND));
    }
  }

  private void search(Share share, List<OldNote> notes, BitSet asked) {
    long until = notes.stream().mapToLong(note -> note.load().position()).max().orElseThrow();
    Map<String, Integer> found = new HashMap<>();
    Chance chance = new Chance(List.of(share));
    IntSet equal = new IntOpenHashSet();
    Search search =
        new Search(
            share,
            until,
            (rows, seen) -> {
              for (OldNote note : notes) {
                for (int number : seen.byLoad().getOrDefault(note.load().id(), List.of())) {
                  Search.Row row = rows.get(number);
                  if (!mayHave(share, note, day(share, row.number()))) {
                    continue;
                  }
                  equal.add(row.number());
                  if (daysCompare(share, note)
                      || isAtAnEnd(share, note, row)
                      || !chance.explains(
                          found.merge(note.load().id(), 1, Integer::sum), note.bankRows())
                      || !Chance.isRare(equal.size(), share.prints().rows())) {
                    throw sharesRows(share, note, row.number());
                  }
                }
              }
            });
    share.spool().forEach(asked, share.file().bankNames(), search::add);
    search.finish();
  }

  private boolean isAtAnEnd(Share share, OldNote note, Search.Row row) {
    long digest = fingerprint().digest(row.transfer());
    return digest == note.firstRow()
        || digest == note.lastRow()
        || share.source().endsIn(share.prints().digest(row.number()));
  }

  private static Failure sharesRows(Share share, OldNote note, int row) {
    return new Failure(
        "%s shares rows with %s. One is %s. Release 0.3 kept too little to tell whether they are the same. %s"
            .formatted(
                share.source().path(),
                describe(share, note),
                share.spool().show(row),
                Doubts.WAYS_ON_BY_HAND));
  }

  /** That release took the first column that looked like a date, whatever it was. */
  private boolean daysCompare(Share share, OldNote note) {
    return share.file().takesAsDate(fingerprint().dateField())
        && note.dateForm() == fingerprint().dateForm();
  }

  private int day(Share share, int row) {
    return fingerprint().dateField() < 0 ? 0 : fingerprint().day(share.index(), row);
  }

  private boolean mayHave(Share share, OldNote note, int day) {
    return day == 0 || note.days().mayHave(day) || !daysCompare(share, note);
  }

  private static String has(Share share, Stretch stretch) {
    long rows = stretch.here.rows();
    return "%s has %s of %s."
        .formatted(
            share.source().path(),
            rows == 1 ? "the row" : "the %,d rows".formatted(rows),
            describe(share, stretch.note));
  }

  private static String describe(Share share, OldNote note) {
    return Note.describe(note.path(), share.name(), note.load());
  }
}

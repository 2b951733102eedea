package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import org.crosscut.client.ingest.Group.Member;
import org.crosscut.ledger.Feed;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Twins;
import org.crosscut.ledger.marks.Dates;

/**
 * Pairs each of a file's rows for one bank with a row that the bank has saved, if it has an equal
 * one. It asks in the order of the digests, a slice at a time, so the bank reads what it has once,
 * and this takes eight bytes of heap a row.
 */
final class Pairing {
  private static final int BUCKET_BITS = 16;
  private static final int ROWS_A_SLICE = Twins.MOST_DIGESTS / 2;
  private static final Likeness[] KINDS = Likeness.values();

  /** Hears of a row that has a pair. */
  interface Visitor {
    void visit(int row, Overlap overlap, Likeness likeness, long oldestPosition);
  }

  /** One bank's loads of one earlier file, or a feed. */
  private static final class Earlier {
    final Overlap overlap;

    /** Of a feed, that of its oldest row that has a pair. */
    long oldestPosition;

    /** The latest day among its rows, or 0. */
    int lastDay;

    /** By day: its rows, if the file reaches over them, and those whose transfer the file has. */
    final Int2LongMap reached = new Int2LongOpenHashMap();

    final Int2LongMap found = new Int2LongOpenHashMap();

    Earlier(Overlap overlap, long oldestPosition) {
      this.overlap = overlap;
      this.oldestPosition = oldestPosition;
    }
  }

  private final Share share;
  private final Source file;
  private final List<Earlier> earlier = new ArrayList<>();
  private final List<Lens> lenses = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final LongSet daysSeen = new LongOpenHashSet();
  private final BitSet owned;

  /** For each row 0, or one more than its pair's number and likeness. */
  private int[] pairs = new int[0];

  /** {@code overlaps} gives the one that all banks share, for an earlier file and its name. */
  Pairing(Share share, BiFunction<Source, String, Overlap> overlaps) {
    this.share = share;
    file = share.source();
    owned = share.prints().owned();
    if (share.isLoaded()) {
      // None of its rows is compared, so the file must not seem to lack this bank's saved ones.
      return;
    }
    Map<Source, List<Load>> bySource = new LinkedHashMap<>();
    for (Load load : share.holdings().loads().reversed()) {
      Note.of(load)
          .ifPresent(
              note -> bySource.computeIfAbsent(note.source(), _ -> new ArrayList<>()).add(load));
    }
    Comparator<Source> likelierFirst =
        Comparator.comparing((Source source) -> !file.isSameJob(source))
            .thenComparing(source -> !file.isAt(source.path()));
    for (Source source : bySource.keySet().stream().sorted(likelierFirst).toList()) {
      List<Load> loads = bySource.getOrDefault(source, List.of());
      Overlap overlap =
          overlaps.apply(source, Note.describe(source.path(), share.name(), loads.getLast()));
      overlap.addBank(
          loads.stream().mapToLong(Note::savedRows).sum(),
          Note.of(loads.getLast()).orElseThrow().leftOut(),
          loads.stream().flatMap(load -> Note.of(load).stream()).allMatch(this::reaches));
      loads.forEach(load -> numbers.put(load.id(), earlier.size()));
      earlier.add(new Earlier(overlap, loads.getLast().position()));
      loads.forEach(load -> countReachedDays(load, earlier.getLast()));
      lenses.add(new Lens(file, share.file().span(), source));
    }
    for (Feed feed : share.feeds()) {
      Source source = Source.of(feed);
      Overlap overlap = overlaps.apply(source, "batches that were posted to " + share.name());
      overlap.addBank(feed.rows(), 0, false);
      numbers.put(feed.id(), earlier.size());
      earlier.add(new Earlier(overlap, Long.MAX_VALUE));
      lenses.add(new Lens(file, share.file().span(), source));
    }
  }

  /** Pairs the rows that are not known to be saved. {@code onRows} hears of each slice's. */
  void run(IntConsumer onRows) {
    if (earlier.isEmpty()) {
      return;
    }
    Prints prints = share.prints();
    BitSet rows = share.unsaved();
    pairs = new int[prints.rows()];
    int[] ends = new int[(1 << BUCKET_BITS) + 1];
    rows.stream().forEach(row -> ends[bucket(prints.digest(row)) + 1]++);
    Arrays.parallelPrefix(ends, Integer::sum);
    int[] order = new int[rows.cardinality()];
    rows.stream().forEach(row -> order[ends[bucket(prints.digest(row))]++] = row);
    int start = 0;
    for (int end : ends) {
      if (end - start >= ROWS_A_SLICE || (end == order.length && end > start)) {
        pairSlice(Arrays.stream(order, start, end).asLongStream().toArray());
        onRows.accept(end - start);
        start = end;
      }
    }
    countStrangers(rows);
  }

  /** An undated export that only grows keeps its oldest row at an end. */
  private boolean reaches(Note note) {
    Span span = share.file().span();
    return file.dated() && note.source().dated()
        ? note.firstDate() == 0
            || (span.covers(note.firstDate(), false) && span.covers(note.lastDate(), false))
        : file.firstRow() == note.source().firstRow() || file.lastRow() == note.source().lastRow();
  }

  /** A killed load's note also counts rows that it never saved. */
  private void countReachedDays(Load load, Earlier into) {
    Span span = share.file().span();
    Note note = Note.of(load).orElseThrow();
    into.lastDay = Math.max(into.lastDay, Dates.day(note.lastDate()));
    List<Note.Day> days = note.days();
    if (days.stream().mapToLong(Note.Day::rows).sum() <= Note.savedRows(load)) {
      days.stream()
          .filter(day -> span.covers(day.first(), false) && span.covers(day.last(), false))
          .forEach(day -> into.reached.mergeLong(Dates.day(day.first()), day.rows(), Long::sum));
    }
  }

  private void countStrangers(BitSet rows) {
    Int2IntMap byDay = new Int2IntOpenHashMap();
    rows.stream()
        .filter(row -> pairs[row] == 0)
        .forEach(row -> byDay.mergeInt(day(share.prints().marks(row)), 1, Integer::sum));
    daysSeen.forEach(seen -> {
      int pair = (int) (seen >>> Integer.SIZE) - 1;
      if (KINDS[pair % KINDS.length].compareTo(Likeness.SAME_REFERENCE) <= 0) {
        Earlier other = earlier.get(pair / KINDS.length);
        int day = (int) seen;
        long saved = other.reached.get(day);
        other.overlap.addStrangers(byDay.get(day), saved, saved - other.found.get(day));
      }
    });
  }

  private int day(int[] marks) {
    return file.dated() ? Dates.day(marks[0]) : 0;
  }

  void forEach(Visitor visitor) {
    for (int row = 0; row < pairs.length; row++) {
      if (pairs[row] > 0) {
        Earlier other = earlier.get((pairs[row] - 1) / KINDS.length);
        visitor.visit(
            row, other.overlap, KINDS[(pairs[row] - 1) % KINDS.length], other.oldestPosition);
      }
    }
  }

  private static int bucket(long digest) {
    return (int) (digest >>> (Long.SIZE - BUCKET_BITS));
  }

  private void pairSlice(long[] rows) {
    long[] digests = Arrays.stream(rows).map(row -> share.prints().digest((int) row)).toArray();
    LongArrays.radixSort(digests, rows);
    Candidates twins = new Candidates();
    for (int at = 0; at < rows.length && file.dated(); at++) {
      twins.expect(digests[at], member(rows[at]));
    }
    fetch(new LongOpenHashSet(digests).toLongArray(), twins);
    int end = 0;
    while (end < rows.length) {
      int start = end;
      while (end < rows.length && digests[end] == digests[start]) {
        end++;
      }
      List<Member> saved = twins.take(digests[start]);
      if (!saved.isEmpty()) {
        List<Member> mine = new ArrayList<>(end - start);
        for (int at = start; at < end; at++) {
          mine.add(member(rows[at]));
        }
        pairGroup(digests[start], mine, saved, twins.recurs(digests[start]));
      }
    }
  }

  private Member member(long row) {
    return new Member((int) row, file, share.prints().marks((int) row));
  }

  /** Loads that are newer than the holdings are left out: the bank will ask to compare again. */
  private void fetch(long[] digests, Candidates twins) {
    share
        .bank()
        .forEachTwin(
            digests,
            (digest, load, bytes) -> {
              Integer number = numbers.get(load);
              if (number != null) {
                Member saved = Member.read(number, earlier.get(number).overlap.earlier, bytes);
                twins.add(digest, saved, lenses.get(number).mayConcern(saved.marks));
              }
            });
  }

  /** Rows that a {@code --load-id} orders to be saved once more come last, to be counted. */
  private void pairGroup(long digest, List<Member> mine, List<Member> saved, boolean recurs) {
    saved.sort(Comparator.comparingInt(twin -> twin.number));
    // A saved row whose load kept no currency is likelier one that needs no rate.
    mine.sort(Comparator.comparing(Member::isConverted));
    Group group = new Group(mine, lenses);
    if (file.loadId() != Source.NO_LOAD_ID) {
      List<Member> own =
          saved.stream().filter(twin -> twin.source.loadId() == file.loadId()).toList();
      group.pairWith(own, recurs, (row, twin) -> record(digest, row, twin));
    }
    group.pairWith(saved, recurs, (row, twin) -> record(digest, row, twin));
    for (Member twin : saved) {
      earlier.get(twin.number).found.mergeLong(twin.day(), 1, Long::sum);
      if (!twin.isPaired()) {
        earlier.get(twin.number).overlap.addSurplus();
      }
    }
  }

  private void record(long digest, Member row, Member twin) {
    int pair = twin.number * KINDS.length + row.likeness.ordinal() + 1;
    pairs[row.number] = pair;
    Earlier other = earlier.get(twin.number);
    other.oldestPosition = Math.min(other.oldestPosition, twin.position);
    int day = day(row.marks);
    if ((row.likeness == Likeness.REPLACED || row.likeness == Likeness.SHIFTED)
        && day < Dates.day(twin.marks[0])) {
      other.overlap.addLaterTwin();
    }
    if (row.likeness == Likeness.SAME_REFERENCE
        && day != 0
        && (other.lastDay == 0 || Span.areNear(day, other.lastDay))) {
      other.overlap.addGainedDate();
    }
    if (row.likeness.mayBeNextPayment()
        && share.file().span().mayBeginAfter(twin.day(), file.clues().getFirst().odd())) {
      other.overlap.addRolledOut();
    }
    boolean firstOfDay = daysSeen.add((long) pair << Integer.SIZE | day);
    // A payment that is reversed may have been booked again, just as it was.
    Lens lens = lenses.get(twin.number);
    boolean differs =
        (lens.restDiffers(row.marks, twin.marks) && !lens.haveOneId(row.marks, twin.marks))
            || share.file().reverses(digest);
    other.overlap.addKeptDate(lens.keptDate(row.marks, twin.marks));
    other.overlap.addPair(
        row.likeness,
        digest,
        share.file().isForAllBanks() && !owned.get(row.number),
        differs,
        firstOfDay ? share.prints().rowsOn(day) : 0);
  }
}

package org.crosscut.client.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosscut.base.Hashing;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.Dates;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows of a file that have one transfer with the saved rows that have it, one to one and
 * the likest first. Ties go to the file's earlier rows and to the saved rows that are listed first.
 * It takes linear time, since a transfer may recur millions of times.
 */
final class Group {
  /** In a group with more rows, a saved row is compared with so many under each of its marks. */
  private static final int MOST_TRIES = 8;

  private static final long ANY = Long.MIN_VALUE;
  private static final List<Likeness> ORDER =
      List.of(Likeness.values()).subList(0, Likeness.APART.ordinal());

  /** A row of the file or of an earlier one. */
  static final class Member {
    /** Its number in the file, or that of its {@link Overlap}. */
    final int number;

    final Source source;
    final int[] marks;
    Likeness likeness = Likeness.APART;

    /** In the log, if it was posted. */
    long position = Long.MAX_VALUE;

    Member(int number, Source source, int[] marks) {
      this.number = number;
      this.source = source;
      this.marks = marks;
    }

    /** From its mark among {@link org.crosscut.ledger.Twins}. */
    static Member read(int number, Source source, byte[] mark) {
      int[] marks = new int[source.clues().size()];
      int width = Integer.BYTES * marks.length;
      ByteReader in = new ByteReader(Arrays.copyOf(mark, Math.max(width, mark.length)));
      Arrays.setAll(marks, _ -> in.readInt());
      Member saved = new Member(number, source, marks);
      saved.position = in.remaining() == Long.BYTES ? in.readLong() : saved.position;
      return saved;
    }

    /** That of its first date, or 0. */
    int day() {
      return source.dated() ? Dates.day(marks[0]) : 0;
    }

    /**
     * What the payments of one order may have in common: codes, and a second date. Beside an id of
     * the transfer, it says nothing that the others recur.
     */
    IntStream codes() {
      List<Clue> clues = source.clues();
      IntPredicate isId = at -> marks[at] != 0 && clues.get(at).namesOneTransfer();
      IntPredicate mayStay =
          at ->
              marks[at] != 0
                  && (clues.get(at).isCode() || (at > 0 && clues.get(at).kind() == Clue.Kind.DATE));
      boolean hasId = IntStream.range(0, marks.length).anyMatch(isId);
      return IntStream.range(0, marks.length).filter(hasId ? isId : mayStay).map(at -> marks[at]);
    }

    boolean isConverted() {
      int currency = source.clues().indexOf(Clue.CURRENCY);
      return currency >= 0 && marks[currency] != 0;
    }

    boolean isPaired() {
      return likeness != Likeness.APART;
    }
  }

  private final List<Member> rows;
  private final List<Lens> lenses;
  private final Long2ObjectMap<Deque<Member>> index = new Long2ObjectOpenHashMap<>(0);
  private int unpaired;

  /** {@code lenses} are by the saved rows' numbers. */
  Group(List<Member> rows, List<Lens> lenses) {
    this.rows = rows;
    this.lenses = lenses;
    unpaired = rows.size();
    if (rows.size() > MOST_TRIES) {
      for (Member row : rows) {
        keys(row, false)
            .forEach(key -> index.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(row));
      }
    }
  }

  /**
   * Pairs those of the file's rows that are still free, and tells of each and its saved row.
   *
   * @param recurred whether other saved rows show that the transfer keeps its code from day to day
   */
  void pairWith(List<Member> saved, boolean recurred, BiConsumer<Member, Member> onPair) {
    boolean recurs = recurred || keepsItsCode(rows) || keepsItsCode(saved);
    for (Likeness wanted : ORDER) {
      for (int each = 0; each < saved.size() && unpaired > 0; each++) {
        Member twin = saved.get(each);
        Member row = twin.isPaired() ? null : find(twin, wanted, recurs);
        if (row != null) {
          row.likeness = wanted;
          twin.likeness = wanted;
          unpaired--;
          onPair.accept(row, twin);
        }
      }
    }
  }

  private @Nullable Member find(Member twin, Likeness wanted, boolean recurs) {
    if (index.isEmpty()) {
      return among(rows, twin, wanted, recurs);
    }
    for (long key : keys(twin, true)) {
      Deque<Member> candidates = index.get(key);
      while (candidates != null && !candidates.isEmpty() && candidates.getFirst().isPaired()) {
        candidates.removeFirst();
      }
      Member row = candidates == null ? null : among(candidates, twin, wanted, recurs);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  private @Nullable Member among(
      Iterable<Member> candidates, Member twin, Likeness wanted, boolean recurs) {
    Lens lens = lenses.get(twin.number);
    int tries = 0;
    for (Member row : candidates) {
      if (!row.isPaired() && lens.compare(row.marks, twin.marks, recurs) == wanted) {
        return row;
      }
      if (++tries == MOST_TRIES) {
        break;
      }
    }
    return null;
  }

  /**
   * All marks together come first, then each code on each day, codes, times and days, so that the
   * likest is tried.
   */
  private static LongList keys(Member member, boolean seeking) {
    LongList marks = new LongArrayList();
    LongList codes = new LongArrayList();
    LongList days = new LongArrayList();
    for (int clue = member.marks.length - 1; clue >= 0; clue--) {
      int mark = member.marks[clue];
      Clue.Kind kind = member.source.clues().get(clue).kind();
      if (mark != 0 && kind != Clue.Kind.REST && kind != Clue.Kind.CURRENCY) {
        marks.add(mark);
      }
      if (mark != 0 && member.source.clues().get(clue).isCode()) {
        codes.add(mark);
      }
      if (mark != 0 && kind == Clue.Kind.DATE) {
        days.add(1L << Integer.SIZE | Dates.day(mark));
        if (seeking) {
          days.add(1L << Integer.SIZE | Dates.swapped(Dates.day(mark)));
        }
      }
    }
    LongList keys = new LongArrayList();
    if (!member.source.dated() && !codes.isEmpty()) {
      // Its date may be among the other columns.
      keys.add(Arrays.hashCode(member.marks));
    }
    if (marks.size() > 1) {
      keys.add(marks.longStream().map(mark -> Hashing.mix(0, mark)).sum());
    }
    codes.forEach(code -> days.forEach(day -> keys.add(Hashing.mix(day, code))));
    keys.addAll(marks);
    keys.addAll(days);
    keys.add(ANY);
    return keys;
  }

  /** Whether some code comes with two days. */
  private static boolean keepsItsCode(List<Member> members) {
    if (members.size() < 2) {
      return false;
    }
    Int2IntMap dayOfCode = new Int2IntOpenHashMap();
    for (Member member : members) {
      int day = member.day();
      if (day != 0
          && member
              .codes()
              .anyMatch(
                  code -> dayOfCode.putIfAbsent(code, day) != 0 && dayOfCode.get(code) != day)) {
        return true;
      }
    }
    return false;
  }
}

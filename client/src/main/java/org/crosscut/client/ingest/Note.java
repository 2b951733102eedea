package org.crosscut.client.ingest;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.base.codec.FormatException;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.marks.Clue;
import org.crosscut.ledger.marks.Dates;

/**
 * What {@code ingest} leaves at a bank with each {@link Load}.
 *
 * <pre>
 * Note   = "file3:" base64url(Source leftOut:varint firstDate:u32 lastDate:u32 Day*)
 * Day    = first:u32 last:u32 rows:varint
 * Source = path:string loadId:u64 content:u64 spelling:u64 rows:varint firstRow:u64 lastRow:u64
 *          exporters:u64 guessed:u8 Clues
 * </pre>
 *
 * @param leftOut how many of the file's rows for this bank it had before
 * @param firstDate the earliest mark among its own rows, or 0
 * @param lastDate and the latest
 * @param days the newest of those rows' days; the first builds of release 0.4 wrote none
 */
record Note(Source source, long leftOut, int firstDate, int lastDate, List<Day> days) {
  /** A load's rows of one day, with their earliest and latest mark. */
  record Day(int first, int last, long rows) {
    Day and(Day other) {
      return new Day(
          Integer.compareUnsigned(first, other.first) < 0 ? first : other.first,
          Integer.compareUnsigned(last, other.last) > 0 ? last : other.last,
          rows + other.rows);
    }
  }

  /** So many fit a note beside the longest path. */
  private static final int MOST_DAYS = 100;

  /** A load's rows are numbered from here, so that one without any has a range, too. */
  static final long FIRST_ROW = 2;

  private static final String PREFIX = "file3:";

  /** {@code dates} are the marks of the rows that the load is to save. */
  static Note of(Source source, long leftOut, IntStream dates) {
    SortedMap<Integer, Day> byDay = new TreeMap<>();
    dates
        .filter(mark -> mark != 0)
        .forEach(mark -> byDay.merge(Dates.day(mark), new Day(mark, mark, 1), Day::and));
    List<Day> days = List.copyOf(byDay.values());
    Day all = days.stream().reduce(Day::and).orElse(new Day(0, 0, 0));
    List<Day> newest = days.subList(Math.max(0, days.size() - MOST_DAYS), days.size());
    return new Note(source, leftOut, all.first, all.last, newest);
  }

  /** Empty if another program or an earlier release made the load. */
  static Optional<Note> of(Load load) {
    return decode(load, PREFIX, Note::read);
  }

  /** A feed may write any note, also one that begins like ours. */
  static <T> Optional<T> decode(Load load, String prefix, Function<ByteReader, T> reader) {
    if (!load.note().startsWith(prefix)) {
      return Optional.empty();
    }
    try {
      var in =
          new ByteReader(Base64.getUrlDecoder().decode(load.note().substring(prefix.length())));
      T note = reader.apply(in);
      in.expectEnd();
      return Optional.of(note);
    } catch (FormatException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  static long leftOut(Load load) {
    return of(load).map(note -> note.leftOut).orElse(0L);
  }

  static long savedRows(Load load) {
    return load.saved().stream().mapToLong(Load.Rows::count).sum();
  }

  /** Names a load in a message. */
  static String describe(String path, String bank, Load load) {
    Instant began = Instant.ofEpochMilli(load.beganMillis()).truncatedTo(ChronoUnit.SECONDS);
    return "%s, which %s saved at %s".formatted(path, bank, began);
  }

  String encode() {
    ByteWriter out = new ByteWriter().writeString(source.path()).writeLong(source.loadId());
    out.writeLong(source.content()).writeLong(source.spelling()).writeVarLong(source.rows());
    out.writeLong(source.firstRow()).writeLong(source.lastRow());
    out.writeLong(source.exporters()).writeBoolean(source.guessed());
    Clue.write(source.clues(), out);
    out.writeVarLong(leftOut).writeInt(firstDate).writeInt(lastDate);
    days.forEach(day -> out.writeInt(day.first).writeInt(day.last).writeVarLong(day.rows));
    return PREFIX + Base64.getUrlEncoder().encodeToString(out.toArray());
  }

  private static Note read(ByteReader in) {
    Source source =
        new Source(
            in.readString(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readVarLong(),
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readBoolean(),
            Clue.read(in));
    return new Note(source, in.readVarLong(), in.readInt(), in.readInt(), readDays(in));
  }

  private static List<Day> readDays(ByteReader in) {
    List<Day> days = new ArrayList<>();
    while (in.remaining() > 0) {
      days.add(new Day(in.readInt(), in.readInt(), in.readVarLong()));
    }
    return days;
  }
}

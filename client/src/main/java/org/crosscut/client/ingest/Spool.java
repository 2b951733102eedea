package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.crosscut.base.codec.Packed;
import org.crosscut.client.Scratch;
import org.crosscut.client.input.Notes;
import org.crosscut.client.input.Settlement;
import org.crosscut.ledger.Intake;

/**
 * One file's rows for one bank, cut into batches that wait on disk. One thread fills it; once it is
 * sealed, any may read it.
 *
 * <pre>
 * Batch = Row*
 * Row   = length:i32 line:i32 day:i32 kind:u8 isCopy:u8 digest:i64 text{length}
 * </pre>
 */
final class Spool {
  /**
   * With the columns that are added as it is sent, this fits the largest batch that a bank takes.
   */
  private static final int BATCH_BYTES = 1_500_000;

  private static final int FIRST_BYTES = 4096;
  private static final int HEAD_BYTES = 3 * Integer.BYTES + 2 + Long.BYTES;
  private static final Kind[] KINDS = Kind.values();

  /** What a row is to its bank. */
  enum Kind {
    OWNED,
    MIRROR,
    OUTSIDE,
    NO_PAYMENT,
    /** A change's tombstone for a further bank, which is at neither end of its row. */
    ELSEWHERE,
    /** See {@link Settlement.Line#trace}. It is sent even if its line is left out. */
    TRACE
  }

  /** Which rows with no id are added beside equal ones. */
  interface Again {
    boolean test(Kind kind, int day);
  }

  private record Place(long offset, int bytes) {}

  /**
   * A batch's text, and the line in the file of each of its rows.
   *
   * @param sequels the rows that are the one before them again, {@linkplain CheckedFile#merged with
   *     no version}
   */
  record Batch(byte[] csv, IntArrayList lines, BitSet sequels) {
    /** For a line of the batch, whose header is 1; 0 if it has no such row. */
    int lineInFile(long line) {
      return line < 2 || line - 2 >= lines.size() ? 0 : lines.getInt((int) line - 2);
    }

    /** Another batch still fits until this holds. */
    boolean isHalfFull() {
      return csv.length > Intake.MAX_BATCH_BYTES - 2 * BATCH_BYTES;
    }

    /** With the rows of another batch of the same file. */
    Batch plus(Batch more) {
      int header = 0;
      while (more.csv[header] != '\n') {
        header++;
      }
      IntArrayList all = new IntArrayList(lines);
      all.addAll(more.lines);
      BitSet both = (BitSet) sequels.clone();
      more.sequels.stream().forEach(row -> both.set(lines.size() + row));
      return new Batch(
          Packed.join(csv, Arrays.copyOfRange(more.csv, header + 1, more.csv.length)), all, both);
    }
  }

  private final Scratch scratch;
  private final IntConsumer onRows;
  private final List<Place> places = new ArrayList<>();
  private ByteBuffer filling = ByteBuffer.allocate(0);
  private int fillingRows;
  private int lastLine;

  /**
   * @param onRows hears of the rows in each batch that is written
   */
  Spool(Scratch scratch, IntConsumer onRows) {
    this.scratch = scratch;
    this.onRows = onRows;
  }

  /**
   * @param isCopy whether the row is in its payer's spool too
   */
  void add(Settlement.Line row, Kind kind, boolean isCopy) {
    add(row, row.text, row.from, row.to, kind, isCopy);
  }

  /** The same for a change, as a tombstone with only its key. */
  void addBare(Settlement.Line row, boolean isCopy) {
    add(row, row.bare, 0, row.bare.length, isCopy ? Kind.ELSEWHERE : Kind.NO_PAYMENT, isCopy);
  }

  private void add(Settlement.Line row, byte[] text, int from, int to, Kind kind, boolean isCopy) {
    int bytes = HEAD_BYTES + to - from;
    // A trace without its payment would keep that from ever being saved.
    if (filling.position() + bytes > BATCH_BYTES && (kind != Kind.TRACE || row.line != lastLine)) {
      flush();
    }
    if (filling.remaining() < bytes) {
      int needed = filling.position() + bytes;
      int wanted = Math.max(needed, Math.clamp(2L * needed, FIRST_BYTES, BATCH_BYTES));
      filling = ByteBuffer.allocate(wanted).put(filling.flip());
    }
    filling
        .putInt(to - from)
        .putInt(row.line)
        .putInt(row.day)
        .put((byte) kind.ordinal())
        .put((byte) (isCopy ? 1 : 0))
        .putLong(row.digest)
        .put(text, from, to - from);
    fillingRows++;
    lastLine = row.line;
  }

  private void flush() {
    if (fillingRows > 0) {
      int bytes = filling.position();
      places.add(new Place(scratch.append(filling.flip()), bytes));
      filling.clear();
      onRows.accept(fillingRows);
      fillingRows = 0;
    }
  }

  void seal() {
    flush();
    filling = ByteBuffer.allocate(0);
  }

  int batches() {
    return places.size();
  }

  /** Goes through the rows of one batch that are not left out. */
  static final class Cursor {
    private final ByteBuffer bytes;
    private final Notes notes;
    private int length;
    int line;
    int day;
    Kind kind = Kind.OWNED;
    boolean isCopy;
    long digest;

    private Cursor(ByteBuffer bytes, Notes notes) {
      this.bytes = bytes;
      this.notes = notes;
    }

    boolean next() {
      do {
        if (!bytes.position(bytes.position() + length).hasRemaining()) {
          return false;
        }
        length = bytes.getInt();
        line = bytes.getInt();
        day = bytes.getInt();
        kind = KINDS[bytes.get()];
        isCopy = bytes.get() != 0;
        digest = bytes.getLong();
      } while (kind != Kind.TRACE && notes.isLeftOut(line));
      return true;
    }

    /** The row's fifth field. */
    BigDecimal amount() {
      byte[] text = bytes.array();
      int from = bytes.position();
      boolean quoted = false;
      for (int field = 1; field < 5; from++) {
        quoted ^= text[from] == '"';
        if (text[from] == ',' && !quoted) field++;
      }
      int to = from;
      while (to < bytes.position() + length && text[to] != ',') to++;
      return new BigDecimal(new String(text, from, to - from, UTF_8));
    }
  }

  Cursor rows(int batch, Notes notes) {
    Place place = places.get(batch);
    return new Cursor(scratch.read(place.offset, ByteBuffer.allocate(place.bytes)), notes);
  }

  /**
   * A batch as it is sent, with the columns that only the whole file could fill.
   *
   * @param wanted which lines of the file
   */
  Batch batch(int index, CheckedFile file, IntPredicate wanted, Again again) {
    Notes notes = file.notes();
    Cursor row = rows(index, notes);
    var csv = new FastByteArrayOutputStream(row.bytes.limit() + FIRST_BYTES);
    String further =
        file.hasChanges() ? ",inserted" : !file.isCompared() || file.hasIds() ? "" : ",copy,again";
    write(file.header() + further + "\n", csv);
    IntArrayList lines = new IntArrayList();
    BitSet sequels = new BitSet();
    while (row.next()) {
      if (!wanted.test(row.line)) {
        continue;
      }
      String end = furtherFields(row, file, again);
      List<String> merged =
          row.kind == Kind.TRACE
              ? List.of()
              : file.merged(row.line, row.bytes.array(), row.bytes.position(), row.length);
      if (merged.isEmpty()) {
        lines.add(row.line);
        csv.write(row.bytes.array(), row.bytes.position(), row.length);
        write(end, csv);
      }
      if (merged.size() > 1) sequels.set(lines.size() + 1, lines.size() + merged.size());
      for (String text : merged) {
        lines.add(row.line);
        write(text + end, csv);
      }
    }
    return new Batch(csv.toByteArray(), lines, sequels);
  }

  private static String furtherFields(Cursor row, CheckedFile file, Again again) {
    if (file.hasChanges()) {
      // With only its key, a delete cannot lead to the plain row that its insert would have met.
      boolean isBare = row.kind == Kind.NO_PAYMENT && row.bytes.get(row.bytes.position()) == ',';
      return row.notes.wasInserted(row.line) && !isBare ? ",true\n" : ",\n";
    }
    if (file.hasIds() || !file.isCompared()) {
      return "\n";
    }
    int before = row.notes.equalBefore(row.line);
    boolean beside = again.test(row.kind, row.day);
    if (before == 0) {
      return beside ? ",,true\n" : ",,\n";
    }
    return "," + (before + 1) + (beside ? ",true\n" : ",\n");
  }

  private static void write(String text, FastByteArrayOutputStream csv) {
    byte[] bytes = text.getBytes(UTF_8);
    csv.write(bytes, 0, bytes.length);
  }
}

package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * What a bank has saved of a stream, whose rows are named by their offsets, or of a file.
 *
 * <pre>
 * Load = id:string note:string beganMillis:zigzag position:varint
 *        count:varint (first:varint last:varint){count}
 * </pre>
 *
 * @param id chosen by the sender
 * @param note the sender's own; the bank does not read it. It is that of the first batch, but of a
 *     topic's latest.
 * @param beganMillis when its first batch was logged
 * @param position in the log, of its latest batch
 * @param saved ascending, with a gap between each two. A file's run from 1 to the rows it has
 *     added.
 */
public record Load(String id, String note, long beganMillis, long position, List<Rows> saved) {
  /**
   * Begins the id of a stream that is a partition of a Kafka topic. Not every offset of such a
   * stream is a row, so a batch cannot be trimmed, and must begin just where the saved ones end.
   * The stream is never forgotten, since its topic may keep records for ever.
   */
  public static final String OF_TOPIC = "kafka-topic-id:";

  static final int MAX_ID_CHARS = 64;
  static final int MAX_NOTE_CHARS = 4096;

  /** A range of a load's rows, with both ends. It may be empty. */
  public record Rows(long first, long last) {
    public long count() {
      return last - first + 1;
    }
  }

  /** A batch's place in a stream. As text, it is {@code ID FIRST LAST}, and perhaps a note. */
  public record Part(String id, Rows rows, String note) {
    private static final Pattern FORM =
        Pattern.compile(
            "\\S{1,%d}( \\d{1,18}){2}( \\S{1,%d})?".formatted(MAX_ID_CHARS, MAX_NOTE_CHARS));

    /**
     * @throws BadBatch if the text is not of that form
     */
    public static Part parse(String text) {
      if (!FORM.matcher(text).matches()) {
        throw new BadBatch(
            "a batch's place in a stream is given as ID FIRST LAST, or ID FIRST LAST NOTE");
      }
      String[] words = text.split(" ");
      Rows rows = new Rows(Long.parseLong(words[1]), Long.parseLong(words[2]));
      return new Part(words[0], rows, words.length > 3 ? words[3] : "");
    }

    boolean isOfTopic() {
      return id.startsWith(OF_TOPIC);
    }

    boolean isFilledBy(int count) {
      return isOfTopic() ? rows.count() >= Math.max(1, count) : rows.count() == count;
    }

    @Override
    public String toString() {
      return id + " " + rows.first + " " + rows.last + (note.isEmpty() ? "" : " " + note);
    }
  }

  /** The offset after the last that is saved. */
  public long next() {
    return saved.isEmpty() ? 0 : saved.getLast().last + 1;
  }

  /** The parts of a range that are not saved, ascending. */
  public List<Rows> missing(Rows wanted) {
    List<Rows> gaps = new ArrayList<>();
    long next = wanted.first;
    for (Rows rows : saved) {
      if (rows.first > next && next <= wanted.last) {
        gaps.add(new Rows(next, Math.min(rows.first - 1, wanted.last)));
      }
      next = Math.max(next, rows.last + 1);
    }
    if (next <= wanted.last) {
      gaps.add(new Rows(next, wanted.last));
    }
    return gaps;
  }

  Load with(Rows more, long atPosition) {
    if (more.count() == 0) {
      return new Load(id, note, beganMillis, atPosition, saved);
    }
    List<Rows> ranges = new ArrayList<>();
    Rows joined = more;
    for (Rows rows : saved) {
      if (rows.last + 1 < more.first || rows.first > more.last + 1) {
        ranges.add(rows);
      } else {
        joined = new Rows(Math.min(joined.first, rows.first), Math.max(joined.last, rows.last));
      }
    }
    ranges.add((int) ranges.stream().filter(rows -> rows.first < more.first).count(), joined);
    return new Load(id, note, beganMillis, atPosition, List.copyOf(ranges));
  }

  Load withNote(String latest) {
    return new Load(id, latest, beganMillis, position, saved);
  }

  static Load read(ByteReader in) {
    String id = in.readString();
    String note = in.readString();
    long beganMillis = in.readSignedVarLong();
    long position = in.readVarLong();
    List<Rows> saved = new ArrayList<>();
    for (int left = in.readVarInt(); left > 0; left--) {
      saved.add(new Rows(in.readVarLong(), in.readVarLong()));
    }
    return new Load(id, note, beganMillis, position, List.copyOf(saved));
  }

  void write(ByteWriter out) {
    out.writeString(id).writeString(note).writeSignedVarLong(beganMillis);
    out.writeVarLong(position).writeVarInt(saved.size());
    saved.forEach(rows -> out.writeVarLong(rows.first).writeVarLong(rows.last));
  }
}

package org.crosscut.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * A file's rows as one bank has saved them. A bank knows a load for as long as any of its transfers
 * is in the graph, and saves none of its rows twice, whatever keys and text they come with.
 *
 * @param id chosen by the sender
 * @param note what the sender needs to recognize the file again; the bank does not read it
 * @param beganMillis when its first batch was logged
 * @param position in the log, of its latest batch
 * @param saved ascending, and with a gap between each two
 */
public record Load(String id, String note, long beganMillis, long position, List<Rows> saved) {
  private static final int MAX_ID_CHARS = 64;
  private static final int MAX_NOTE_CHARS = 4096;

  /** A range of a load's rows, with both ends, counted from 1. It may be empty. */
  public record Rows(long first, long last) {
    public long count() {
      return last - first + 1;
    }
  }

  /** A batch's place in a load. As text, it is {@code ID FIRST LAST NOTE}. */
  public record Part(String id, Rows rows, String note) {
    /**
     * @throws BadBatch if the text is not of that form
     */
    public static Part parse(String text) {
      String form =
          "\\S{1,%d}( [1-9]\\d{0,15}){2} \\S{1,%d}".formatted(MAX_ID_CHARS, MAX_NOTE_CHARS);
      if (!text.matches(form)) {
        throw new BadBatch("a batch's place in a load is given as ID FIRST LAST NOTE");
      }
      String[] words = text.split(" ");
      return new Part(
          words[0], new Rows(Long.parseLong(words[1]), Long.parseLong(words[2])), words[3]);
    }

    @Override
    public String toString() {
      return id + " " + rows.first + " " + rows.last + " " + note;
    }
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
}

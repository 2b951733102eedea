package org.crosscut.ledger;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;

/**
 * How old each position of the log is, at the least. It adds up the stretches of time that {@link
 * Stamp}s prove, and takes only those that begin after the last one ended. So no setting of any
 * date makes anything older, and neither does time in which no voter ran. In a checkpoint:
 *
 * <pre>
 * Ages = count:varint (totalMillis:varint position:varint){count}
 * </pre>
 */
final class Ages {
  private static final long RESOLUTION_MILLIS = Duration.ofHours(1).toMillis();

  /** For some of the totals that the proven time has had, a position that was logged by then. */
  private final TreeMap<Long, Long> marks = new TreeMap<>(Map.of(0L, 0L));

  void apply(long position, Stamp stamp) {
    if (stamp.elapsedMillis() > 0 && stamp.since() >= provenUpTo()) {
      long before = totalMillis();
      Long earlier = marks.lowerKey(before);
      if (earlier != null && before + stamp.elapsedMillis() - earlier < RESOLUTION_MILLIS) {
        marks.remove(before);
      } else {
        marks.put(before, stamp.since());
      }
      marks.put(before + stamp.elapsedMillis(), position);
    }
  }

  /** The position at which the last proven stretch ended. */
  long provenUpTo() {
    return marks.lastEntry().getValue();
  }

  /** All proven time. */
  long totalMillis() {
    return marks.lastKey();
  }

  /** A position up to which all is surely more than this old, or 0. It never falls. */
  long olderThan(long millis) {
    Map.Entry<Long, Long> mark = marks.lowerEntry(totalMillis() - millis);
    return mark == null ? 0 : mark.getValue();
  }

  /** A total of proven time by which the position had been logged. */
  long loggedBy(long position) {
    long total = totalMillis();
    for (Map.Entry<Long, Long> mark : marks.descendingMap().entrySet()) {
      if (mark.getValue() < position) {
        break;
      }
      total = mark.getKey();
    }
    return total;
  }

  void write(ByteWriter out) {
    out.writeVarInt(marks.size());
    marks.forEach((total, position) -> out.writeVarLong(total).writeVarLong(position));
  }

  /** Fills a new one from a checkpoint. */
  void read(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      marks.put(in.readVarLong(), in.readVarLong());
    }
  }
}

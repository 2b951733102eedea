package org.crosscut.upgrade;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.upgrade.OldEntry.Stamp;

/**
 * How old each position of the log is, at the least.
 *
 * <pre>
 * Ages = count:varint (provenMillis:varint position:varint){count}
 * </pre>
 */
final class OldAges {
  private static final long RESOLUTION_MILLIS = Duration.ofHours(1).toMillis();

  private final TreeMap<Long, Long> marks = new TreeMap<>(Map.of(0L, 0L));

  void apply(long position, Stamp stamp) {
    if (stamp.elapsedMillis() <= 0 || stamp.since() < marks.lastEntry().getValue()) return;
    long before = totalMillis();
    Long earlier = marks.lowerKey(before);
    if (earlier != null && before + stamp.elapsedMillis() - earlier < RESOLUTION_MILLIS) {
      marks.remove(before);
    } else {
      marks.put(before, stamp.since());
    }
    marks.put(before + stamp.elapsedMillis(), position);
  }

  long totalMillis() {
    return marks.lastKey();
  }

  /** A position up to which all is surely more than this old, or 0. */
  long olderThan(long millis) {
    Map.Entry<Long, Long> mark = marks.lowerEntry(totalMillis() - millis);
    return mark == null ? 0 : mark.getValue();
  }

  /** The proven time since the position was logged. */
  long since(long position) {
    long loggedBy = totalMillis();
    for (Map.Entry<Long, Long> mark : marks.descendingMap().entrySet()) {
      if (mark.getValue() < position) break;
      loggedBy = mark.getKey();
    }
    return totalMillis() - loggedBy;
  }

  void read(ByteReader in) {
    for (int left = in.readVarInt(); left > 0; left--) {
      marks.put(in.readVarLong(), in.readVarLong());
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().writeVarInt(marks.size());
    marks.forEach((total, position) -> out.writeVarLong(total).writeVarLong(position));
    return out.toArray();
  }
}

package org.crosscut.net.raft;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the log.
 *
 * @param leader the random id of the {@link Leadership} that made it
 * @param data null in the entry that opens a term, which names no leader and is not applied
 */
@SuppressWarnings("ArrayRecordComponent")
record Entry(long term, long index, UUID leader, byte @Nullable [] data) {
  static final UUID UNNAMED = new UUID(0, 0);

  /** What an entry costs in memory and at a restart besides its data, so that tiny ones count. */
  private static final int OVERHEAD_BYTES = 512;

  static Entry opening(long term, long index) {
    return new Entry(term, index, UNNAMED, null);
  }

  Position position() {
    return new Position(term, index);
  }

  int costBytes() {
    return OVERHEAD_BYTES + (data == null ? 0 : data.length);
  }
}

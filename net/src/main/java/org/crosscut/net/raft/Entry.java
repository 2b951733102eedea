package org.crosscut.net.raft;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the log.
 *
 * @param leader the random id of the {@link Leadership} that made it
 * @param data null in an entry that opens a term or changes the voters, which names no leader and
 *     is not applied
 * @param voters the set that holds from this entry on, committed or not
 */
@SuppressWarnings("ArrayRecordComponent")
record Entry(
    long term, long index, UUID leader, byte @Nullable [] data, @Nullable VoterSet voters) {
  static final UUID UNNAMED = new UUID(0, 0);

  /** What an entry costs in memory and at a restart besides its data, so that tiny ones count. */
  private static final int OVERHEAD_BYTES = 512;

  Entry(long term, long index, UUID leader, byte @Nullable [] data) {
    this(term, index, leader, data, null);
  }

  static Entry opening(long term, long index) {
    return seating(term, index, null);
  }

  static Entry seating(long term, long index, @Nullable VoterSet voters) {
    return new Entry(term, index, UNNAMED, null, voters);
  }

  Position position() {
    return new Position(term, index);
  }

  int costBytes() {
    return OVERHEAD_BYTES + (data == null ? 0 : data.length);
  }
}

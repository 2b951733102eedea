package org.crosscut.ledger;

import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.rows.Sequence;
import org.jspecify.annotations.Nullable;

/**
 * Where a change stands among those of its row: by its sequence, or else by its stream's offsets. A
 * topic's record keeps both, since Kafka's tombstone has no sequence and deletes what the record
 * before it has left.
 *
 * <pre>
 * Rank  = flags:u8 [[high:u64] low:zigzag] [stream:u64 offset:varint]
 * flags = bit 0 set if it has a sequence, 1 if that is a time, 2 if it has a high half,
 *         3 if it has a stream, 4 if it is just after, 5 if it is ahead
 * </pre>
 *
 * @param stream a digest of its id, or {@link #NO_STREAM}
 * @param isJustAfter whether it is a tombstone that followed the row with this sequence
 * @param isAhead whether its topic's latest record of the row was older than this change
 */
record Rank(
    @Nullable Sequence sequence, long stream, long offset, boolean isJustAfter, boolean isAhead) {
  static final long NO_STREAM = 0;

  private static final int SEQUENCED = 1;
  private static final int TIME = 2;
  private static final int WIDE = 4;
  private static final int STREAMED = 8;
  private static final int JUST_AFTER = 16;
  private static final int AHEAD = 32;

  /** How a change compares with the one that stands. */
  enum Order {
    OLDER,
    EQUAL,
    NEWER,
    UNKNOWN;

    private static Order of(int sign) {
      return sign < 0 ? OLDER : sign == 0 ? EQUAL : NEWER;
    }
  }

  Rank(@Nullable Sequence sequence, long stream, long offset) {
    this(sequence, stream, offset, false, false);
  }

  Order against(Rank known, boolean isTombstone) {
    boolean sharesStream = stream != NO_STREAM && stream == known.stream;
    Order byOffset = Order.of(Long.compare(offset, known.offset));
    if (sequence != null && known.sequence != null && sequence.isComparableTo(known.sequence)) {
      Order order = Order.of(sequence.compareTo(known.sequence));
      if (order != Order.EQUAL || !known.isJustAfter) return order;
      return sharesStream ? byOffset : Order.OLDER;
    }
    if (sharesStream && known.isAhead) return isTombstone ? Order.OLDER : Order.UNKNOWN;
    if (sharesStream) return byOffset;
    return isFirst() ? Order.OLDER : known.isFirst() ? Order.NEWER : Order.UNKNOWN;
  }

  /** Whether it is a first snapshot's. */
  private boolean isFirst() {
    return sequence != null && sequence.isZero() && !isJustAfter;
  }

  /** What is kept of a change that takes the known one's place. */
  Rank after(Rank known, boolean isTombstone, boolean wasTombstone) {
    if (sequence == null && isTombstone && known.sequence != null && stream == known.stream) {
      return new Rank(known.sequence, stream, offset, true, false);
    }
    // The tombstone that may follow a topic's older record, or its delete, is as old.
    boolean awaitsTombstone = known.isAhead || (wasTombstone && !known.isJustAfter);
    return stream == NO_STREAM && awaitsTombstone && known.sequence != null
        ? new Rank(sequence, known.stream, known.offset, false, true)
        : this;
  }

  /** What is kept of the change that stands, once it has met one that is no newer. */
  Rank having(Rank met, Order order) {
    // That was the older record's tombstone. A further one may follow rows that were compacted.
    if (isAhead && met.sequence == null) return new Rank(sequence, NO_STREAM, 0);
    return met.stream == NO_STREAM || met.sequence == null || sequence == null || isJustAfter
        ? this
        : new Rank(sequence, met.stream, met.offset, false, order == Order.OLDER);
  }

  ByteWriter write(ByteWriter out) {
    boolean isWide = sequence != null && sequence.high() != 0;
    out.writeByte(
        (sequence == null ? 0 : SEQUENCED | (sequence.isTime() ? TIME : 0))
            | (isWide ? WIDE : 0)
            | (stream == NO_STREAM ? 0 : STREAMED)
            | (isJustAfter ? JUST_AFTER : 0)
            | (isAhead ? AHEAD : 0));
    if (sequence != null) {
      if (isWide) out.writeLong(sequence.high());
      out.writeSignedVarLong(sequence.low());
    }
    return stream == NO_STREAM ? out : out.writeLong(stream).writeVarLong(offset);
  }

  static Rank read(ByteReader in) {
    int flags = in.readByte();
    Sequence sequence =
        (flags & SEQUENCED) == 0
            ? null
            : new Sequence(
                (flags & TIME) != 0,
                (flags & WIDE) == 0 ? 0 : in.readLong(),
                in.readSignedVarLong());
    boolean isStreamed = (flags & STREAMED) != 0;
    return new Rank(
        sequence,
        isStreamed ? in.readLong() : NO_STREAM,
        isStreamed ? in.readVarLong() : 0,
        (flags & JUST_AFTER) != 0,
        (flags & AHEAD) != 0);
  }
}

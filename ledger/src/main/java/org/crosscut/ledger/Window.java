package org.crosscut.ledger;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;

/**
 * Which stretch of the log is in the graph. It is divided into epochs, one for each UTC day of
 * logged time, which expire whole. A cut without a window joins them all, so that repeated pairs
 * can be summed across days.
 *
 * <p>A cut leaves an epoch out if it is old by their dates, which a later cut may undo. An epoch is
 * erased only once {@link Ages} proves it old. So a wrong date destroys nothing. In a checkpoint:
 *
 * <pre>
 * Window = daily:u8 start:varint published:varint count:varint Epoch{count}
 *          count:varint (round:varint position:varint){count}     cuts that may yet be published
 *          lastCutMillis:zigzag                                   not in version 1
 * Epoch  = first:varint last:varint lastMillis:zigzag transfers:varint amount:Decimal
 * </pre>
 */
final class Window {
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private record Epoch(long first, long last, long lastMillis, long transfers, BigDecimal amount) {
    Epoch join(Epoch later) {
      return new Epoch(
          first,
          later.last,
          Math.max(lastMillis, later.lastMillis),
          transfers + later.transfers,
          amount.add(later.amount));
    }
  }

  /** What one cut sees: the epochs from the position {@code start} on. */
  record View(long start, long transfers, BigDecimal amount) {}

  private final Ages ages;
  private final List<Epoch> epochs = new ArrayList<>();
  private final TreeMap<Long, Long> unpublishedCuts = new TreeMap<>();

  /** Days are kept apart until a cut says that there is no window. */
  private boolean daily = true;

  /** All before this position has been erased. */
  private long erasedBefore;

  private long publishedPosition;
  private long lastCutMillis = Long.MIN_VALUE;

  Window(Ages ages) {
    this.ages = ages;
  }

  /** Counts a batch in, and says whether it starts an epoch, whose id is then its position. */
  boolean add(long position, long dateMillis, long transfers, BigDecimal amount) {
    // A clock that is behind must not make new transfers look old.
    Epoch batch =
        new Epoch(position, position, Math.max(dateMillis, lastCutMillis), transfers, amount);
    if (epochs.isEmpty() || (daily && isOver(epochs.getLast(), batch.lastMillis))) {
      epochs.add(batch);
      return true;
    }
    epochs.add(epochs.removeLast().join(batch));
    return false;
  }

  /** Leaves out what is both older than {@code days} and already in a published clustering. */
  View cut(long round, long position, Stamp stamp, int days) {
    unpublishedCuts.put(round, position);
    daily = days > 0;
    if (!daily && !epochs.isEmpty()) {
      Epoch all = epochs.stream().reduce(Epoch::join).orElseThrow();
      epochs.clear();
      epochs.add(all);
    }
    long provenOld = ages.olderThan(days * DAY_MILLIS);
    long oldBeforeMillis = stamp.dateMillis() - days * DAY_MILLIS;
    long start = erasedBefore;
    for (Epoch epoch : daily ? epochs : List.<Epoch>of()) {
      if (epoch.last > publishedPosition
          || (epoch.last > provenOld && epoch.lastMillis >= oldBeforeMillis)) {
        break;
      }
      start = epoch.last + 1;
      if (epoch.last <= provenOld || stamp.isDateOnly()) {
        erasedBefore = start;
      }
    }
    epochs.removeIf(epoch -> epoch.last < erasedBefore);
    if (!stamp.isDateOnly()) {
      lastCutMillis = stamp.dateMillis();
    }
    return viewFrom(start);
  }

  void published(long round) {
    publishedPosition = Math.max(publishedPosition, unpublishedCuts.getOrDefault(round, 0L));
    unpublishedCuts.headMap(round, true).clear();
  }

  List<Long> epochIds() {
    return epochs.stream().map(Epoch::first).toList();
  }

  /** All transfers before this position are gone for good. */
  long erasedBefore() {
    return erasedBefore;
  }

  void write(ByteWriter out) {
    out.writeBoolean(daily).writeVarLong(erasedBefore).writeVarLong(publishedPosition);
    out.writeVarInt(epochs.size());
    for (Epoch epoch : epochs) {
      out.writeVarLong(epoch.first).writeVarLong(epoch.last).writeSignedVarLong(epoch.lastMillis);
      Decimal.writeValue(out.writeVarLong(epoch.transfers), epoch.amount);
    }
    out.writeVarInt(unpublishedCuts.size());
    unpublishedCuts.forEach((round, position) -> out.writeVarLong(round).writeVarLong(position));
    out.writeSignedVarLong(lastCutMillis);
  }

  /** Fills a new window from a checkpoint of that version. */
  void read(ByteReader in, int version) {
    daily = in.readBoolean();
    erasedBefore = in.readVarLong();
    publishedPosition = in.readVarLong();
    for (int left = in.readVarInt(); left > 0; left--) {
      epochs.add(
          new Epoch(
              in.readVarLong(),
              in.readVarLong(),
              in.readSignedVarLong(),
              in.readVarLong(),
              Decimal.readValue(in)));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      unpublishedCuts.put(in.readVarLong(), in.readVarLong());
    }
    if (version > 1) {
      lastCutMillis = in.readSignedVarLong();
    }
  }

  /** An epoch that has a date in the future still ends after a day. */
  private boolean isOver(Epoch epoch, long dateMillis) {
    return day(dateMillis) > day(epoch.lastMillis) || epoch.first <= ages.olderThan(DAY_MILLIS);
  }

  private View viewFrom(long start) {
    List<Epoch> seen = epochs.stream().filter(epoch -> epoch.first >= start).toList();
    return new View(
        start,
        seen.stream().mapToLong(Epoch::transfers).sum(),
        seen.stream().map(Epoch::amount).reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  private static long day(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }
}

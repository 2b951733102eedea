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
 * can be summed across days. In a checkpoint:
 *
 * <pre>
 * Window = daily:u8 start:varint published:varint count:varint Epoch{count}
 *          count:varint (round:varint position:varint){count}     cuts that may yet be published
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

  private final List<Epoch> epochs = new ArrayList<>();
  private final TreeMap<Long, Long> unpublishedCuts = new TreeMap<>();

  /** Days are kept apart until a cut says that there is no window. */
  private boolean daily = true;

  private long start;
  private long publishedPosition;

  /** Counts a batch in, and says whether it starts an epoch, whose id is then its position. */
  boolean add(long position, long timeMillis, long transfers, BigDecimal amount) {
    Epoch batch = new Epoch(position, position, timeMillis, transfers, amount);
    if (epochs.isEmpty() || (daily && day(timeMillis) > day(epochs.getLast().lastMillis))) {
      epochs.add(batch);
      return true;
    }
    epochs.add(epochs.removeLast().join(batch));
    return false;
  }

  /** Lets go of what is both older than {@code days} and already in a published clustering. */
  void cut(long round, long position, long timeMillis, int days) {
    unpublishedCuts.put(round, position);
    daily = days > 0;
    if (!daily && !epochs.isEmpty()) {
      Epoch all = epochs.stream().reduce(Epoch::join).orElseThrow();
      epochs.clear();
      epochs.add(all);
    }
    while (daily
        && !epochs.isEmpty()
        && epochs.getFirst().last <= publishedPosition
        && epochs.getFirst().lastMillis < timeMillis - days * DAY_MILLIS) {
      start = epochs.removeFirst().last + 1;
    }
  }

  void published(long round) {
    publishedPosition = Math.max(publishedPosition, unpublishedCuts.getOrDefault(round, 0L));
    unpublishedCuts.headMap(round, true).clear();
  }

  List<Long> epochIds() {
    return epochs.stream().map(Epoch::first).toList();
  }

  long start() {
    return start;
  }

  long transfers() {
    return epochs.stream().mapToLong(Epoch::transfers).sum();
  }

  BigDecimal amount() {
    return epochs.stream().map(Epoch::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  void write(ByteWriter out) {
    out.writeBoolean(daily).writeVarLong(start).writeVarLong(publishedPosition);
    out.writeVarInt(epochs.size());
    for (Epoch epoch : epochs) {
      out.writeVarLong(epoch.first).writeVarLong(epoch.last).writeSignedVarLong(epoch.lastMillis);
      Decimal.writeValue(out.writeVarLong(epoch.transfers), epoch.amount);
    }
    out.writeVarInt(unpublishedCuts.size());
    unpublishedCuts.forEach((round, position) -> out.writeVarLong(round).writeVarLong(position));
  }

  /** Fills a new window from a checkpoint. */
  void read(ByteReader in) {
    daily = in.readBoolean();
    start = in.readVarLong();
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
  }

  private static long day(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }
}

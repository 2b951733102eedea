package org.crosscut.ledger;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Dates.Reading;
import org.jspecify.annotations.Nullable;

/**
 * Which stretch of the log is in the graph. It is divided into epochs, one for each UTC day of
 * logged time, which expire whole. A cut without a window joins them all, so that repeated pairs
 * can be summed across days.
 *
 * <p>A cut leaves an epoch out if it is old by checked {@link Dates}, which a later cut may undo.
 * An epoch is erased only once {@link Ages} proves it old. Entries from before release 0.4 trusted
 * their own dates, and must replay so. In a checkpoint:
 *
 * <pre>
 * Window  = daily:u8 start:varint published:varint count:varint Epoch{count}
 *           count:varint Pending{count}                      cuts that may yet be published
 *           lastCutMillis:zigzag                             not in version 1
 *           trustedUpTo:zigzag Dates                         not before version 5
 * Pending = round:varint position:varint isSet:u8 [Reading]  ends at position before version 5
 * </pre>
 */
final class Window {
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private static final long NOT_YET = -1;

  /** What one cut sees: the epochs from the position {@code start} on. */
  record View(long start, long transfers, BigDecimal amount) {}

  private record Pending(long position, @Nullable Reading reading) {}

  private final Ages ages;
  private final Dates dates;
  private final List<Epoch> epochs = new ArrayList<>();
  private final TreeMap<Long, Pending> unpublishedCuts = new TreeMap<>();

  /** Days are kept apart until a cut says that there is no window. */
  private boolean daily = true;

  /** All before this position has been erased. */
  private long erasedBefore;

  private long publishedPosition;

  /** The date of the last cut before release 0.4. */
  private long lastCutMillis = Long.MIN_VALUE;

  /** What earlier releases had published. Its dates can no longer be checked. */
  private long trustedUpTo = NOT_YET;

  Window(Ages ages) {
    this.ages = ages;
    dates = new Dates(ages);
  }

  /**
   * Counts a batch in, and says whether it starts an epoch, whose id is then its position.
   *
   * @param asBefore whether a release before 0.4 logged it
   */
  boolean add(long position, long dateMillis, long transfers, BigDecimal amount, boolean asBefore) {
    long millis = asBefore ? Math.max(dateMillis, lastCutMillis) : dateMillis;
    Epoch batch = Epoch.of(position, millis, transfers, amount);
    if (epochs.isEmpty() || (daily && isOver(epochs.getLast(), millis))) {
      epochs.add(batch);
      return true;
    }
    Epoch open = epochs.removeLast();
    epochs.add(asBefore ? open.joinAsBefore(batch) : open.join(batch));
    return false;
  }

  /**
   * Leaves out what is both older than {@code days} and already in a published clustering.
   *
   * @param clocks null if a release before 0.4 logged the cut
   */
  View cut(long round, long position, Stamp stamp, int days, @Nullable Clocks clocks) {
    Reading reading = clocks == null ? null : dates.check(position, stamp.dateMillis(), clocks);
    unpublishedCuts.put(round, new Pending(position, reading));
    daily = days > 0;
    if (!daily && !epochs.isEmpty()) {
      Epoch all =
          epochs.stream().reduce(clocks == null ? Epoch::joinAsBefore : Epoch::join).orElseThrow();
      epochs.clear();
      epochs.add(all);
    }
    long nowMillis = stamp.dateMillis();
    if (clocks != null) {
      trustedUpTo = trustedUpTo == NOT_YET ? publishedPosition : trustedUpTo;
      nowMillis = reading == null ? dates.provenNow() : reading.millis();
    } else if (!stamp.isDateOnly()) {
      lastCutMillis = nowMillis;
    }
    long datedUpTo = clocks == null ? publishedPosition : datedUpTo();
    long provenOld = ages.olderThan(days * DAY_MILLIS);
    long start = erasedBefore;
    for (Epoch epoch : daily ? epochs : List.<Epoch>of()) {
      boolean surelyOld = epoch.dated() <= provenOld;
      boolean oldByDate =
          epoch.dated() <= datedUpTo && epoch.datedMillis() + days * DAY_MILLIS < nowMillis;
      if (epoch.dated() <= publishedPosition && (surelyOld || oldByDate)) {
        start = epoch.last() + 1;
        erasedBefore = surelyOld || stamp.isDateOnly() ? start : erasedBefore;
      } else if (epoch.transfers() > 0 || clocks == null) {
        break;
      }
    }
    epochs.removeIf(epoch -> epoch.last() < erasedBefore);
    return viewFrom(start);
  }

  /** Says whether the cut's date was checked. It then dates the epochs that it first published. */
  boolean published(long round) {
    Pending cut = unpublishedCuts.getOrDefault(round, new Pending(0, null));
    unpublishedCuts.headMap(round, true).clear();
    publishedPosition = Math.max(publishedPosition, cut.position);
    Reading reading = cut.reading;
    if (reading != null) {
      long datedUpTo = datedUpTo();
      epochs.replaceAll(epoch ->
          epoch.dated() > datedUpTo && epoch.dated() <= cut.position
              ? epoch.datedAt(epoch.dated(), dates.of(epoch.dated(), epoch.datedMillis(), reading))
              : epoch);
      dates.published(reading);
    }
    return reading != null;
  }

  private long datedUpTo() {
    return Math.max(trustedUpTo, dates.checkedUpTo());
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
    epochs.forEach(epoch -> epoch.write(out));
    out.writeVarInt(unpublishedCuts.size());
    unpublishedCuts.forEach((round, cut) ->
        Reading.write(cut.reading, out.writeVarLong(round).writeVarLong(cut.position)));
    dates.write(out.writeSignedVarLong(lastCutMillis).writeSignedVarLong(trustedUpTo));
  }

  /** Fills a new window from a checkpoint of that version. */
  void read(ByteReader in, int version) {
    daily = in.readBoolean();
    erasedBefore = in.readVarLong();
    publishedPosition = in.readVarLong();
    for (int left = in.readVarInt(); left > 0; left--) {
      epochs.add(Epoch.read(in, version));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      unpublishedCuts.put(
          in.readVarLong(), new Pending(in.readVarLong(), version < 5 ? null : Reading.read(in)));
    }
    if (version > 1) {
      lastCutMillis = in.readSignedVarLong();
    }
    if (version > 4) {
      trustedUpTo = in.readSignedVarLong();
      dates.read(in);
    }
  }

  /** An epoch that has a date in the future still ends after a day. */
  private boolean isOver(Epoch epoch, long dateMillis) {
    return day(dateMillis) > day(epoch.lastMillis()) || epoch.first() <= ages.olderThan(DAY_MILLIS);
  }

  private View viewFrom(long start) {
    List<Epoch> seen = epochs.stream().filter(epoch -> epoch.first() >= start).toList();
    return new View(
        start,
        seen.stream().mapToLong(Epoch::transfers).sum(),
        seen.stream().map(Epoch::amount).reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  private static long day(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }
}

package org.crosscut.upgrade;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Books;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.upgrade.OldEntry.Clocks;
import org.crosscut.upgrade.OldEntry.Round;
import org.jspecify.annotations.Nullable;

/**
 * The log's epochs, which are joined and erased at cuts.
 *
 * <pre>
 * Window  = daily:u8 erasedBefore:varint published:varint count:varint Epoch{count}
 *           count:varint (round:varint position:varint Reading){count}
 *           lastCutMillis:zigzag trustedUpTo:zigzag Reading
 * Epoch   = first:varint last:varint lastMillis:zigzag transfers:varint Decimal
 *           dated:varint datedMillis:zigzag
 * Reading = isSet:u8 [position:varint provenMillis:varint dateMillis:zigzag skewMillis:varint]
 * </pre>
 *
 * <p>A manifest has {@code lastCutMillis} from version 2 on, and {@code dated}, {@code
 * datedMillis}, {@code trustedUpTo} and the readings from version 5 on.
 */
final class OldWindow {
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private static final long AGREEMENT_MILLIS = Duration.ofMinutes(15).toMillis();
  private static final long UNPROVEN_MILLIS = Duration.ofHours(2).toMillis();
  private static final long NOT_YET = -1;

  /** It has its age from the position {@code dated}. */
  record Epoch(
      long first,
      long last,
      long lastMillis,
      long transfers,
      BigDecimal amount,
      long dated,
      long datedMillis) {
    /** Before 0.4, mirrors too gave an epoch its age. */
    Epoch join(Epoch later, boolean before04) {
      long millis = Math.max(lastMillis, later.lastMillis);
      Epoch dating = later.transfers > 0 || transfers == 0 ? later : this;
      return new Epoch(
          first,
          later.last,
          millis,
          transfers + later.transfers,
          amount.add(later.amount),
          before04 ? later.last : dating.dated,
          before04 ? millis : dating.datedMillis);
    }
  }

  /** The checked date of a cut. */
  private record Reading(long position, long provenMillis, long dateMillis, long skewMillis) {
    long millis() {
      return dateMillis - skewMillis;
    }
  }

  private record Pending(long position, @Nullable Reading reading) {}

  private final OldAges ages;
  private final List<Epoch> epochs = new ArrayList<>();
  private final TreeMap<Long, Pending> unpublished = new TreeMap<>();

  /** The epochs that a cut has erased by its date alone, and when each was due. */
  private final Map<Epoch, Long> erasedByDate = new LinkedHashMap<>();

  private boolean daily = true;
  private long erasedBefore;
  private long publishedPosition;
  private long lastCutMillis = Long.MIN_VALUE;
  private long trustedUpTo = NOT_YET;
  private @Nullable Reading checked;

  OldWindow(OldAges ages) {
    this.ages = ages;
  }

  void read(ByteReader in, int version) {
    daily = in.readBoolean();
    erasedBefore = in.readVarLong();
    publishedPosition = in.readVarLong();
    for (int left = in.readVarInt(); left > 0; left--) {
      long first = in.readVarLong();
      long last = in.readVarLong();
      long lastMillis = in.readSignedVarLong();
      epochs.add(
          new Epoch(
              first,
              last,
              lastMillis,
              in.readVarLong(),
              Decimal.readValue(in),
              version < 5 ? last : in.readVarLong(),
              version < 5 ? lastMillis : in.readSignedVarLong()));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      unpublished.put(
          in.readVarLong(), new Pending(in.readVarLong(), version < 5 ? null : reading(in)));
    }
    if (version > 1) lastCutMillis = in.readSignedVarLong();
    if (version > 4) {
      trustedUpTo = in.readSignedVarLong();
      checked = reading(in);
    }
  }

  private static @Nullable Reading reading(ByteReader in) {
    return in.readBoolean()
        ? new Reading(in.readVarLong(), in.readVarLong(), in.readSignedVarLong(), in.readVarLong())
        : null;
  }

  void add(long position, long dateMillis, OldEntry.Batch batch) {
    boolean before04 = batch.version() < 3;
    long millis = before04 ? Math.max(dateMillis, lastCutMillis) : dateMillis;
    Epoch added =
        new Epoch(position, position, millis, batch.owned(), batch.ownedAmount(), position, millis);
    boolean starts = epochs.isEmpty() || (daily && isOver(epochs.getLast(), millis));
    epochs.add(starts ? added : epochs.removeLast().join(added, before04));
  }

  private boolean isOver(Epoch epoch, long dateMillis) {
    return Math.floorDiv(dateMillis, DAY_MILLIS) > Math.floorDiv(epoch.lastMillis, DAY_MILLIS)
        || epoch.first <= ages.olderThan(DAY_MILLIS);
  }

  void cut(long round, long position, Round cut) {
    Clocks clocks = cut.clocks();
    long nowMillis = cut.stamp().dateMillis();
    Reading reading = clocks == null ? null : check(position, nowMillis, clocks);
    unpublished.put(round, new Pending(position, reading));
    daily = cut.windowDays() > 0;
    while (!daily && epochs.size() > 1) {
      Epoch second = epochs.remove(1);
      epochs.set(0, epochs.getFirst().join(second, clocks == null));
    }
    if (clocks != null) {
      trustedUpTo = trustedUpTo == NOT_YET ? publishedPosition : trustedUpTo;
      nowMillis = reading == null ? provenNow() : reading.millis();
    } else if (!cut.stamp().isDateOnly()) {
      lastCutMillis = nowMillis;
    }
    if (daily) erase(cut, nowMillis);
  }

  private void erase(Round cut, long nowMillis) {
    long windowMillis = cut.windowDays() * DAY_MILLIS;
    long datedUpTo = cut.clocks() == null ? publishedPosition : datedUpTo();
    for (Epoch epoch : epochs) {
      boolean surelyOld = epoch.dated <= ages.olderThan(windowMillis);
      boolean oldByDate = epoch.dated <= datedUpTo && epoch.datedMillis + windowMillis < nowMillis;
      if (epoch.dated <= publishedPosition && (surelyOld || oldByDate)) {
        if (surelyOld || cut.stamp().isDateOnly()) erasedBefore = epoch.last + 1;
        if (!surelyOld && cut.stamp().isDateOnly()) {
          erasedByDate.put(epoch, epoch.datedMillis + windowMillis);
        }
      } else if (epoch.transfers > 0 || cut.clocks() == null) {
        break;
      }
    }
    epochs.removeIf(epoch -> epoch.last < erasedBefore);
  }

  private @Nullable Reading check(long position, long dateMillis, Clocks clocks) {
    if (Math.abs(dateMillis - clocks.hubDateMillis()) > AGREEMENT_MILLIS) return null;
    long skew = clocks.jumpMillis();
    if (checked != null) skew = Math.min(checked.skewMillis + skew, dateMillis - provenNow());
    return new Reading(position, ages.totalMillis(), dateMillis, Math.max(0, skew));
  }

  private long provenNow() {
    return checked == null ? Long.MIN_VALUE : checked.millis() + ages.since(checked.position);
  }

  void published(long round) {
    Pending cut = unpublished.getOrDefault(round, new Pending(0, null));
    unpublished.headMap(round, true).clear();
    publishedPosition = Math.max(publishedPosition, cut.position);
    Reading reading = cut.reading;
    if (reading == null) return;
    epochs.replaceAll(epoch ->
        epoch.dated > datedUpTo() && epoch.dated <= cut.position ? dated(epoch, reading) : epoch);
    checked = reading;
  }

  private Epoch dated(Epoch epoch, Reading next) {
    long loggedBy = ages.totalMillis() - ages.since(epoch.dated);
    long latest = next.dateMillis - Math.max(0, next.provenMillis - loggedBy);
    boolean fits = epoch.datedMillis <= latest && epoch.datedMillis >= latest - UNPROVEN_MILLIS;
    long millis = (fits ? epoch.datedMillis : latest) - next.skewMillis;
    return new Epoch(
        epoch.first,
        epoch.last,
        epoch.lastMillis,
        epoch.transfers,
        epoch.amount,
        epoch.dated,
        checked == null ? millis : Math.max(millis, checked.millis()));
  }

  private long datedUpTo() {
    return Math.max(trustedUpTo, checked == null ? 0 : checked.position);
  }

  long erasedBefore() {
    return erasedBefore;
  }

  /** Those that a replayed cut has erased, although they are not due even now. */
  List<Epoch> erasedEarly(long nowMillis) {
    return erasedByDate.entrySet().stream()
        .filter(due -> due.getValue() >= nowMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Epoch> epochs() {
    return epochs;
  }

  Books.Past past() {
    ByteWriter dates = new ByteWriter().writeBoolean(checked != null);
    if (checked != null) {
      dates.writeVarLong(checked.position).writeVarLong(checked.provenMillis);
      dates.writeSignedVarLong(checked.dateMillis).writeVarLong(checked.skewMillis);
    }
    long datedUpTo = trustedUpTo == NOT_YET ? publishedPosition : datedUpTo();
    return new Books.Past(
        ages.encode(), dates.toArray(), daily, erasedBefore, publishedPosition, datedUpTo);
  }
}

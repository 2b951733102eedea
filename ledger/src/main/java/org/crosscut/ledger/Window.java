package org.crosscut.ledger;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.Bins.Bin;
import org.crosscut.ledger.Dates.Reading;
import org.crosscut.ledger.store.BinMap;
import org.jspecify.annotations.Nullable;

/**
 * Which {@link Bins} are in the graph. A cut with a window leaves a dated bin out by its booking
 * day, and an undated one by its {@link Epoch}, once that has been published. It goes by checked
 * {@link Dates}, and a later cut may undo it. A bin is erased only once {@link Ages} proves it old.
 * A cut without a window folds old bins, so that repeated pairs are summed across days. In a
 * checkpoint:
 *
 * <pre>
 * Window  = daily:u8 lastJoined:varint erasedBefore:varint published:varint datedUpTo:varint
 *           count:varint Epoch{count} count:varint Pending{count} Dates
 * Pending = round:varint position:varint isSet:u8 [Reading]       a cut that may yet be published
 * </pre>
 */
final class Window {
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** So many booking days stay apart without a window. The search for flows reads them. */
  private static final int UNFOLDED_DAYS = 45;

  /** A history that has just been loaded keeps its days, in case a window follows. */
  private static final long UNFOLDED_MILLIS = 7 * DAY_MILLIS;

  /** How long before a cut its newest rows may have been booked: a long weekend. */
  private static final int BOOKING_LAG_DAYS = 4;

  /**
   * What one cut sees.
   *
   * @param start the first position whose undated rows are in
   * @param firstDay the first booking day that is in, or {@link Bins#UNDATED} if all are
   */
  record View(
      long start, int firstDay, int newestDay, long transfers, BigDecimal amount, BinMap bins) {}

  private record Pending(long position, @Nullable Reading reading) {}

  private final Ages ages;
  private final Bins bins;
  private final Dates dates;
  private final List<Epoch> epochs = new ArrayList<>();
  private final TreeMap<Long, Pending> unpublishedCuts = new TreeMap<>();

  /** Epochs are kept apart until a cut says that there is no window. */
  private boolean daily = true;

  /** The epochs up to this one share their files. */
  private int lastJoined;

  private long erasedBefore;
  private long publishedPosition;

  /** The epochs up to this position have checked dates. */
  private long datedUpTo;

  /** Of the newest batch. */
  private long dateMillis;

  Window(Ages ages, Bins bins) {
    this.ages = ages;
    this.bins = bins;
    dates = new Dates(ages);
  }

  /** The bin for a batch's rows of one day. */
  Bin open(long position, long batchMillis, int day) {
    dateMillis = batchMillis;
    if (epochs.isEmpty() || (epochs.getLast().last() != position && isOver(epochs.getLast()))) {
      return open(Epoch.of(position, dateMillis), day);
    }
    epochs.add(epochs.removeLast().with(position, dateMillis));
    return open(day);
  }

  /** Begins an epoch. */
  Bin open(Epoch epoch, int day) {
    epochs.add(epoch);
    lastJoined = daily ? lastJoined : epochs.size() - 1;
    return open(day);
  }

  private Bin open(int day) {
    int before = bins.size();
    Bin bin = bins.open(day, epochs.size() - 1);
    if (!daily && !bin.isDated() && bins.size() > before) {
      bins.fold(false, _ -> true);
    }
    return bin;
  }

  /** The newest batch has put an owned row in the bin. Mirrors keep no transfer longer. */
  void owns(Bin bin) {
    Epoch epoch = epochs.get(bin.epoch);
    if (bin.epoch == epochs.size() - 1 && (!epoch.ownsRows() || epoch.dated() != epoch.last())) {
      epochs.set(bin.epoch, epoch.owning(dateMillis));
    }
  }

  Epoch epochOf(Bin bin) {
    return epochs.get(bin.epoch);
  }

  /** Bins of one shelf share their files. */
  int shelfOf(Bin bin) {
    return bin.epoch <= lastJoined ? 0 : bin.epoch;
  }

  int lastJoined() {
    return lastJoined;
  }

  /** All undated transfers before this position are gone for good. */
  long erasedBefore() {
    return erasedBefore;
  }

  /** Erases and folds what is due. {@code days} is 0 for no window. */
  View cut(long round, long position, Stamp stamp, int days, Clocks clocks) {
    Reading reading = dates.check(position, stamp.dateMillis(), clocks);
    unpublishedCuts.put(round, new Pending(position, reading));
    daily = days > 0;
    BitSet out = new BitSet();
    if (!daily) {
      lastJoined = Math.max(0, epochs.size() - 1);
      fold(day(stamp.dateMillis()));
      return view(erasedBefore, Bins.UNDATED, day(stamp.dateMillis()), out);
    }
    long nowMillis = reading == null ? dates.provenNow() : reading.millis();
    long today = reading == null ? day(nowMillis) : today(reading);
    int firstDay = Math.clamp(today - days, Bins.UNDATED, Integer.MAX_VALUE);
    leaveOutDated(firstDay, days, out, true);
    return view(leaveOutUndated(nowMillis, days, out, true), firstDay, today, out);
  }

  /** The bins that a cut at that date would see, if the clocks are right. It changes nothing. */
  BitSet expected(long nowMillis, int days) {
    BitSet out = new BitSet();
    if (days > 0) {
      leaveOutDated(day(nowMillis) - days, days, out, false);
      leaveOutUndated(nowMillis, days, out, false);
    }
    BitSet seen = new BitSet();
    bins.kept().forEach(bin -> seen.set(bin.number, !out.get(bin.number)));
    return seen;
  }

  BitSet allBut(BitSet some) {
    BitSet others = (BitSet) some.clone();
    others.flip(0, bins.size());
    return others;
  }

  /** What a {@link Pin} sees of those bins: each under its own number, and not its day. */
  View viewOf(BitSet some, long nowMillis) {
    View all = view(erasedBefore, Bins.UNDATED, day(nowMillis), allBut(some));
    BinMap numbers = BinMap.of(bins.size(), bin -> some.get(bin) ? bin : BinMap.LEFT_OUT);
    return new View(all.start, all.firstDay, all.newestDay, all.transfers, all.amount, numbers);
  }

  /** Days in the future do not count, so that no schedule of payments folds the present. */
  private void fold(long today) {
    int oldestApart =
        bins.kept().stream()
            .filter(bin -> bin.isDated() && bin.day <= today)
            .map(bin -> bin.day)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .skip(UNFOLDED_DAYS - 1)
            .findFirst()
            .orElse(Bins.UNDATED);
    long settled = ages.olderThan(UNFOLDED_MILLIS);
    bins.fold(true, bin -> bin.day < oldestApart && epochOf(bin).last() <= settled);
    bins.fold(false, _ -> true);
  }

  /**
   * A reading never believes a jump of the date, which will do for ages. But the calendar would
   * then lag for ever after a clock was put right, so rows that are booked at the new date bear it
   * out.
   */
  private long today(Reading reading) {
    long claimed = day(reading.dateMillis());
    return bins.kept().stream()
        .mapToLong(bin -> bin.day)
        .filter(day -> day <= claimed && day >= claimed - BOOKING_LAG_DAYS)
        .reduce(day(reading.millis()), Math::max);
  }

  private void leaveOutDated(long firstDay, int days, BitSet out, boolean erases) {
    for (List<Bin> group : bins.groups()) {
      if (group.stream().allMatch(bin -> bin.isDated() && bin.day < firstDay)) {
        leaveOut(group, erases && group.stream().allMatch(bin -> hasSurelyStayed(bin, days)), out);
      }
    }
  }

  /** Whether a dated bin has been kept for a whole window, from its day if that was yet to come. */
  private boolean hasSurelyStayed(Bin bin, int days) {
    return epochOf(bin).last() <= ages.olderThan((days + daysAhead(bin)) * DAY_MILLIS);
  }

  /** How long before their booking day the bin's rows were logged. */
  long daysAhead(Bin bin) {
    Epoch epoch = epochOf(bin);
    return Math.max(0, bin.day - day(Math.max(epoch.lastMillis(), epoch.datedMillis())));
  }

  /** They leave in the log's order. Returns the first position that stays. */
  private long leaveOutUndated(long nowMillis, int days, BitSet out, boolean erases) {
    long provenOld = ages.olderThan(days * DAY_MILLIS);
    long start = erasedBefore;
    List<Bin> passed = new ArrayList<>();
    for (List<Bin> group : bins.groups()) {
      if (group.getFirst().isDated()) {
        continue;
      }
      Epoch newest = epochOf(group.getLast());
      Epoch epoch =
          group.reversed().stream()
              .map(this::epochOf)
              .filter(Epoch::ownsRows)
              .findFirst()
              .orElse(newest);
      boolean surelyOld = epoch.dated() <= provenOld;
      boolean oldByDate =
          epoch.dated() <= datedUpTo && epoch.datedMillis() + days * DAY_MILLIS < nowMillis;
      passed.addAll(group);
      if (epoch.dated() <= publishedPosition && (surelyOld || oldByDate)) {
        start = newest.last() + 1;
        erasedBefore = erases && surelyOld ? start : erasedBefore;
        leaveOut(passed, erases && surelyOld, out);
        passed.clear();
      } else if (epoch.ownsRows()) {
        break;
      }
    }
    return start;
  }

  private static void leaveOut(List<Bin> group, boolean erase, BitSet out) {
    for (Bin bin : group) {
      out.set(bin.number);
      bin.erased = erase;
    }
  }

  private View view(long start, int firstDay, long today, BitSet out) {
    List<Bin> seen = bins.kept().stream().filter(bin -> !out.get(bin.number)).toList();
    return new View(
        start,
        firstDay,
        NewestDay.of(seen, today),
        seen.stream().mapToLong(bin -> bin.transfers).sum(),
        seen.stream().map(bin -> bin.amount).reduce(BigDecimal.ZERO, BigDecimal::add),
        bins.view(bin -> !out.get(bin.number)));
  }

  /** Says whether the cut's date was checked. It then dates the epochs that it first published. */
  boolean published(long round) {
    Pending cut = unpublishedCuts.getOrDefault(round, new Pending(0, null));
    unpublishedCuts.headMap(round, true).clear();
    publishedPosition = Math.max(publishedPosition, cut.position);
    Reading reading = cut.reading;
    if (reading != null) {
      epochs.replaceAll(epoch ->
          epoch.dated() > datedUpTo && epoch.dated() <= cut.position
              ? epoch.datedAt(epoch.dated(), dates.of(epoch.dated(), epoch.datedMillis(), reading))
              : epoch);
      dates.published(reading);
      datedUpTo = Math.max(datedUpTo, cut.position);
    }
    return reading != null;
  }

  /** Begins a new window where that of converted data stood. */
  void resume(Books.Past past) {
    daily = past.daily();
    erasedBefore = past.erasedBefore();
    publishedPosition = past.publishedPosition();
    datedUpTo = past.datedUpTo();
    dates.read(new ByteReader(past.dates()));
  }

  void write(ByteWriter out) {
    out.writeBoolean(daily).writeVarInt(lastJoined).writeVarLong(erasedBefore);
    out.writeVarLong(publishedPosition).writeVarLong(datedUpTo).writeVarInt(epochs.size());
    epochs.forEach(epoch -> epoch.write(out));
    out.writeVarInt(unpublishedCuts.size());
    unpublishedCuts.forEach((round, cut) ->
        Reading.write(cut.reading, out.writeVarLong(round).writeVarLong(cut.position)));
    dates.write(out);
  }

  /** Fills a new window from a checkpoint. */
  void read(ByteReader in) {
    daily = in.readBoolean();
    lastJoined = in.readVarInt();
    erasedBefore = in.readVarLong();
    publishedPosition = in.readVarLong();
    datedUpTo = in.readVarLong();
    for (int left = in.readVarInt(); left > 0; left--) {
      epochs.add(Epoch.read(in));
    }
    for (int left = in.readVarInt(); left > 0; left--) {
      unpublishedCuts.put(in.readVarLong(), new Pending(in.readVarLong(), Reading.read(in)));
    }
    dates.read(in);
  }

  /** An epoch that has a date in the future still ends after a day. */
  private boolean isOver(Epoch epoch) {
    return day(dateMillis) > day(epoch.lastMillis()) || epoch.first() <= ages.olderThan(DAY_MILLIS);
  }

  private static long day(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }
}

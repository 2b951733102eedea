package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.NameTable;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The names of saved rows, and their horizon. The names of one bin's rows are on one shelf, and a
 * shelf is forgotten whole: once the window has erased its bin, or when there are too many names.
 * Its day is then before the horizon. In a checkpoint:
 *
 * <pre>
 * SavedNames = limit:varint nextShelf:varint count:varint Shelf{count} forgottenDays:ints
 *              undatedUpTo:zigzag NameTable
 * Shelf      = number:varint bin:varint day:zigzag loggedOn:zigzag lastPosition:varint names:varint
 * </pre>
 */
final class SavedNames implements AutoCloseable {
  /** Three days of one bank in nine, at 60,000 transfers a second and with mirrors. */
  static final long DEFAULT_LIMIT = 2_000_000_000;

  /** The promised three days, and an hour for clocks that run fast. */
  private static final long KEPT_MILLIS = Duration.ofDays(3).plusHours(1).toMillis();

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int NEVER = Integer.MIN_VALUE;

  /** The names of one bin's rows. */
  static final class Shelf {
    final int number;
    final int bin;
    final int day;
    private int loggedOn = NEVER;
    private long lastPosition;
    private long names;

    private Shelf(int number, int bin, int day) {
      this.number = number;
      this.bin = bin;
      this.day = day;
    }

    /** Undated rows were booked, at the latest, when they came. */
    private int latestDay() {
      return day == Bins.UNDATED ? loggedOn : day;
    }
  }

  private final NameTable table;
  private final NameTable.Putter putter;
  private final Books books;
  private final Int2ObjectMap<Shelf> byNumber = new Int2ObjectRBTreeMap<>();
  private final Int2ObjectMap<Shelf> byBin = new Int2ObjectOpenHashMap<>();
  private final IntSortedSet forgottenDays = new IntRBTreeSet();
  private int undatedUpTo = NEVER;
  private int nextShelf;
  private long names;
  private volatile long published;
  private long limit = DEFAULT_LIMIT;

  SavedNames(Scratch scratch, int memtableNames, Books books) {
    this.books = books;
    table = new NameTable(scratch, memtableNames);
    putter = table.new Putter();
  }

  /** Any thread may find names in it. Its bins are the numbers of shelves. */
  NameTable table() {
    return table;
  }

  /** Null if it has been forgotten. */
  @Nullable Shelf shelf(int number) {
    return byNumber.get(number);
  }

  boolean hasShelf(int bin) {
    return byBin.containsKey(bin);
  }

  /** The shelf for a name of that bin's that is being recorded. */
  Shelf shelfOf(int bin, long position, Stamp stamp) {
    Shelf shelf = byBin.get(bin);
    if (shelf == null) {
      shelf = keep(new Shelf(nextShelf++, bin, books.day(bin)));
    }
    shelf.lastPosition = position;
    shelf.loggedOn = Math.max(shelf.loggedOn, dayOf(stamp));
    return shelf;
  }

  /**
   * Records a name, which was on the shelf {@code before} if it was known. The caller writes its
   * value to the result. It is found from {@link #publish} on.
   */
  ByteWriter put(int high, long low, @Nullable Shelf before, Shelf shelf) {
    shelf.names++;
    if (before == null) {
      names++;
    } else {
      before.names--;
    }
    return putter.begin(high, low, before != null, shelf.number);
  }

  boolean hasForgottenAny() {
    return undatedUpTo != NEVER || !forgottenDays.isEmpty();
  }

  /** Whether a row of that booking day may have had a name that is forgotten. */
  boolean isBeforeHorizon(int day) {
    return day <= undatedUpTo || forgottenDays.contains(day);
  }

  NameCount count() {
    int upTo = Math.max(undatedUpTo, forgottenDays.isEmpty() ? NEVER : forgottenDays.lastInt());
    return new NameCount(names, limit, upTo == NEVER ? null : DayCount.text(upTo));
  }

  /** Makes the new names known to the table, and their number to {@link #lastCount}. */
  void publish() {
    putter.flush();
    published = names;
  }

  /** For any thread. */
  long lastCount() {
    return published;
  }

  void limit(long newLimit) {
    limit = newLimit;
  }

  /** The position up to which all is old enough to be forgotten. */
  long agedUpTo() {
    return books.ages().olderThan(KEPT_MILLIS);
  }

  /** Forgets the oldest days while there are too many names. A day that is still to come stays. */
  void keepWithinLimit(Stamp stamp) {
    if (names > limit) {
      for (Shelf shelf : aged(each -> each.day <= dayOf(stamp))) {
        if (names > limit) forget(shelf, stamp);
      }
    }
  }

  void forgetErased(Stamp stamp) {
    aged(shelf -> books.isErased(shelf.bin)).forEach(shelf -> forget(shelf, stamp));
  }

  private List<Shelf> aged(Predicate<Shelf> wanted) {
    long upTo = agedUpTo();
    return byNumber.values().stream()
        .filter(shelf -> shelf.lastPosition <= upTo && wanted.test(shelf))
        .sorted(Comparator.comparingInt(Shelf::latestDay))
        .toList();
  }

  private void forget(Shelf shelf, Stamp stamp) {
    table.forget(shelf.number);
    byNumber.remove(shelf.number);
    byBin.remove(shelf.bin);
    names -= shelf.names;
    publish();
    if (shelf.names > 0 && shelf.day == Bins.UNDATED) {
      // A clock that was ahead when they came must not close the days until then.
      undatedUpTo = Math.max(undatedUpTo, Math.min(shelf.loggedOn, dayOf(stamp) - 3));
    } else if (shelf.names > 0) {
      forgottenDays.add(shelf.day);
    }
  }

  private Shelf keep(Shelf shelf) {
    byNumber.put(shelf.number, shelf);
    byBin.put(shelf.bin, shelf);
    return shelf;
  }

  private static int dayOf(Stamp stamp) {
    return (int) Math.floorDiv(stamp.dateMillis(), DAY_MILLIS);
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarLong(limit).writeVarInt(nextShelf).writeVarInt(byNumber.size());
    for (Shelf shelf : byNumber.values()) {
      manifest.writeVarInt(shelf.number).writeVarInt(shelf.bin).writeSignedVarLong(shelf.day);
      manifest.writeSignedVarLong(shelf.loggedOn).writeVarLong(shelf.lastPosition);
      manifest.writeVarLong(shelf.names);
    }
    manifest.writeInts(forgottenDays.toIntArray()).writeSignedVarLong(undatedUpTo);
    table.checkpoint(folder, manifest);
  }

  /** Fills a new one from a checkpoint. */
  void restore(Path folder, ByteReader in) throws IOException {
    limit = in.readVarLong();
    nextShelf = in.readVarInt();
    for (int left = in.readVarInt(); left > 0; left--) {
      Shelf shelf = keep(new Shelf(in.readVarInt(), in.readVarInt(), (int) in.readSignedVarLong()));
      shelf.loggedOn = (int) in.readSignedVarLong();
      shelf.lastPosition = in.readVarLong();
      shelf.names = in.readVarLong();
      names += shelf.names;
    }
    forgottenDays.addAll(new IntRBTreeSet(in.readInts()));
    undatedUpTo = (int) in.readSignedVarLong();
    table.restore(folder, in);
    publish();
  }

  @Override
  public void close() {
    table.close();
  }
}

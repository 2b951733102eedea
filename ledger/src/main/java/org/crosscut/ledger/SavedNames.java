package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.NameTable;
import org.crosscut.ledger.store.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The names of saved rows, and their {@link Horizon}. The names of one bin's rows of one kind are
 * on one shelf, and a shelf is forgotten whole: once the window has erased its bin, or when there
 * are too many names. In a checkpoint, with the parts in brackets once the ledger is guarded:
 *
 * <pre>
 * SavedNames = limit:varint nextShelf:varint count:varint Shelf{count} Horizon [ofMirrors:Horizon]
 *              NameTable
 * Shelf      = number:varint bin:varint day:zigzag [kind:u8] loggedOn:zigzag
 *              lastPosition:varint names:varint
 * kind       = its code, plus 128 if the shelf was begun under the guards
 * </pre>
 */
final class SavedNames implements AutoCloseable {
  /** Three days of one bank in nine, at 60,000 transfers a second and with mirrors. */
  static final long DEFAULT_LIMIT = 2_000_000_000;

  /** The promised three days, and an hour for clocks that run fast. */
  private static final long KEPT_MILLIS = Duration.ofDays(3).plusHours(1).toMillis();

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** How long after it came an undated row may be booked: a weekend and the holidays around it. */
  private static final int BOOKED_WITHIN_DAYS = 7;

  private static final int NEVER = Integer.MIN_VALUE;
  private static final int GUARDED = 128;

  /** The names of one bin's rows of one kind. */
  static final class Shelf {
    enum Kind {
      /** All but the others. Before the guards, those of mirrors too. */
      OWN(0),

      /** Apart, so that neither their number nor their loss gets another row refused. */
      MIRRORS(1),

      /**
       * Those of {@link ByOffset}, {@link SecondSending} and {@link AwaitedUpdates}, which move no
       * horizon.
       */
      OFFSETS(2),

      /** The marks of {@link FormerDays}, which do not count as names. */
      MARKS(3);

      private static final List<Kind> BY_CODE = List.of(OWN, MIRRORS, OFFSETS, MARKS);

      private final int code;

      Kind(int code) {
        this.code = code;
      }

      private int keyOf(int bin) {
        return BY_CODE.size() * bin + code;
      }
    }

    final int number;
    final int bin;
    final int day;
    private final Kind kind;

    /** Whether it may have names from before the guards. */
    private boolean early;

    private int loggedOn = NEVER;
    private long lastPosition;
    private long names;

    private Shelf(int number, int bin, int day, Kind kind) {
      this.kind = kind;
      this.number = number;
      this.bin = bin;
      this.day = day;
    }

    boolean isEarly() {
      return early;
    }

    /** Its place in the order of forgetting. */
    private int latestDay() {
      return day == Bins.UNDATED ? loggedOn : day;
    }
  }

  private final NameTable table;
  private final NameTable.Putter putter;
  private final Books books;
  private final Int2ObjectMap<Shelf> byNumber = new Int2ObjectRBTreeMap<>();
  private final Int2ObjectMap<Shelf> byBin = new Int2ObjectOpenHashMap<>();
  private final Horizon horizon = new Horizon();
  private final Horizon ofMirrors = new Horizon();
  private final BooleanSupplier guarded;

  /** Replaced, and never changed. */
  private IntSet markedDays = IntSet.of();

  private int nextShelf;
  private long names;
  private volatile long published;
  private long limit = DEFAULT_LIMIT;

  SavedNames(Scratch scratch, int memtableNames, Books books, BooleanSupplier guarded) {
    this.guarded = guarded;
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

  List<Shelf> earlyShelves() {
    return byNumber.values().stream()
        .filter(shelf -> shelf.early && shelf.kind == Shelf.Kind.OWN)
        .toList();
  }

  /** The newest booking days that have names, at most so many. */
  List<Integer> newestDays(int most) {
    return byNumber.values().stream()
        .map(shelf -> shelf.day)
        .filter(day -> day != Bins.UNDATED)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .limit(most)
        .toList();
  }

  boolean hasShelf(int bin) {
    return Shelf.Kind.BY_CODE.stream().anyMatch(kind -> byBin.containsKey(kind.keyOf(bin)));
  }

  /** The shelf for a name of that bin's that is being recorded. */
  Shelf shelfOf(int bin, Shelf.Kind kind, long position, Stamp stamp) {
    Shelf shelf = byBin.get(kind.keyOf(bin));
    if (shelf == null) {
      shelf = keep(new Shelf(nextShelf++, bin, books.day(bin), kind));
      shelf.early = !guarded.getAsBoolean();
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
      names += shelf.kind == Shelf.Kind.MARKS ? 0 : 1;
    } else {
      before.names--;
    }
    return putter.begin(high, low, before != null, shelf.number);
  }

  /** Whether a row of that booking day, or of none, may have had a name that is forgotten. */
  boolean isBeforeHorizon(int day, boolean mayBeMirror) {
    return horizon.hides(day) || (mayBeMirror && ofMirrors.hides(day));
  }

  /** The days whose {@link FormerDays} may have outlasted the names that they mark. */
  IntSet markedDays() {
    return horizon.hides(Bins.UNDATED) ? markedDays : IntSet.of();
  }

  private void findMarkedDays() {
    markedDays =
        IntOpenHashSet.toSet(
            byNumber.values().stream()
                .filter(each -> each.kind == Shelf.Kind.MARKS)
                .mapToInt(each -> each.day));
  }

  NameCount count() {
    return new NameCount(names, limit, horizon.lastDay());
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

  /**
   * Forgets the oldest days while there are too many names, but none of the last three or later.
   */
  void keepWithinLimit(Stamp stamp) {
    if (names <= limit) return;
    int lastDay = dayOf(stamp) - (guarded.getAsBoolean() ? 3 : 0);
    List<Shelf> due = aged(each -> each.day <= lastDay && !awaitsBooking(each));
    for (Shelf shelf : due) {
      if (names > limit && shelf.kind == Shelf.Kind.MIRRORS) forget(shelf, stamp);
    }
    long mirrors =
        byNumber.values().stream()
            .filter(each -> each.kind == Shelf.Kind.MIRRORS)
            .mapToLong(each -> each.names)
            .sum();
    for (Shelf shelf : due) {
      if (names - mirrors > limit && shelf.kind != Shelf.Kind.MIRRORS) forget(shelf, stamp);
    }
  }

  /** For how many days after they came its rows may be booked, and would then count twice. */
  private int bookingLag(Shelf shelf) {
    return guarded.getAsBoolean() && shelf.day == Bins.UNDATED && !books.isErased(shelf.bin)
        ? BOOKED_WITHIN_DAYS
        : 0;
  }

  /** Forgetting it now would close days that are within the promised three. */
  private boolean awaitsBooking(Shelf shelf) {
    int lag = bookingLag(shelf);
    return lag > 0 && shelf.lastPosition > books.ages().olderThan(KEPT_MILLIS + lag * DAY_MILLIS);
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
    byBin.remove(shelf.kind.keyOf(shelf.bin));
    names -= shelf.kind == Shelf.Kind.MARKS ? 0 : shelf.names;
    publish();
    if (shelf.kind == Shelf.Kind.MARKS) findMarkedDays();
    if (shelf.names <= 0 || shelf.kind == Shelf.Kind.OFFSETS) return;
    Horizon moved = shelf.kind == Shelf.Kind.MIRRORS ? ofMirrors : horizon;
    if (shelf.day == Bins.UNDATED) {
      // A clock that was ahead when they came must not close the days until then.
      moved.closeUpTo(Math.min(shelf.loggedOn + bookingLag(shelf), dayOf(stamp) - 3));
    } else {
      moved.close(shelf.day);
    }
  }

  private Shelf keep(Shelf shelf) {
    byNumber.put(shelf.number, shelf);
    byBin.put(shelf.kind.keyOf(shelf.bin), shelf);
    if (shelf.kind == Shelf.Kind.MARKS && !markedDays.contains(shelf.day)) findMarkedDays();
    return shelf;
  }

  private static int dayOf(Stamp stamp) {
    return (int) Math.floorDiv(stamp.dateMillis(), DAY_MILLIS);
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarLong(limit).writeVarInt(nextShelf).writeVarInt(byNumber.size());
    for (Shelf shelf : byNumber.values()) {
      manifest.writeVarInt(shelf.number).writeVarInt(shelf.bin).writeSignedVarLong(shelf.day);
      if (guarded.getAsBoolean()) manifest.writeByte(shelf.kind.code + (shelf.early ? 0 : GUARDED));
      manifest.writeSignedVarLong(shelf.loggedOn).writeVarLong(shelf.lastPosition);
      manifest.writeVarLong(shelf.names);
    }
    horizon.write(manifest);
    if (guarded.getAsBoolean()) ofMirrors.write(manifest);
    table.checkpoint(folder, manifest);
  }

  /** Fills a new one from a checkpoint. */
  void restore(Path folder, ByteReader in) throws IOException {
    boolean hasKinds = guarded.getAsBoolean();
    limit = in.readVarLong();
    nextShelf = in.readVarInt();
    for (int left = in.readVarInt(); left > 0; left--) {
      int number = in.readVarInt();
      int bin = in.readVarInt();
      int day = (int) in.readSignedVarLong();
      int kind = hasKinds ? in.readByte() : Shelf.Kind.OWN.code;
      Shelf shelf = keep(new Shelf(number, bin, day, Shelf.Kind.BY_CODE.get(kind % GUARDED)));
      shelf.early = kind < GUARDED;
      shelf.loggedOn = (int) in.readSignedVarLong();
      shelf.lastPosition = in.readVarLong();
      shelf.names = in.readVarLong();
      names += shelf.kind == Shelf.Kind.MARKS ? 0 : shelf.names;
    }
    horizon.read(in);
    if (hasKinds) ofMirrors.read(in);
    table.restore(folder, in);
    publish();
  }

  @Override
  public void close() {
    table.close();
  }
}

package org.crosscut.ledger;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.base.codec.ByteWriter;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.RecordStore;
import org.crosscut.ledger.store.Records;
import org.crosscut.ledger.store.Scratch;

/**
 * The recent rows that have a time of day, filed under each of their accounts at this bank. They
 * are in the {@link Books} as well, so a row that is not here, or no longer, is known by its day.
 *
 * <p>A bin's rows are on one shelf. That goes when the bin is erased or folded, when its day is not
 * among the newest so many, or when it is proven to have been saved that long ago. A row that is
 * taken back leaves a second record, at second 0, which no row has.
 *
 * <pre>
 * key       = shard:8 line:23 isIn:1 second:17                 bits; of the account
 * note      = bank:8 role:2 scale:6 check:8 other:32           the value is the amount's units
 * TimedRows = days:varint newestDay:zigzag count:varint bin:varint{count} RecordStore
 * </pre>
 */
final class TimedRows implements AutoCloseable {
  static final int DEFAULT_DAYS = 14;

  /** Older days are folded. */
  static final int MOST_DAYS = 45;

  static final int TAKEN_BACK = 0;

  private static final int SECOND_BITS = 17;
  private static final int LINE_BITS = 23;
  private static final int SCALE_BITS = 6;

  /**
   * The other end of a payment.
   *
   * @param bank of a mirror's payer, or else 0
   * @param other an account's number, or a mirror's payer's tag, or 0 for a non-member's customer
   */
  record End(Role role, int bank, int other) {
    long note() {
      return note(role, bank, other);
    }

    private static long note(Role role, int bank, int other) {
      long note = (long) (role == Role.MIRROR ? bank : 0) << 48 | (long) role.code << 46;
      return note | (role.isOutside() ? 0 : Integer.toUnsignedLong(other));
    }

    /** The bits of a record's note that {@link #note()} has. */
    static long of(Records record) {
      return record.note() & ~(0x3fffL << 32);
    }

    static End ofNote(long note) {
      return new End(Role.of((int) (note >>> 46)), (int) (note >>> 48), (int) note);
    }
  }

  private final Books books;
  private final RecordStore store;
  private final Decimal shortened = new Decimal();

  /** The day of each bin that has a shelf. */
  private final Map<Integer, Integer> shelves = new TreeMap<>();

  private volatile int days = DEFAULT_DAYS;

  /** The latest day that had begun somewhere when a row of it came with a time. */
  private int newestDay = Bins.UNDATED;

  private boolean isUsed;
  private long agedUpTo = -1;

  TimedRows(Books books, Scratch scratch, int memtableRows) {
    this.books = books;
    store = new RecordStore(scratch, memtableRows);
  }

  static long key(int account, boolean isIn, int second) {
    long place = (long) (account % Snapshot.SHARDS) << LINE_BITS | account / Snapshot.SHARDS;
    return (place << 1 | (isIn ? 1 : 0)) << SECOND_BITS | second;
  }

  static int second(Records record) {
    return (int) record.key() & ((1 << SECOND_BITS) - 1);
  }

  static int check(Records record) {
    return (int) (record.note() >>> 32) & 0xff;
  }

  static BigDecimal amount(Records record) {
    int scale = (int) (record.note() >>> 40) & ((1 << SCALE_BITS) - 1);
    return BigDecimal.valueOf(record.value(), scale + Decimal.MIN_SCALE);
  }

  /** Whether a checkpoint must have it, and is then beyond release 0.6. */
  boolean isUsed() {
    return isUsed;
  }

  /** For any thread. */
  int days() {
    return days;
  }

  void keep(int newDays) {
    isUsed = true;
    days = newDays;
    forgetOld();
  }

  /** Whether the times of that bin's rows are kept. Ask before adding any. */
  boolean admits(int bin, Stamp stamp) {
    if (shelves.containsKey(bin)) return true;
    int day = books.day(bin);
    if (day == Bins.UNDATED || days == 0) return false;
    isUsed = true;
    if (day > newestDay && day <= Math.floorDiv(stamp.dateMillis(), Window.DAY_MILLIS) + 1) {
      newestDay = day;
      forgetOld();
    }
    if (isOld(bin)) return false;
    shelves.put(bin, day);
    return true;
  }

  boolean has(int bin) {
    return shelves.containsKey(bin);
  }

  /**
   * @param isLocal whether both accounts are at this bank
   * @param check tells equal payments apart, by a byte of their names
   */
  void add(
      int bin,
      int second,
      Role role,
      int payerBank,
      boolean isLocal,
      int payer,
      int payee,
      Decimal amount,
      int check) {
    Decimal kept = amount.isWide() ? shortened.setWithoutTrailingZeros(amount) : amount;
    if (kept.isWide()) return;
    long rest = (long) (kept.scale() - Decimal.MIN_SCALE) << 40 | (long) check << 32;
    if (role.knowsPayer()) {
      store.add(bin, key(payer, false, second), End.note(role, 0, payee) | rest, kept.units());
    }
    if (isLocal || !role.knowsPayer()) {
      long note = End.note(role, payerBank, payer) | rest;
      store.add(bin, key(payee, true, second), note, kept.units());
    }
  }

  /** After each entry's stamp. */
  void age() {
    long upTo = books.ages().olderThan(days * Window.DAY_MILLIS);
    if (upTo != agedUpTo) forgetOld();
    agedUpTo = upTo;
  }

  void forgetOld() {
    for (int bin : shelves.keySet().stream().filter(this::isOld).toList()) {
      shelves.remove(bin);
      store.forget(bin);
    }
  }

  private boolean isOld(int bin) {
    return days == 0
        || books.isErased(bin)
        || books.isFolded(bin)
        || books.day(bin) < (long) newestDay - days
        || books.lastPosition(bin) <= books.ages().olderThan(days * Window.DAY_MILLIS);
  }

  /** The day of each bin that has a shelf. */
  Map<Integer, Integer> shelves() {
    return Map.copyOf(shelves);
  }

  RecordStore.Reading open(int account) {
    return store.open(key(account, false, 0), key(account, true, 0) + (1 << SECOND_BITS));
  }

  boolean compact() {
    return store.compact();
  }

  void checkpoint(Path folder, ByteWriter manifest) throws IOException {
    manifest.writeVarInt(days).writeSignedVarLong(newestDay).writeVarInt(shelves.size());
    shelves.keySet().forEach(manifest::writeVarInt);
    store.checkpoint(folder, manifest);
  }

  /** Fills a new one from a checkpoint, after the books. */
  void restore(Path folder, ByteReader manifest) throws IOException {
    isUsed = true;
    days = manifest.readVarInt();
    newestDay = (int) manifest.readSignedVarLong();
    for (int left = manifest.readVarInt(); left > 0; left--) {
      int bin = manifest.readVarInt();
      shelves.put(bin, books.day(bin));
    }
    store.restore(folder, manifest);
  }

  @Override
  public void close() {
    store.close();
  }
}

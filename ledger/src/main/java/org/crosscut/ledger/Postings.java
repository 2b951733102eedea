package org.crosscut.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosscut.base.codec.ByteReader;
import org.crosscut.ledger.SavedNames.Shelf;
import org.crosscut.ledger.rows.Digests;
import org.crosscut.ledger.rows.Facts;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Extent;
import org.jspecify.annotations.Nullable;

/**
 * The apply thread's inner loop: enters one batch's rows in the {@link Books}, takes corrected ones
 * out, and keeps every count and total in step with that.
 */
final class Postings {
  /** Enough for the cache misses of their accounts to overlap, and few enough to stay in it. */
  private static final int BLOCK_ROWS = 1 << 9;

  /** Registers for one block, which the ledger keeps from batch to batch. */
  static final class Block {
    private final Transfer[] rows =
        Stream.generate(Transfer::new).limit(BLOCK_ROWS).toArray(Transfer[]::new);

    /** The start and end of each account that is to be numbered. */
    private final int[] ranges = new int[4 * BLOCK_ROWS];

    /** The accounts that are yet to be marked as in use. */
    private final int[] unmarked = new int[2 * BLOCK_ROWS];
  }

  /** Hears of each row that is added, with the number or the tag of each account. */
  interface Added {
    void added(Transfer row, int bin, int payer, int payee);
  }

  /** Some rows, and the range of their accounts' arrivals. */
  private static final class Rows {
    long count;
    long lowest = Long.MAX_VALUE;
    long highest;

    void add(long one, long other) {
      count++;
      lowest = Math.min(lowest, Math.min(one, other));
      highest = Math.max(highest, Math.max(one, other));
    }
  }

  /** What the batch adds to one booking day. The sum is that of the owned rows. */
  private static final class Day {
    final int day;
    final int bin;
    final Decimal sum = new Decimal();
    final Rows owned = new Rows();
    final Rows outside = new Rows();
    final boolean isAhead;
    boolean keepsTimes;

    Day(int day, int bin, boolean isAhead) {
      this.day = day;
      this.bin = bin;
      this.isAhead = isAhead;
    }
  }

  private final LedgerState state;
  private final Books books;
  private final Extent order;
  private final Batch batch;
  private final long position;
  private final Stamp stamp;
  private final Int2ObjectMap<Day> days = new Int2ObjectLinkedOpenHashMap<>();
  private final Peers.Changes peers;
  private final Digests digests = new Digests();
  private final boolean isArmed;
  private int unmarked;
  private @Nullable Day lastDay;
  private int lastKey;
  private final Map<Shelf.Kind, Shelf> lastShelves = new EnumMap<>(Shelf.Kind.class);

  Postings(LedgerState state, Batch batch, long position, Stamp stamp) {
    this.state = state;
    this.batch = batch;
    this.position = position;
    this.stamp = stamp;
    books = state.books;
    isArmed = !state.bell.isSilent();
    order = books.accounts().extent();
    state.peers.extendTo(batch.banks());
    peers = state.peers.new Changes();
  }

  /** The bin that a row of that day now goes to. */
  int bin(int day) {
    return day(day).bin;
  }

  /** The shelf for a name that is recorded now, of a row in that bin. */
  Shelf shelf(int bin, Role role) {
    return shelf(bin, role == Role.MIRROR && batch.guarded() ? Shelf.Kind.MIRRORS : Shelf.Kind.OWN);
  }

  Shelf shelf(int bin, Shelf.Kind kind) {
    Shelf last = lastShelves.get(kind);
    if (last == null || last.bin != bin) {
      last = state.names.shelfOf(bin, kind, position, stamp);
      lastShelves.put(kind, last);
    }
    return last;
  }

  private Day day(int day) {
    if (lastDay == null || lastKey != day) {
      markAccounts();
      lastDay = days.computeIfAbsent(day, this::open);
      lastKey = day;
    }
    return lastDay;
  }

  private Day open(int day) {
    int bin = books.bin(position, stamp, day);
    // Release 0.5 gave even an empty bin its group, whose end then called for a sweep.
    if (!batch.guarded()) {
      var _ = books.accountsOf(bin);
    }
    Day opened = new Day(day, bin, batch.guarded() && books.isBookedAhead(bin));
    opened.keepsTimes = batch.hasTimes() && state.timed.admits(bin, stamp);
    // This day may have made an earlier one too old.
    if (opened.keepsTimes)
      days.values().forEach(each -> each.keepsTimes &= state.timed.has(each.bin));
    return opened;
  }

  /** An undated bin that is not today's. Its key is one that no booking day can have. */
  private Day earlier(int bin) {
    int key = Bins.UNDATED + 1 + bin;
    days.computeIfAbsent(key, _ -> new Day(Bins.UNDATED, bin, false));
    return day(key);
  }

  private void use(Day day, int account, int rows) {
    if (!day.isAhead || !books.ahead().add(day.bin, account, rows))
      state.block.unmarked[unmarked++] = account;
  }

  /** Adds so many copies of each row of the batch, once {@code amend} has seen it. */
  void addAll(int[] copies, Consumer<Transfer> amend, Added added) {
    Transfer[] block = state.block.rows;
    int[] ranges = state.block.ranges;
    ByteReader in = new ByteReader(batch.rows());
    for (int index = 0; index < copies.length; ) {
      int rows = 0;
      int accounts = 0;
      for (; rows < block.length && index < copies.length; index++) {
        Transfer row = block[rows].read(batch.rows(), in, index);
        if (copies[index] == 0) continue;
        rows++;
        if (row.role.knowsPayer() && row.number(row.payerAt) < 0) {
          row.mark(row.payerAt, ranges, accounts++);
        }
        if (row.role.knowsPayee() && row.number(row.payeeAt) < 0) {
          row.mark(row.payeeAt, ranges, accounts++);
        }
      }
      addBlock(rows, books.intern(batch.rows(), ranges, accounts), copies, amend, added);
      markAccounts();
    }
  }

  private void addBlock(
      int rows, int[] numbers, int[] copies, Consumer<Transfer> amend, Added added) {
    for (int at = 0, next = 0; at < rows; at++) {
      Transfer row = state.block.rows[at];
      int payer = row.role.knowsPayer() ? row.number(row.payerAt) : row.tag(row.payerAt);
      int payee = row.role.knowsPayee() ? row.number(row.payeeAt) : row.tag(row.payeeAt);
      if (row.role.knowsPayer() && payer < 0) payer = numbers[next++];
      if (row.role.knowsPayee() && payee < 0) payee = numbers[next++];
      amend.accept(row);
      Day day = row.bin < 0 ? day(row.day) : earlier(row.bin);
      if (row.role.knowsPayer()) use(day, payer, copies[row.index]);
      if (row.role.knowsPayee()) use(day, payee, copies[row.index]);
      for (int left = copies[row.index]; left > 0; left--) {
        add(row, day, payer, payee);
      }
      added.added(row, day.bin, payer, payee);
    }
  }

  /** In a loop of its own, since each mark misses the cache. */
  private void markAccounts() {
    if (lastDay == null || unmarked == 0) return;
    BitSet accounts = books.accountsOf(lastDay.bin);
    for (int at = 0; at < unmarked; at++) accounts.set(state.block.unmarked[at]);
    unmarked = 0;
  }

  private void add(Transfer row, Day day, int payer, int payee) {
    Decimal amount = row.amount;
    if (row.role == Role.OWNED) {
      day.owned.add(order.arrival(payer), order.arrival(payee));
      day.sum.add(amount);
    }
    if (row.role.isOutside()) {
      long own = order.arrival(row.role.knowsPayer() ? payer : payee);
      if (batch.guarded()) day.outside.add(own, own);
      state.ways.addOutside(batch.guarded());
    } else {
      boolean crosses = row.bank(row.payerAt) != row.bank(row.payeeAt);
      peers.count(row.role, row.otherBank(), 1, amount, crosses ? row.payeeDigest(digests) : 0);
    }
    if (!weighs(row.role, payer, payee, amount)) return;
    switch (row.role) {
      case OWNED -> books.addOwned(day.bin, payer, payee, amount);
      case MIRROR -> books.addMirror(day.bin, row.otherBank(), payer, payee, amount);
      case TO_OUTSIDER -> books.addOutside(day.bin, payer, false, amount);
      case FROM_OUTSIDER -> books.addOutside(day.bin, payee, true, amount);
    }
    if (isArmed) ring(row.role, payer, payee);
    if (day.keepsTimes) addTime(row, day.bin, payer, payee);
  }

  private void addTime(Transfer row, int bin, int payer, int payee) {
    int second = batch.second(row.index);
    if (second == Facts.NO_TIME) return;
    int bank = row.bank(row.payerAt);
    boolean isLocal = row.role == Role.OWNED && bank == row.bank(row.payeeAt);
    state.timed.add(bin, second, row.role, bank, isLocal, payer, payee, row.amount, row.check);
  }

  private void ring(Role role, int payer, int payee) {
    if (role.knowsPayer()) state.bell.ring(payer);
    if (role.knowsPayee()) state.bell.ring(payee);
  }

  /** Takes a saved payment out of its own bin, so that it leaves a window exactly. */
  void remove(int bin, SavedRow row, int payerBank) {
    remove(bin, row, payerBank, 0);
  }

  /** The same for one that was added with that {@link Transfer#check}. */
  void remove(int bin, SavedRow row, int payerBank, int check) {
    if (row.role().knowsPayer()) books.ahead().remove(bin, row.payer());
    if (row.role().knowsPayee()) books.ahead().remove(bin, row.payee());
    BigDecimal negative = row.amount().toBigDecimal().negate();
    if (row.role() == Role.OWNED) {
      books.count(bin, -1, negative);
    }
    if (!row.role().isOutside()) {
      Accounts accounts = books.accounts();
      int bank = row.role() == Role.OWNED ? accounts.bank(row.payee()) : payerBank;
      byte[] payee = accounts.name(row.payee());
      peers.count(
          row.role(), bank, -1, new Decimal().set(negative), digests.of(payee, 0, payee.length));
    }
    if (!weighs(row.role(), row.payer(), row.payee(), row.amount())) return;
    switch (row.role()) {
      case OWNED -> books.removeOwned(bin, row.payer(), row.payee(), row.amount());
      case MIRROR -> books.removeMirror(bin, payerBank, row.payer(), row.payee(), row.amount());
      case TO_OUTSIDER -> books.removeOutside(bin, row.payer(), false, row.amount());
      case FROM_OUTSIDER -> books.removeOutside(bin, row.payee(), true, row.amount());
    }
    ring(row.role(), row.payer(), row.payee());
    if (state.timed.has(bin)) removeTime(bin, row, payerBank, check);
  }

  private void removeTime(int bin, SavedRow row, int payerBank, int check) {
    Accounts accounts = books.accounts();
    boolean isLocal =
        row.role() == Role.OWNED && accounts.bank(row.payer()) == accounts.bank(row.payee());
    state.timed.add(
        bin,
        TimedRows.TAKEN_BACK,
        row.role(),
        payerBank,
        isLocal,
        row.payer(),
        row.payee(),
        row.amount(),
        check);
  }

  /** Self-transfers and zero amounts are counted, and are in no sum. */
  private static boolean weighs(Role role, int payer, int payee, Decimal amount) {
    return amount.signum() != 0 && (role != Role.OWNED || payer != payee);
  }

  /** After the last row. */
  void finish() {
    for (Day day : days.values()) {
      if (day.owned.count > 0) books.count(day.bin, day.owned.count, day.sum.toBigDecimal());
      recordWay(day, day.owned, 0);
      recordWay(day, day.outside, batch.banks());
    }
    peers.publish();
    state.names.publish();
  }

  private void recordWay(Day day, Rows rows, int outsideOf) {
    if (rows.count == 0) return;
    String source = batch.sender().source();
    state.ways.add(
        new Ways.Use(
            day.day,
            batch.way(),
            source,
            rows.count,
            rows.lowest,
            rows.highest,
            day.bin,
            outsideOf,
            !batch.guarded()));
    if (batch.file() == null) state.ways.addFeed(source, batch.way());
  }
}

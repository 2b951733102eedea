package org.crosscut.ledger;

import static java.util.Objects.requireNonNull;
import static org.crosscut.ledger.Bins.UNDATED;
import static org.crosscut.ledger.Bookkeeper.DAY;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosscut.base.Weighting;
import org.crosscut.graph.EdgeList;
import org.crosscut.ledger.store.Decimal;
import org.crosscut.ledger.store.Run;
import org.crosscut.ledger.store.Sums;
import org.crosscut.ledger.store.Tally;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every snapshot equals a plain list of rows, under random merges, corrections, windows, folds and
 * restores. The model knows no bins. Batches come at noon and cuts at dusk, so every age is clear.
 */
class BooksModelTest {
  /** Accounts lie in so many shards, so that a check need not read them all. */
  private static final int SHARDS_USED = 3;

  private enum Kind {
    OWNED,
    MIRROR,
    PAID_OUTSIDE,
    RECEIVED_OUTSIDE
  }

  /** {@code other} is a payee, or gives a mirror's bank and tag. */
  private record Pair(Kind kind, int account, int other) {}

  private record OnDay(Pair pair, int day) {}

  private static final class Row {
    final Pair pair;
    final BigDecimal amount;
    int day;
    int loggedDay;
    int bin;
    boolean folded;
    boolean published;
    boolean removed;

    Row(Pair pair, BigDecimal amount) {
      this.pair = pair;
      this.amount = amount;
    }
  }

  private record Expected(Map<OnDay, Ring.Sum> sums, long transfers, BigDecimal amount) {}

  private final List<Row> rows = new ArrayList<>();
  private final List<Row> erased = new ArrayList<>();
  private final TreeMap<Long, Expected> held = new TreeMap<>();

  private final Random random = new Random(0);
  private Bookkeeper bank;
  private boolean windowed = true;
  private int foldedRows;

  /** The last pin's mark, and its settled sums. */
  private byte[] mark = {};

  private final Map<Pair, Ring.Sum> settled = new HashMap<>();
  private int foldedCuts;

  private Path folder;

  @BeforeEach
  void open(@TempDir Path temporary) throws IOException {
    folder = temporary;
    bank = new Bookkeeper(folder, 17);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everySnapshotEqualsAPlainList(int seed) throws IOException {
    random.setSeed(seed);
    try (Bookkeeper _ = bank) {
      // No window comes long enough for days to fold, and then a window for long enough to erase.
      for (int day = 0, window = 0; day < 75; day++) {
        if (day % 15 == 0) {
          window = (day / 15 + seed) % 3 == 0 ? 3 + random.nextInt(8) : random.nextInt(2) * 60;
        }
        for (int batches = random.nextInt(3); batches >= 0; batches--) {
          if (mark.length == 0 || (day + batches) % 4 == 0) pin(window, day % 8 < 4);
          batch();
        }
        bank.pass(DAY / 4);
        if (random.nextInt(5) > 0) cut(day < 20 && seed % 2 == 0 ? 0 : window);
        if (random.nextInt(10) == 0) bank.restart();
        if (random.nextInt(4) == 0) bank.compactedBytes();
        held.forEach(
            (round, expected) -> check(requireNonNull(bank.books.snapshot(round)), expected));
        while (held.size() > random.nextInt(3)) bank.books.release(held.pollFirstEntry().getKey());
        bank.pass(3 * DAY / 4);
      }
    }
    assertTrue(!erased.isEmpty() && (foldedRows > 0 || seed % 2 == 1), "too tame");
    assertTrue(foldedCuts >= 10, foldedCuts + " cuts had a tail");
  }

  /** One that is {@code late} takes the next day to begin soon, and so sets its leavers aside. */
  private void pin(int window, boolean late) throws IOException {
    long now = late ? (bank.today() + 1) * DAY - 1 : bank.nowMillis;
    Books books = bank.books;
    try (Pin pin =
        books
            .pins()
            .pin(
                folder.resolve("tails"), bank.position, now, window, List.of(), books.accounts())) {
      mark = pin.mark();
      settled.clear();
      for (int shard = 0; shard < SHARDS_USED; shard++)
        readOwned(pin.settled().shard(shard), settled);
      Tail.setAside(
          mark, folder.resolve("aside"), pin.leaving().stream().toArray(ShardSource[]::new));
      books.pins().dropTailBefore(mark);
    }
  }

  private static void readOwned(Shard shard, Map<Pair, Ring.Sum> into) {
    for (Sums sums = shard.sums(); sums.next(); ) {
      Pair pair = new Pair(Kind.OWNED, shard.account(Run.major(sums.key())), Run.minor(sums.key()));
      into.put(pair, new Ring.Sum(sums.amount().toBigDecimal(), sums.payments()));
    }
  }

  /** Wherever a cut offers a tail, the pin and that tail are the cut. */
  private void checkTail(Snapshot cut) {
    byte[] list = cut.tailSince(mark);
    if (list.length == 0) return;
    foldedCuts++;
    Map<Pair, Ring.Sum> folded = new HashMap<>(settled);
    Tail tail = new Tail(list, folder.resolve("aside"));
    for (int part = 0; part < tail.parts(); part++) {
      tail.read(
          part,
          (payer, payee, sum, tally) ->
              folded.merge(
                  new Pair(Kind.OWNED, payer, payee),
                  new Ring.Sum(sum.toBigDecimal(), Tally.payments(tally)),
                  Ring.Sum::plus));
    }
    Map<Pair, Ring.Sum> fresh = new HashMap<>();
    for (int shard = 0; shard < SHARDS_USED; shard++) readOwned(cut.shard(shard), fresh);
    fresh.values().removeIf(Ring.Sum.ZERO::equals);
    folded.values().removeIf(Ring.Sum.ZERO::equals);
    assertEquals(fresh, folded);
  }

  private void batch() {
    Stamp stamp = bank.entry();
    // Each day has an undated owned row, which makes plain when a day's undated rows leave.
    add(stamp, Kind.OWNED, UNDATED);
    for (int left = random.nextInt(25); left > 0; left--) {
      int choice = random.nextInt(10);
      if (choice == 0) {
        Row gone = rows.get(random.nextInt(rows.size()));
        change(gone, -1);
        // An undated row that is taken out still dates its day.
        gone.removed = true;
      } else if (choice == 1 && !erased.isEmpty()) {
        change(erased.get(random.nextInt(erased.size())), -1);
      } else {
        int back = random.nextInt(3) == 0 ? random.nextInt(-4, 100) : random.nextInt(3);
        add(stamp, Kind.values()[random.nextInt(4)], choice == 2 ? UNDATED : bank.today() - back);
      }
    }
  }

  private void add(Stamp stamp, Kind kind, int day) {
    int account = random.nextInt(SHARDS_USED) + Snapshot.SHARDS * random.nextInt(2) * 8_000_000;
    int other =
        kind == Kind.OWNED
            ? 5 + random.nextInt(3)
            : kind == Kind.MIRROR ? -1 - random.nextInt(3) : 0;
    BigDecimal amount =
        random.nextInt(30) == 0
            ? new BigDecimal("1e25").setScale(2)
            : BigDecimal.valueOf(random.nextInt(-3, 9), random.nextInt(3));
    Row row = new Row(new Pair(kind, account, other), amount);
    row.day = day;
    row.loggedDay = bank.today();
    row.folded = day == UNDATED && !windowed;
    row.bin = bank.books.bin(bank.position, stamp, day);
    rows.add(row);
    change(row, 1);
  }

  private void change(Row row, int sign) {
    if (row.removed) return;
    Books books = bank.books;
    Decimal amount = new Decimal().set(row.amount);
    int account = row.pair.account;
    int other = row.pair.other;
    boolean incoming = row.pair.kind == Kind.RECEIVED_OUTSIDE;
    if (row.pair.kind == Kind.OWNED) {
      if (sign > 0) books.addOwned(row.bin, account, other, amount);
      else books.removeOwned(row.bin, account, other, amount);
      books.count(row.bin, sign, row.amount.multiply(BigDecimal.valueOf(sign)));
    } else if (row.pair.kind == Kind.MIRROR) {
      if (sign > 0) books.addMirror(row.bin, other & 0xff, other, account, amount);
      else books.removeMirror(row.bin, other & 0xff, other, account, amount);
    } else {
      if (sign > 0) books.addOutside(row.bin, account, incoming, amount);
      else books.removeOutside(row.bin, account, incoming, amount);
    }
  }

  private void cut(int window) {
    bank.cut(window);
    windowed = window > 0;
    if (!windowed) fold();
    int today = bank.today();
    Predicate<Row> out =
        withItsFold(row ->
            row.day == UNDATED
                ? row.published && today - row.loggedDay >= window
                : row.day < today - window);
    Predicate<Row> gone =
        out.and(withItsFold(row -> today - Math.max(row.loggedDay, row.day) >= window));
    rows.forEach(row -> assertEquals(windowed && gone.test(row), bank.books.isErased(row.bin)));
    held.put(bank.round, expect(rows.stream().filter(row -> !windowed || !out.test(row)).toList()));
    rows.removeIf(row -> windowed && gone.test(row) && erased.add(row));
    if (random.nextInt(4) > 0) {
      bank.published();
      rows.forEach(row -> row.published = true);
    }
    checkPaid();
  }

  private void fold() {
    int today = bank.today();
    List<Integer> days =
        rows.stream()
            .map(row -> row.day)
            .filter(day -> day != UNDATED && day <= today)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    for (Row row : rows) {
      boolean old = row.day != UNDATED && days.indexOf(row.day) >= 45 && today - row.loggedDay >= 7;
      row.folded |= row.day == UNDATED || old;
      foldedRows += old ? 1 : 0;
    }
  }

  /** What holds of a folded row only if it holds of all that are folded with it. */
  private Predicate<Row> withItsFold(Predicate<Row> test) {
    boolean dated = rows.stream().filter(row -> row.folded && row.day != UNDATED).allMatch(test);
    boolean undated = rows.stream().filter(row -> row.folded && row.day == UNDATED).allMatch(test);
    return row -> !row.folded ? test.test(row) : row.day == UNDATED ? undated : dated;
  }

  private static Expected expect(List<Row> visible) {
    List<Row> seen = visible.stream().filter(row -> !row.removed).toList();
    Map<OnDay, Ring.Sum> sums = new HashMap<>();
    for (Row row : seen) {
      Ring.Sum one = new Ring.Sum(row.amount, Math.max(0, row.amount.signum()));
      sums.merge(new OnDay(row.pair, row.folded ? UNDATED : row.day), one, Ring.Sum::plus);
    }
    sums.values().removeIf(Ring.Sum.ZERO::equals);
    List<BigDecimal> owned =
        seen.stream().filter(row -> row.pair.kind == Kind.OWNED).map(row -> row.amount).toList();
    return new Expected(
        sums, owned.size(), owned.stream().reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  private void checkPaid() {
    Map<Pair, Ring.Sum> paid = positiveTotals(expect(rows));
    int[] payers = {0, 1, 2, 0, 3, -1};
    int[] payees = {5, 6, 7, 7, 5, 5};
    boolean[] expected = new boolean[payers.length];
    for (int i = 0; i < payers.length; i++) {
      expected[i] = paid.containsKey(new Pair(Kind.OWNED, payers[i], payees[i]));
    }
    assertArrayEquals(expected, bank.books.paid(payers, payees).get());
  }

  private static Map<Pair, Ring.Sum> positiveTotals(Expected expected) {
    Map<Pair, Ring.Sum> totals = new HashMap<>();
    expected.sums.forEach((at, sum) -> totals.merge(at.pair, sum, Ring.Sum::plus));
    totals.values().removeIf(sum -> sum.amount().signum() <= 0);
    return totals;
  }

  private void check(Snapshot cut, Expected expected) {
    checkTail(cut);
    assertEquals(expected.transfers, cut.transfers());
    assertEquals(0, expected.amount.compareTo(cut.amount()));
    Map<OnDay, Ring.Sum> byDay = new HashMap<>();
    Map<Pair, Ring.Sum> totals = new HashMap<>();
    for (int shard = 0; shard < SHARDS_USED; shard++) {
      readDays(cut.shard(shard), cut.mirrors(shard), byDay);
      readTotals(cut, shard, totals);
    }
    byDay.values().removeIf(Ring.Sum.ZERO::equals);
    Map<OnDay, Ring.Sum> ofPairs = new HashMap<>(expected.sums);
    ofPairs.keySet().removeIf(at -> at.pair.other == 0);
    assertEquals(ofPairs, byDay);
    assertEquals(positiveTotals(expected), totals);
  }

  private static void readDays(Shard owned, Shard mirrors, Map<OnDay, Ring.Sum> into) {
    DaySums sums = new DaySums();
    sums.readOwned(owned, () -> readDays(sums, into));
    sums.readMirrors(mirrors, () -> readDays(sums, into));
  }

  private static void readDays(DaySums sums, Map<OnDay, Ring.Sum> into) {
    for (int at = 0; at < sums.pairs(); at++) {
      if (sums.isIncoming(at)) assertEquals(sums.other(at) & 0xff, sums.payerBank(at));
      Pair pair =
          new Pair(
              sums.isIncoming(at) ? Kind.MIRROR : Kind.OWNED, sums.account(at), sums.other(at));
      for (int i = sums.firstSum(at); i < sums.firstSum(at + 1); i++) {
        into.put(
            new OnDay(pair, sums.day(i)),
            new Ring.Sum(sums.amount(i).toBigDecimal(), sums.payments(i)));
      }
    }
  }

  private static void readTotals(Snapshot cut, int shard, Map<Pair, Ring.Sum> into) {
    int[] accounts = {shard, shard + Snapshot.SHARDS * 8_000_000};
    List<Shards.Total> paid = Shards.paidBy(cut.shard(shard), Shards.Wanted.among(accounts));
    EdgeList edges = Shards.decode(cut.shard(shard), Weighting.AMOUNT);
    assertEquals(paid.size(), edges.size());
    assertEquals(paid.size(), edges.from().length, "memory follows pairs, not their days");
    for (int i = 0; i < paid.size(); i++) {
      into.put(new Pair(Kind.OWNED, edges.from()[i], edges.to()[i]), paid.get(i).sum());
      assertEquals((float) paid.get(i).sum().amount().doubleValue(), edges.weight()[i]);
    }
    for (Shards.Received one : Shards.mirroredTo(cut.mirrors(shard), Shards.Wanted.ALL)) {
      into.put(new Pair(Kind.MIRROR, one.account(), (byte) one.bank()), one.sum());
    }
    for (Shards.Outside one : Shards.outside(cut.outside(shard), Shards.Wanted.ALL)) {
      into.put(new Pair(Kind.PAID_OUTSIDE, one.account(), 0), one.paid());
      into.put(new Pair(Kind.RECEIVED_OUTSIDE, one.account(), 0), one.received());
    }
    into.entrySet()
        .removeIf(each ->
            each.getValue().equals(Ring.Sum.ZERO)
                || isOverReversed(each.getKey(), each.getValue()));
  }

  private static boolean isOverReversed(Pair pair, Ring.Sum sum) {
    return (pair.kind == Kind.PAID_OUTSIDE || pair.kind == Kind.RECEIVED_OUTSIDE)
        && sum.amount().signum() < 0;
  }
}

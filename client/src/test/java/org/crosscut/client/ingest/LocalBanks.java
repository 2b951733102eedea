package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Accounts;
import org.crosscut.ledger.Clocks;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.ledger.Preview;
import org.crosscut.ledger.Receipt;
import org.crosscut.ledger.Shards;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Stamp;
import org.crosscut.ledger.Terms;

/** Real ledgers of the banks "a" and "b", with no log and no network. */
final class LocalBanks implements AutoCloseable {
  static final List<String> NAMES = List.of("a", "b");

  private static final List<String> WITH_THIRD = List.of("a", "b", "c");

  private final Path folder;
  private final List<One> banks = new ArrayList<>();
  private List<String> members = NAMES;
  private volatile Instant now = Instant.parse("2027-03-01T06:00:00Z");

  /** Of all cuts; 0 for none. */
  int windowDays;

  LocalBanks(Path folder) {
    this.folder = folder;
    banks.addAll(List.of(new One(folder, NAMES, 0), new One(folder, NAMES, 1)));
  }

  /** Has the bank "c" join, or leave again. */
  void seatThird(boolean joins) {
    if (joins) banks.add(new One(folder, WITH_THIRD, 2));
    members = joins ? WITH_THIRD : NAMES;
    banks.forEach(bank -> bank.ledger.seat(WITH_THIRD, joins ? Set.of() : Set.of(2)));
  }

  /** From now on, files leave this bank as they would if it failed once all others had saved. */
  void ignoreBatchesAt(int failing) {
    banks.forEach(bank -> bank.ignores = bank.index == failing);
  }

  /**
   * From now on, each bank saves only a part of a file, as if it had many batches and its load were
   * killed. A seed of 0 ends that.
   */
  void killLoads(long seed) {
    banks.forEach(bank -> bank.killSeed = seed);
  }

  /** Publishes a round, and lets time pass. */
  void passNight(Duration time) {
    for (One one : banks) {
      long round = one.cut();
      one.ledger.published(round);
      one.ledger.release(round);
    }
    now = now.plus(time);
  }

  /** Loads are ordered by when they began. */
  private synchronized void tick() {
    now = now.plusMillis(1);
  }

  LocalDate today() {
    return LocalDate.ofInstant(now, ZoneOffset.UTC);
  }

  /** {@code beforeSave} hears of each batch's bank, and may throw or do something first. */
  Ingest.Totals ingest(
      Path file,
      InputOptions options,
      String loadId,
      Doubts doubts,
      String source,
      IntConsumer beforeSave) {
    try (Ingest ingest =
        Ingest.check(TransferInput.open(file, options, members), loadId, Reporter.SILENT)) {
      return ingest.send(bank -> new Line(banks.get(bank), beforeSave), List::of, doubts, source);
    }
  }

  /** As {@code run} would. */
  Ingest.Totals ingestOnly(Path input) {
    TransferInput transfers = TransferInput.open(input, InputOptions.DEFAULT, NAMES);
    try (Ingest ingest = Ingest.checkAsOnlyLoad(transfers, "", Reporter.SILENT, _ -> {})) {
      return ingest.send(
          bank -> new Line(banks.get(bank), _ -> {}),
          List::of,
          Doubts.REFUSE,
          Ingest.DEFAULT_SOURCE);
    }
  }

  /** As a feed would. */
  Receipt post(int bank, String key, String csv) {
    return banks.get(bank).intake.submit(key, csv.getBytes(UTF_8), Terms.NONE);
  }

  Ledger ledger(int bank) {
    return banks.get(bank).ledger;
  }

  Receipt post(int bank, String key, String csv, Map<String, String> headers) {
    return banks.get(bank).intake.submit(key, csv.getBytes(UTF_8), Terms.of(headers));
  }

  /** What a round would read: the sum of each owned pair, by "payer,bank,payee". */
  Map<String, BigDecimal> pairs(int bank) {
    return atCut(bank, LocalBanks::pairsOf);
  }

  private <T> T atCut(int bank, Function<Snapshot, T> reader) {
    One one = banks.get(bank);
    long round = one.cut();
    T read = reader.apply(one.ledger.snapshot(round));
    one.ledger.release(round);
    return read;
  }

  /** The sum of a bank's totals with non-members. */
  BigDecimal outside(int bank, boolean received) {
    return atCut(
        bank,
        snapshot ->
            IntStream.range(0, Snapshot.SHARDS)
                .mapToObj(shard -> Shards.outside(snapshot.outside(shard), Shards.Wanted.ALL))
                .flatMap(List::stream)
                .map(total -> (received ? total.received() : total.paid()).amount())
                .reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  /** To members and to others. */
  BigDecimal paid(int bank) {
    return atCut(bank, Snapshot::amount).add(outside(bank, false));
  }

  private static Map<String, BigDecimal> pairsOf(Snapshot snapshot) {
    Accounts accounts = snapshot.accounts();
    Map<String, BigDecimal> sums = new HashMap<>();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      for (Shards.Total pair : Shards.paidBy(snapshot.shard(shard), Shards.Wanted.ALL)) {
        String payer = new String(accounts.name(pair.account()), UTF_8);
        String payee = new String(accounts.name(pair.other()), UTF_8);
        sums.put(
            String.join(",", payer, WITH_THIRD.get(accounts.bank(pair.other())), payee),
            pair.sum().amount().stripTrailingZeros());
      }
    }
    return sums;
  }

  /** Lets a week pass at a bank that has no room for names. */
  void forgetNames(int bank) {
    One one = banks.get(bank);
    one.intake.limitNames(0);
    long week = Duration.ofDays(7).toMillis();
    Stamp later = new Stamp(now.toEpochMilli() + week, one.position, week);
    one.ledger.cut(1, ++one.position, later, 0, new Clocks(later.dateMillis(), 0));
    one.ledger.published(1);
    one.ledger.release(1);
    one.intake.limitNames(0);
  }

  List<PeerTotals> totals(int bank) {
    return banks.get(bank).ledger.totals();
  }

  /** Of all banks' own rows. */
  long transfers() {
    return banks.stream()
        .flatMap(bank -> bank.ledger.totals().stream())
        .mapToLong(PeerTotals::ownedRows)
        .sum();
  }

  BigDecimal amount() {
    return banks.stream()
        .flatMap(bank -> bank.ledger.totals().stream())
        .map(PeerTotals::ownedAmount)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  @Override
  public void close() {
    banks.forEach(bank -> bank.ledger.close());
  }

  private final class One {
    final int index;
    final Ledger ledger;
    final Intake intake;
    private long position;
    private volatile boolean ignores;
    private volatile long killSeed;

    One(Path folder, List<String> names, int index) {
      this.index = index;
      ledger = new Ledger(folder.resolve("bank" + index), names, index, () -> now);
      intake = new Intake(ledger, this::append);
    }

    private long cut() {
      long round = ++position;
      Stamp stamp = ledger.stamp();
      ledger.cut(round, round, stamp, windowDays, ledger.clocks(stamp.dateMillis()));
      return round;
    }

    private byte[] savedPart(byte[] csv) {
      if (killSeed == 0) return csv;
      SplittableRandom random = new SplittableRandom(killSeed + index);
      List<String> lines = new ArrayList<>(new String(csv, UTF_8).lines().toList());
      int from = random.nextInt(1, lines.size() + 1);
      lines.subList(from, random.nextInt(from, lines.size() + 1)).clear();
      return (String.join("\n", lines) + "\n").getBytes(UTF_8);
    }

    private synchronized CompletableFuture<byte[]> append(byte[] entry) {
      tick();
      return CompletableFuture.completedFuture(ledger.apply(++position, entry));
    }
  }

  private record Line(One bank, IntConsumer beforeSave) implements Bank {
    @Override
    public Holdings holdings() {
      return bank.ledger.holdings();
    }

    @Override
    public Preview preview(byte[] csv, Map<String, String> headers, boolean checkReversals) {
      return apart(() -> bank.intake.preview(csv, Terms.of(headers), checkReversals));
    }

    @Override
    public Receipt save(String key, byte[] csv, Map<String, String> headers) {
      beforeSave.accept(bank.index);
      if (bank.ignores) return new Receipt(0, 0, 0, false);
      return apart(() -> bank.intake.submit(key, bank.savedPart(csv), Terms.of(headers)));
    }

    /** A run that fails interrupts its threads, and that must not reach into the bank. */
    private static <R> R apart(Callable<R> request) {
      var answer = new FutureTask<>(request);
      CompletableFuture.runAsync(answer, Thread::startVirtualThread).join();
      return Tasks.result(answer);
    }

    @Override
    public void awaitTurn() {}
  }
}

package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.Disk;
import org.crosscut.graph.EdgeList;

/** Bank "a" of three, with a hand-driven log and clock. */
final class Replica implements AutoCloseable {
  static final List<String> BANKS = List.of("a", "b", "c");
  static final String HEADER = "from_bank,from_account,to_bank,to_account,amount\n";

  final Path folder;
  Intake intake;
  final List<byte[]> entries = new ArrayList<>();
  byte[] lastReply = new byte[0];
  Ledger ledger;
  long position;
  long nowMillis = 20_000 * Window.DAY_MILLIS;

  /** If not, batches are logged as they were before the guards. */
  boolean mayGuard = true;

  /** How far the date is ahead of the true time. */
  long wrongByMillis;

  /** The same, at the hub. */
  long hubWrongByMillis;

  /** The time in which no voter ran, which the monotonic clock has missed. */
  private long downMillis;

  private final int memtableRows;
  private final Map<Long, byte[]> log = new TreeMap<>();
  private final List<Consumer<Ledger>> steps = new ArrayList<>();
  private Consumer<Ledger> seating = _ -> {};
  private List<String> banks = BANKS;

  Replica(Path folder, int memtableRows) {
    this.folder = folder;
    this.memtableRows = memtableRows;
    ledger = newLedger();
    intake = newIntake();
  }

  Receipt submit(String key, String... rows) {
    return send(key, HEADER + String.join("\n", rows), Terms.NONE);
  }

  /**
   * Sends CSV that has its own header, under a new key. The headers are names and values in turn.
   */
  Receipt post(String csv, String... headers) {
    return send("key " + position, csv, terms(headers));
  }

  /** The same for a batch of a file, on the bank's present basis. */
  Receipt postFile(String id, String csv, String... headers) {
    return send("key " + position, csv, ofFile(id, headers));
  }

  private Receipt send(String key, String csv, Terms terms) {
    byte[] body = csv.getBytes(UTF_8);
    return mayGuard || ledger.isGuarded()
        ? intake.submit(key, body, terms)
        : EarlyIntake.submit(this, key, body, terms);
  }

  Terms ofFile(String id, String... headers) {
    Stream<String> file = Stream.of("File", id + " " + ledger.holdings().basis() + " note");
    return terms(Stream.concat(file, Stream.of(headers)).toArray(String[]::new));
  }

  /** Those that are not 0, as in "owned 2 repeated 1". */
  static String counts(Receipt receipt) {
    return "owned %d mirrored %d repeated %d corrected %d skipped %d outside %d"
        .formatted(
            receipt.owned(),
            receipt.mirrored(),
            receipt.repeated(),
            receipt.corrected(),
            receipt.skipped(),
            receipt.outside())
        .replaceAll("[a-z]+ 0 ?", "")
        .strip();
  }

  Map<String, Float> graph() {
    return graph(0);
  }

  /** The weights at a new cut. */
  Map<String, Float> graph(int windowDays) {
    return atACut(windowDays, snapshot -> edges(snapshot, Weighting.AMOUNT));
  }

  /** As in "q<3 x>5", for what q has received from non-members and x has paid them. */
  String outsideTotals() {
    return atACut(
        0,
        snapshot ->
            IntStream.range(0, Snapshot.SHARDS)
                .mapToObj(shard -> Shards.outside(snapshot.outside(shard), Shards.Wanted.ALL))
                .flatMap(List::stream)
                .map(total ->
                    name(snapshot.accounts(), total.account())
                        + (total.paid().equals(Ring.Sum.ZERO)
                            ? ""
                            : ">" + total.paid().amount().toPlainString())
                        + (total.received().equals(Ring.Sum.ZERO)
                            ? ""
                            : "<" + total.received().amount().toPlainString()))
                .sorted()
                .collect(Collectors.joining(" ")));
  }

  /** What each account has received from each bank, by the mirrors. */
  static Map<String, String> mirrors(Snapshot snapshot) {
    Map<String, String> received = new TreeMap<>();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      for (Shards.Received each : Shards.mirroredTo(snapshot.mirrors(shard), Shards.Wanted.ALL)) {
        received.put(
            each.bank() + ">" + name(snapshot.accounts(), each.account()),
            each.sum() + " in " + each.rows());
      }
    }
    return received;
  }

  /** All that reconciliation compares. */
  List<String> dealings() {
    return ledger.totals().stream().map(peer -> peer + " " + ledger.payees(peer.bank())).toList();
  }

  private <T> T atACut(int windowDays, Function<Snapshot, T> read) {
    long round = position;
    T result = read.apply(cut(round, windowDays));
    step(voter -> voter.release(round));
    return result;
  }

  /** Applies the entries so far to a new ledger that has more banks. */
  void replayWith(List<String> moreBanks) {
    ledger.close();
    banks = moreBanks;
    ledger = newLedger();
    intake = newIntake();
    log.forEach(ledger::apply);
  }

  static Terms terms(String... headers) {
    Map<String, String> byName = new TreeMap<>();
    for (int at = 0; at < headers.length; at += 2) {
      byName.put(headers[at], headers[at + 1]);
    }
    return Terms.of(byName);
  }

  /** Each day has a mirror and a published round. */
  void passDays(int days, int windowDays) {
    for (int day = 0; day < days; day++) {
      nowMillis += Window.DAY_MILLIS;
      add("b,p,a,q,1");
      long round = position;
      cut(round, windowDays);
      publish(round);
    }
  }

  Receipt add(String... rows) {
    return submit("key " + position, rows);
  }

  Snapshot cut(long round, int windowDays) {
    long at = ++position;
    Stamp stamp = ledger.stamp();
    Clocks clocks = ledger.clocks(nowMillis + hubWrongByMillis);
    step(voter -> voter.cut(round, at, stamp, windowDays, clocks));
    return ledger.snapshot(round);
  }

  void publish(long round) {
    step(voter -> voter.published(round));
    step(voter -> voter.release(round));
  }

  void seat(List<String> names, Set<Integer> left) {
    Set<Integer> leftByNow = Set.copyOf(left);
    seating = voter -> voter.seat(names, leftByNow);
    step(seating);
  }

  private void step(Consumer<Ledger> step) {
    steps.add(step);
    step.accept(ledger);
  }

  /** Gives the whole log to a new ledger, which must answer each entry as before. */
  void replay() {
    ledger.close();
    ledger = newLedger();
    intake = newIntake();
    steps.forEach(step -> step.accept(ledger));
  }

  Path checkpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    try (Closeable _ = position % 2 == 0 ? ledger.prepareCheckpoint(checkpoint) : () -> {}) {
      ledger.checkpoint(checkpoint);
    }
    return checkpoint;
  }

  /** A new process on the same disk. The checkpoint is then deleted, as the log would in time. */
  void restart() throws IOException {
    restartAfter(0);
  }

  void restartAfter(long millis) throws IOException {
    Path checkpoint = checkpoint();
    ledger.close();
    nowMillis += millis;
    downMillis += millis;
    ledger = newLedger();
    intake = newIntake();
    ledger.restore(checkpoint);
    seating.accept(ledger);
    Disk.deleteTree(checkpoint);
  }

  /** The scratch folder's size once a checkpoint has been taken and compaction has finished. */
  long compactedBytes() throws IOException {
    // A checkpoint writes the newest keys, which may start a merge.
    Disk.deleteTree(checkpoint());
    while (!ledger.compact()) {
      LockSupport.parkNanos(1_000_000);
    }
    return Disk.bytesUnder(folder);
  }

  /** Weights by "payer>bank:payee". */
  static Map<String, Float> edges(Snapshot snapshot, Weighting weighting) {
    Map<String, Float> weights = new TreeMap<>();
    Accounts accounts = snapshot.accounts();
    for (int shard = 0; shard < Snapshot.SHARDS; shard++) {
      EdgeList edges = Shards.decode(snapshot.shard(shard), weighting);
      for (int edge = 0; edge < edges.size(); edge++) {
        int payee = edges.to()[edge];
        String pair =
            pair(
                name(accounts, edges.from()[edge]),
                BANKS.get(accounts.bank(payee)),
                name(accounts, payee));
        if (weights.put(pair, edges.weight()[edge]) != null) {
          throw new AssertionError(pair + " appears twice");
        }
      }
    }
    return weights;
  }

  static String pair(String payer, String payeeBank, String payee) {
    return payer + ">" + payeeBank + ":" + payee;
  }

  static String name(Accounts accounts, int id) {
    return new String(accounts.name(id), UTF_8);
  }

  @Override
  public void close() {
    ledger.close();
  }

  private Intake newIntake() {
    return new Intake(ledger, this::append);
  }

  private Ledger newLedger() {
    Stamper stamper =
        new Stamper(
            () -> Instant.ofEpochMilli(nowMillis + wrongByMillis), () -> nowMillis - downMillis);
    return new Ledger(folder, banks, 0, memtableRows, stamper);
  }

  CompletableFuture<byte[]> append(byte[] entry) {
    entries.add(entry);
    log.put(++position, entry);
    lastReply = ledger.apply(position, entry);
    long at = position;
    byte[] reply = lastReply;
    steps.add(voter -> assertArrayEquals(reply, voter.apply(at, entry)));
    return CompletableFuture.completedFuture(lastReply);
  }
}

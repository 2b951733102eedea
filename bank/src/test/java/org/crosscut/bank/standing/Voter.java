package org.crosscut.bank.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.crosscut.bank.round.build.Layout;
import org.crosscut.bank.round.build.LedgerSource;
import org.crosscut.base.Weighting;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Pin;
import org.crosscut.ledger.ShardSource;
import org.crosscut.ledger.Snapshot;
import org.crosscut.ledger.Terms;

/** A voter of bank "c", with a hand-driven log and clock. */
final class Voter implements AutoCloseable {
  static final int SELF = 2;

  private static final List<String> BANKS = List.of("a", "b", "c", "d", "e");
  private static final String HEADER =
      "from_bank,from_account,to_bank,to_account,amount,booking_date,transaction_id\n";

  final Path standing;
  Instant now = Instant.EPOCH.plus(Duration.ofDays(20_000));
  int windowDays;

  private final Path folder;
  final Ledger ledger;
  private final Intake intake;
  private long position;
  private int joined = BANKS.size() - 1;
  private Set<Integer> left = Set.of();

  Voter(Path folder) {
    this.folder = folder;
    this.standing = folder.resolve("standing");
    this.ledger = new Ledger(folder, BANKS.subList(0, joined), SELF, () -> now);
    this.intake = new Intake(ledger, entry -> CompletableFuture.completedFuture(apply(entry)));
  }

  private byte[] apply(byte[] entry) {
    return ledger.apply(++position, entry);
  }

  /** A row that has the id of a saved one corrects it. */
  void post(List<String> rows) {
    byte[] csv = (HEADER + String.join("\n", rows)).getBytes(UTF_8);
    intake.submit("key " + position, csv, Terms.of(Map.of("Correct", "true", "Unchecked", "add")));
  }

  /** The permanent numbers of the members. */
  List<Integer> members() {
    return IntStream.range(0, joined).filter(bank -> !left.contains(bank)).boxed().toList();
  }

  static String nameOf(int bank) {
    return BANKS.get(bank);
  }

  void admitTheLast() {
    joined = BANKS.size();
    seat();
  }

  /** That moves every other bank's place. */
  void loseTheFirst() {
    left = Set.of(0);
    seat();
  }

  private void seat() {
    ledger.seat(BANKS.subList(0, joined), left);
  }

  /** There must be a call for one, which the ledger learns on a thread of its own. */
  void sweep() {
    while (ledger.sweepEntry().isEmpty()) LockSupport.parkNanos(100_000);
    apply(ledger.sweepEntry().orElseThrow());
  }

  /** From a checkpoint, as after a kill or when a leader has sent one. */
  void restore() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ledger.checkpoint(checkpoint);
    ledger.restore(checkpoint);
    seat();
  }

  Snapshot cut(long round) {
    ledger.cut(round, ++position, ledger.stamp(), windowDays, ledger.clocks(now.toEpochMilli()));
    return ledger.snapshot(round);
  }

  void publish(long round) {
    ledger.published(round);
    ledger.release(round);
  }

  LedgerSource source(Snapshot sums, Weighting weights) {
    byte[] key = Long.toString(sums.position()).getBytes(UTF_8);
    LedgerSource.Bank bank =
        new LedgerSource.Bank(
            members(),
            members().indexOf(SELF),
            sums.accounts().size(),
            sums.accounts().numbering(),
            key);
    return new LedgerSource(bank, weights, sums, sums::namePage);
  }

  int workers;

  Layout makeLayout() {
    try (Pin pin = ledger.pin(windowDays)) {
      return Layout.make(source(pin.settled(), Weighting.AMOUNT), workers);
    }
  }

  Optional<Standing.Prepared> prepare(Layout layout, int district) throws IOException {
    try (Pin pin = ledger.pin(windowDays)) {
      LedgerSource settled = source(pin.settled(), Weighting.AMOUNT);
      ShardSource[] leaving = pin.leaving().stream().toArray(ShardSource[]::new);
      return Standing.prepare(standing, layout, district, pin.mark(), settled, leaving);
    }
  }

  @Override
  public void close() {
    ledger.close();
  }
}

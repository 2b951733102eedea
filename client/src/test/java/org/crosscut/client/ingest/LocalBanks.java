package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;
import org.crosscut.client.Reporter;
import org.crosscut.client.Tasks;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Holdings;
import org.crosscut.ledger.Intake;
import org.crosscut.ledger.Ledger;
import org.crosscut.ledger.Load;
import org.crosscut.ledger.Marks;
import org.crosscut.ledger.PeerTotals;
import org.crosscut.ledger.Sightings;
import org.crosscut.ledger.Terms;
import org.crosscut.ledger.Twins;
import org.jspecify.annotations.Nullable;

/** Real ledgers of the banks "a" and "b", with no log and no network. */
final class LocalBanks implements AutoCloseable {
  static final List<String> NAMES = List.of("a", "b");

  final List<String> notes = new ArrayList<>();

  private final Path folder;
  private final List<One> banks;

  /** One bank as it was. */
  record Backup(int bank, Path checkpoint, List<String> rows) {}

  LocalBanks(Path folder) {
    this.folder = folder;
    banks = List.of(new One(0), new One(1));
  }

  static InputOptions atRate(String dollar) {
    Map<String, BigDecimal> rates = Map.of("EUR", BigDecimal.ONE, "USD", new BigDecimal(dollar));
    return new InputOptions(Map.of(), null, Map.of(), null, rates, Set.of(), UTF_8, false, null);
  }

  Ingest.Totals ingest(Path file, InputOptions options, String loadId, Doubts doubts) {
    return ingest(file, options, loadId, doubts, _ -> {});
  }

  /** {@code beforeSave} hears of each batch's bank, and may throw or do something first. */
  Ingest.Totals ingest(
      Path file, InputOptions options, String loadId, Doubts doubts, IntConsumer beforeSave) {
    Reporter reporter =
        new Reporter() {
          @Override
          public void progress(String state) {}

          @Override
          public void note(String fact) {
            notes.add(fact);
          }
        };
    try (Ingest ingest = Ingest.check(TransferInput.open(file, options, NAMES), loadId, reporter)) {
      return ingest.send(bank -> new Line(banks.get(bank), beforeSave), List::of, doubts);
    }
  }

  /** As a feed, or an earlier release, would. */
  void post(int bank, String key, String csv, Load.@Nullable Part part) {
    banks.get(bank).submit(key, csv.getBytes(UTF_8), new Terms("", true, part), new byte[0]);
  }

  /** The payer and payee of each row that the bank has saved, sorted. */
  List<String> rows(int bank) {
    One one = banks.get(bank);
    long counted =
        one.ledger.totals().stream()
            .mapToLong(peer -> peer.ownedRows() + peer.mirroredRows())
            .sum();
    assertEquals(counted, one.rows.size());
    return one.rows.stream().sorted().toList();
  }

  long ownedRows(int bank) {
    return banks.get(bank).ledger.ownedRows();
  }

  BigDecimal ownedAmount(int bank) {
    return banks.get(bank).ledger.totals().stream()
        .map(PeerTotals::ownedAmount)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  Backup backUp(int bank) throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "backup");
    banks.get(bank).ledger.checkpoint(checkpoint);
    return new Backup(bank, checkpoint, rows(bank));
  }

  void restore(Backup backup) {
    One one = banks.get(backup.bank);
    one.ledger.restore(backup.checkpoint);
    one.rows.clear();
    one.rows.addAll(backup.rows);
  }

  @Override
  public void close() {
    banks.forEach(bank -> bank.ledger.close());
  }

  private final class One {
    final int index;
    final Ledger ledger;
    final Intake intake;
    final List<String> rows = new ArrayList<>();
    long position;

    One(int index) {
      this.index = index;
      ledger = new Ledger(folder.resolve("bank" + index), NAMES, index);
      intake =
          new Intake(
              NAMES,
              index,
              entry -> CompletableFuture.completedFuture(ledger.apply(++position, entry)));
    }

    synchronized boolean submit(String key, byte[] csv, Terms terms, byte[] marks) {
      boolean isNew = !intake.submit(key, csv, terms, marks).replayed();
      if (isNew) {
        new String(csv, UTF_8)
            .lines()
            .skip(1)
            .forEach(row -> rows.add(row.substring(0, row.lastIndexOf(','))));
      }
      return isNew;
    }
  }

  private record Line(One bank, IntConsumer beforeSave) implements Bank {
    @Override
    public Holdings holdings(List<String> keys) {
      return bank.ledger.holdings(keys);
    }

    @Override
    public Twins twins(Twins.Question question) {
      return bank.ledger.twins(question);
    }

    @Override
    public Sightings search(byte[] csv, long until) {
      return bank.ledger.search(csv, until);
    }

    @Override
    public boolean save(String key, byte[] csv, String currency, Load.Part part, Marks marks) {
      beforeSave.accept(bank.index);
      // A run that fails interrupts its threads, and that must not reach into the bank.
      var saving =
          new FutureTask<>(
              () -> bank.submit(key, csv, new Terms(currency, true, part), marks.encode()));
      CompletableFuture.runAsync(saving, Thread::startVirtualThread).join();
      return Tasks.result(saving);
    }

    @Override
    public void awaitTurn() {}
  }
}

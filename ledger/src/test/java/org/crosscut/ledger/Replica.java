package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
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
  Ledger ledger;
  long position;
  long nowMillis = 20_000 * Window.DAY_MILLIS;

  /** How far the date is ahead of the true time. */
  long wrongByMillis;

  /** The same, at the hub. */
  long hubWrongByMillis;

  /** The time in which no voter ran, which the monotonic clock has missed. */
  private long downMillis;

  private final int memtableRows;

  Replica(Path folder, int memtableRows) {
    this.folder = folder;
    this.memtableRows = memtableRows;
    ledger = newLedger();
    intake = new Intake(ledger, this::append);
  }

  Receipt submit(String key, String... rows) {
    return intake.submit(key, (HEADER + String.join("\n", rows)).getBytes(UTF_8));
  }

  /**
   * Sends CSV that has its own header, under a new key. The headers are names and values in turn.
   */
  Receipt post(String csv, String... headers) {
    return intake.submit("key " + position, csv.getBytes(UTF_8), terms(headers));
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
      ledger.published(round);
      ledger.release(round);
    }
  }

  Receipt add(String... rows) {
    return submit("key " + position, rows);
  }

  Snapshot cut(long round, int windowDays) {
    ledger.cut(round, ++position, stamp(), windowDays, ledger.clocks(nowMillis + hubWrongByMillis));
    return ledger.snapshot(round);
  }

  Path checkpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
    ledger.checkpoint(checkpoint);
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
    intake = new Intake(ledger, this::append);
    ledger.restore(checkpoint);
    Disk.deleteTree(checkpoint);
  }

  /** The scratch folder's size once compaction has finished and a checkpoint has been taken. */
  long compactedBytes() throws IOException {
    while (!ledger.compact()) {
      LockSupport.parkNanos(1_000_000);
    }
    Disk.deleteTree(checkpoint());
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

  private Ledger newLedger() {
    Stamper stamper =
        new Stamper(
            () -> Instant.ofEpochMilli(nowMillis + wrongByMillis), () -> nowMillis - downMillis);
    return new Ledger(folder, BANKS, 0, memtableRows, stamper);
  }

  private Stamp stamp() {
    return ledger.stamp();
  }

  private CompletableFuture<byte[]> append(byte[] entry) {
    entries.add(entry);
    return CompletableFuture.completedFuture(ledger.apply(++position, entry));
  }
}

package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Aborted;
import org.crosscut.base.Weighting;
import org.crosscut.base.files.Disk;
import org.crosscut.ledger.store.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest {
  private static final long DAY = Window.DAY_MILLIS;

  @TempDir Path folder;

  private static Map<String, Float> amounts(Snapshot snapshot) {
    return Replica.edges(snapshot, Weighting.AMOUNT);
  }

  @Test
  void reversalsCancelExactlyAtEveryMagnitude() {
    try (Replica bank = new Replica(folder, 2)) {
      bank.add("a,x,a,y,0.1", "a,x,a,y,0.2", "a,x,b,y,1e-18", "a,x,b,y,18446744073709551616");
      bank.add("a,x,a,y,-0.3", "a,x,b,y,-18446744073709551616.00", "a,y,a,x,-5", "a,x,a,x,7");
      assertEquals(Map.of("x>b:y", 1e-18f), amounts(bank.cut(1, 0)));
    }
  }

  @Test
  void keysHoldForSevenDaysAcrossRestartsAndAreThenForgotten() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,p,a,q,1");
      bank.nowMillis += DAY - 1;
      assertEquals(new Receipt(2, 1, 1, false), bank.submit("k", "a,x,a,y,1", "b,x,a,y,1"));
      for (int hour = 0; hour < 7 * 24; hour++) {
        bank.nowMillis += DAY / 24;
        bank.add();
      }
      bank.restart();
      assertEquals(new Receipt(2, 1, 1, true), bank.submit("k", "a,x,a,y,1", "b,x,a,y,1"));
      assertThrows(Refused.class, () -> bank.submit("k", "a,x,a,y,2"));
      assertEquals(Map.of("p>a:q", 1f, "x>a:y", 1f), amounts(bank.cut(1, 0)));
      for (int day = 0; day < 3; day++) {
        bank.nowMillis += DAY;
        bank.add();
      }
      assertFalse(bank.submit("k", "a,x,a,y,2").replayed());
    }
  }

  @Test
  void aKeyCostsUnderThirtyBytesOfDisk() throws IOException {
    try (Replica bank = new Replica(folder, 8000)) {
      IntStream.range(0, 8000).forEach(number -> bank.submit("k".repeat(200) + number));
      long bytes = bank.compactedBytes();
      assertTrue(bytes < 8000 * 30, bytes + " bytes");
    }
  }

  @Test
  void nothingExpiresBeforeItHasBeenPublished() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      long old = bank.add("a,x,a,y,5").position();
      bank.nowMillis += 40 * DAY;
      bank.add("a,p,a,q,2");
      assertEquals(2, bank.cut(1, 30).transfers());
      bank.ledger.release(1);
      Snapshot afterRefusal = bank.cut(2, 30);
      assertEquals(0, afterRefusal.windowStart());
      bank.restart();
      bank.ledger.published(2);

      Snapshot later = bank.cut(3, 30);
      assertEquals(Map.of("p>a:q", 2f), amounts(later));
      assertEquals(old + 1, later.windowStart());
      assertEquals(1, later.transfers());
      assertEquals("2", later.amount().toString());
      assertEquals(2, later.totals().getFirst().ownedRows());
      assertEquals(Map.of("p>a:q", 2f, "x>a:y", 5f), amounts(bank.ledger.snapshot(2)));
    }
  }

  @Test
  void aWindowKeepsTheLastDaysAndFreesTheDisk() throws IOException {
    try (Replica bank = new Replica(folder, 1000)) {
      long bytesWhenFull = 0;
      for (int day = 0; day < 12; day++) {
        bank.add(payments(2000, day));
        Snapshot snapshot = bank.cut(day, 3);
        assertEquals(2000L * Math.min(day + 1, 4), snapshot.transfers());
        bank.ledger.published(day);
        bank.ledger.release(day);
        bytesWhenFull = day == 3 ? bank.compactedBytes() : bytesWhenFull;
        bank.nowMillis += DAY;
      }
      assertTrue(bank.compactedBytes() < 1.1 * bytesWhenFull);
    }
  }

  @Test
  void aReversalOfAnExpiredTransferCountsAgainstTheWindowUntilItExpires() {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5");
      bank.cut(1, 2);
      bank.ledger.published(1);
      bank.nowMillis += 3 * DAY;
      bank.add("a,x,a,y,-5");
      assertEquals(Map.of(), amounts(bank.cut(2, 2)));
      bank.nowMillis += 2 * DAY;
      bank.add("a,x,a,y,7");
      assertEquals(Map.of("x>a:y", 2f), amounts(bank.cut(3, 2)));
      bank.ledger.published(3);
      bank.nowMillis += DAY;
      assertEquals(Map.of("x>a:y", 7f), amounts(bank.cut(4, 2)));
    }
  }

  @Test
  void tenTimesTheHistoryCostsLittleMoreDisk() throws IOException {
    try (Replica bank = new Replica(folder, 8192)) {
      String[] rows = payments(30_000, 0);
      bank.add(rows);
      long once = bank.compactedBytes();
      for (int night = 1; night < 10; night++) {
        bank.nowMillis += DAY;
        bank.add(rows);
        bank.cut(night, 0);
        bank.ledger.release(night);
      }
      long tenTimes = bank.compactedBytes();
      assertTrue(tenTimes <= 1.3 * once, tenTimes + " bytes against " + once);
    }
  }

  @Test
  void aCutReadsTheSameWhileIngestAndMergesGoOn() {
    try (Replica bank = new Replica(folder, 2048)) {
      bank.add(payments(5000, 0));
      Snapshot snapshot = bank.cut(1, 0);
      Map<String, Float> expected = amounts(snapshot);
      CompletableFuture<Void> ingest =
          CompletableFuture.runAsync(() -> {
            for (int batch = 0; batch < 30; batch++) {
              String prefix = "a,new" + batch + "-";
              bank.add(payments(2000, batch));
              bank.add(rows(5000, row -> prefix + row + ",a,y,1"));
            }
          });
      Accounts accounts = snapshot.accounts();
      do {
        assertEquals(expected, amounts(snapshot));
        assertEquals(-1, accounts.find(0, "new0-0".getBytes(UTF_8)));
        for (int id = 0; id < accounts.size(); id++) {
          assertEquals(id, accounts.find(accounts.bank(id), accounts.name(id)));
        }
      } while (!ingest.isDone());
      ingest.join();
    }
  }

  @Test
  void accountsSpanPagesAndKeepTheirNumbersAcrossARestart() throws IOException {
    try (Replica bank = new Replica(folder, 1 << 18)) {
      bank.add(rows(70_000, row -> "a," + row + ",b," + row + ",1"));
      bank.restart();
      bank.add("a,69999,a,last,1");
      Snapshot snapshot = bank.cut(1, 0);
      bank.add("a,69999,a,after the cut,1");
      Accounts accounts = snapshot.accounts();
      assertEquals(140_001, accounts.size());
      for (int row = 0; row < 70_000; row++) {
        assertEquals(2 * row + 1, accounts.find(1, Integer.toString(row).getBytes(UTF_8)));
      }
      List<String> paged = new ArrayList<>();
      for (int page = 0; page < NamePage.count(accounts.size()); page++) {
        new NamePage(snapshot.namePage(page))
            .forEach((_, holder, name, from, to) ->
                paged.add(holder + ":" + new String(name, from, to - from, UTF_8)));
      }
      assertEquals(
          IntStream.rangeClosed(0, 140_000)
              .mapToObj(id -> id == 140_000 ? "0:last" : id % 2 + ":" + id / 2)
              .toList(),
          paged);
    }
  }

  @Test
  void aDiskThatRefusesWritesLosesNothing() throws IOException {
    try (Replica bank = new Replica(folder, 10)) {
      Path scratch = Disk.list(folder.resolve("ledger-scratch")).getFirst();
      Files.delete(scratch);
      bank.add(rows(25, row -> "a,x,a,y,1"));
      assertEquals(Map.of("x>a:y", 25f), amounts(bank.cut(1, 0)));
      assertThrows(UncheckedIOException.class, bank::checkpoint);
      Files.createDirectory(scratch);
      bank.restart();
      assertEquals(Map.of("x>a:y", 25f), amounts(bank.ledger.snapshot(1)));
    }
  }

  @Test
  void theLastCopyOutlivesAFailedCheckpointAFailedRestoreAndANewLedger() throws IOException {
    try (Replica bank = new Replica(folder, 10)) {
      bank.add(rows(25, row -> "a,x,a,y,1"));
      bank.compactedBytes();
      Path gone = folder.resolve("deleted");
      assertThrows(UncheckedIOException.class, () -> bank.ledger.checkpoint(gone));
      Path incomplete = bank.checkpoint();
      for (Path file : Disk.list(incomplete)) {
        if (file.toString().endsWith(".ids")) Files.delete(file);
      }
      assertThrows(UncheckedIOException.class, () -> bank.ledger.restore(incomplete));
      new Ledger(folder, Replica.BANKS, 0).close();
      bank.restart();
      assertEquals(Map.of("x>a:y", 25f), amounts(bank.cut(1, 0)));
      assertEquals(1, Disk.list(folder.resolve("ledger-scratch")).size());
    }
  }

  @Test
  void aRepeatedCutKeepsTheFirstAndAReleasedOneAborts() {
    try (Replica bank = new Replica(folder, 10)) {
      bank.add("a,x,a,y,1");
      Snapshot first = bank.cut(1, 0);
      bank.add("a,x,a,y,1");
      assertEquals(Map.of("x>a:y", 1f), amounts(bank.cut(1, 0)));
      bank.ledger.release(1);
      assertThrows(Aborted.class, () -> Shards.decode(first.shard(0), Weighting.AMOUNT));
      assertThrows(Aborted.class, () -> bank.ledger.snapshot(1));
    }
  }

  @Test
  void restoreReplacesLiveStateAndRefusesAnotherBanksData() throws IOException {
    try (Replica bank = new Replica(folder, 10);
        Ledger other = new Ledger(folder.resolve("other"), List.of("b", "a", "c"), 1)) {
      bank.add("a,x,a,y,1");
      Path checkpoint = bank.checkpoint();
      bank.add("a,p,a,q,1");
      bank.ledger.restore(checkpoint);
      assertThrows(IllegalArgumentException.class, () -> other.restore(checkpoint));
      Disk.deleteTree(checkpoint);
      assertEquals(Map.of("x>a:y", 1f), amounts(bank.cut(1, 0)));
      bank.ledger.restore(null);
      assertEquals(Map.of(), amounts(bank.cut(1, 0)));
    }
  }

  @Test
  void aPreparedCheckpointHoldsItsOwnMomentAndNoOtherFile() throws IOException {
    try (Replica bank = new Replica(folder, 10)) {
      bank.add(rows(75, row -> "a,x,a,y,1"));
      Path scratch = Disk.list(folder.resolve("ledger-scratch")).getFirst();
      Files.write(scratch.resolve("half-written.ids"), new byte[9]);
      Path checkpoint = Files.createDirectory(folder.resolve("prepared"));
      try (Closeable _ = bank.ledger.prepareCheckpoint(checkpoint)) {
        bank.add(rows(75, row -> "a,x,a,z,1"));
        bank.ledger.checkpoint(checkpoint);
        bank.add(rows(75, row -> "a,p,a,q,1"));
      }
      for (Path file : Disk.list(checkpoint)) Scratch.verify(file);
      bank.ledger.restore(checkpoint);
      assertEquals(3, bank.ledger.accounts());
      assertEquals(Map.of("x>a:y", 75f, "x>a:z", 75f), amounts(bank.cut(1, 0)));
    }
  }

  @Test
  void aClosedLedgerRefusesToCheckpoint() {
    Replica bank = new Replica(folder, 10);
    bank.add("a,x,a,y,1");
    bank.close();
    assertThrows(IllegalStateException.class, bank::checkpoint);
  }

  @Test
  void aLocalLedgerQuotesIdsAndIgnoresOtherBanksRows() {
    try (LocalLedger bank = new LocalLedger(folder, Replica.BANKS, 0)) {
      bank.add("a", "x,\"1\"", "b", "y", "1.5");
      bank.add("b", "x", "c", "y", "1");
      assertEquals(Map.of("x,\"1\">b:y", 1.5f), amounts(bank.cut()));
    }
  }

  private static String[] payments(int count, long seed) {
    Random random = new Random(seed);
    int accounts = count / 14;
    return rows(
        count,
        row ->
            "a,AC%010d,a,AC%010d,%d.25"
                .formatted(
                    random.nextInt(accounts), random.nextInt(accounts), random.nextInt(500)));
  }

  private static String[] rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).toArray(String[]::new);
  }

  @Test
  void aCutVouchesOnlyForAccountsWithAnEdge() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5", "a,x,b,z,5", "a,self,a,self,5", "b,z,a,mirrored,5");
      bank.add("a,u,a,v,5", "a,u,a,v,-5", "a,w,a,x,-5");
      Snapshot cut = bank.cut(1, 0);
      assertEquals(
          List.of("x", "y", "z"),
          cut.someVertices().stream()
              .mapToObj(id -> new String(cut.accounts().name(id), UTF_8))
              .sorted()
              .toList());
    }
  }

  @Test
  void aCutCountsItsPairsAndNotItsRowsOrOneBusyPayer() throws IOException {
    try (Replica bank = new Replica(folder, 30_000)) {
      bank.add(rows(10_000, row -> "a,busy,b," + row + ",1"));
      for (int repeat = 0; repeat < 3; repeat++) {
        bank.add(rows(50_000, row -> "a," + row % 25_013 + ",a,p" + row / 25_013 + ",1"));
      }
      assertEquals(60_000, bank.cut(1, 0).pairs(), 12_000);
    }
  }
}

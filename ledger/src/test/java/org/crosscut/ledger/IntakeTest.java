package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.crosscut.base.Unavailable;
import org.crosscut.base.Weighting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntakeTest {
  private static final byte[] ONE_ROW = (Replica.HEADER + "a,x,a,y,1").getBytes(UTF_8);

  @TempDir Path folder;
  private final CompletableFuture<Void> logResumes = new CompletableFuture<>();
  private final AtomicLong position = new AtomicLong();

  @Test
  void batchesThatWaitShareOneEntryAndRepeatedKeysInItCountOnce() throws Exception {
    try (Ledger ledger = new Ledger(folder, Replica.BANKS, 0)) {
      Intake intake = stalledIntake(ledger);
      List<FutureTask<Receipt>> receipts = new ArrayList<>();
      for (int client = 0; client < 20; client++) {
        receipts.add(submitUntilBlocked(intake, "key " + Math.min(client, 15), ONE_ROW));
      }
      logResumes.complete(null);
      for (int client = 0; client < 20; client++) {
        assertEquals(client > 15, receipts.get(client).get().replayed());
      }
      assertEquals(GroupCommit.MAX_ENTRIES_IN_FLIGHT + 1, position.get());
      ledger.cut(1, position.incrementAndGet(), Stamp.at(0), 0, new Clocks(0, 0));
      assertEquals(Map.of("x>a:y", 16f), Replica.edges(ledger.snapshot(1), Weighting.AMOUNT));
    }
  }

  @Test
  void anOverloadedIntakeTurnsBatchesAwayAndRecovers() throws Exception {
    byte[] large = fill("a,x,a,y,1" + " ".repeat(60_000) + "\n");
    try (Ledger ledger = new Ledger(folder, Replica.BANKS, 0)) {
      Intake intake = stalledIntake(ledger);
      List<FutureTask<Receipt>> admitted = new ArrayList<>();
      for (int client = 0; client < Intake.ROOM_BYTES / large.length; client++) {
        admitted.add(submitUntilBlocked(intake, "key " + client, large));
      }
      assertThrows(Unavailable.class, () -> intake.submit("late", large));
      logResumes.complete(null);
      for (FutureTask<Receipt> receipt : admitted) {
        assertTrue(receipt.get().owned() > 0);
      }
      assertFalse(intake.submit("late", large).replayed());
    }
  }

  @Test
  void aFailedLogFailsEveryWaitingBatch() throws Exception {
    try (Ledger ledger = new Ledger(folder, Replica.BANKS, 0)) {
      Intake intake = stalledIntake(ledger);
      List<FutureTask<Receipt>> receipts = new ArrayList<>();
      for (int client = 0; client < 10; client++) {
        receipts.add(submitUntilBlocked(intake, "key " + client, ONE_ROW));
      }
      logResumes.completeExceptionally(new Unavailable("no quorum"));
      for (FutureTask<Receipt> receipt : receipts) {
        ExecutionException failure = assertThrows(ExecutionException.class, receipt::get);
        assertInstanceOf(Unavailable.class, failure.getCause());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,x,a,y,1\n", "a,x,a,y,1e29\n", "a,é,b,y,-9223372036854775809\n"})
  void theLargestBatchFitsOneEntry(String row) {
    try (Replica bank = new Replica(folder, 1 << 18)) {
      byte[] csv = fill(row);
      bank.intake.submit("largest", csv);
      assertTrue(bank.entries.getFirst().length < 1.2 * csv.length);
      assertTrue(csv.length < 4 << 20);
      assertTrue(bank.entries.getFirst()[0] < 64);
    }
  }

  @Test
  void refusedBatchesNeverReachTheLog() {
    try (Replica bank = new Replica(folder, 10)) {
      byte[] tooLarge = new byte[Intake.MAX_BATCH_BYTES + 1];
      assertThrows(TooLarge.class, () -> bank.intake.submit("key", tooLarge));
      assertThrows(BadBatch.class, () -> bank.intake.submit(" ", ONE_ROW));
      assertThrows(BadBatch.class, () -> bank.intake.submit("k".repeat(256), ONE_ROW));
      assertThrows(BadBatch.class, () -> bank.submit("key", "a,x,a,y,1", "a,x,a,y,one"));
      assertEquals(List.of(), bank.entries);
      assertEquals(new Receipt(1, 1, 0, false), bank.intake.submit("key", ONE_ROW));
    }
  }

  private Intake stalledIntake(Ledger ledger) {
    return new Intake(
        ledger,
        entry ->
            logResumes.thenApply(resumed -> {
              synchronized (position) {
                return ledger.apply(position.incrementAndGet(), entry);
              }
            }));
  }

  private static FutureTask<Receipt> submitUntilBlocked(Intake intake, String key, byte[] csv)
      throws InterruptedException {
    FutureTask<Receipt> receipt = new FutureTask<>(() -> intake.submit(key, csv));
    Thread client = Thread.ofPlatform().daemon().start(receipt);
    while (client.isAlive() && client.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return receipt;
  }

  private static byte[] fill(String row) {
    int rows = (Intake.MAX_BATCH_BYTES - Replica.HEADER.length()) / row.getBytes(UTF_8).length;
    return (Replica.HEADER + row.repeat(rows)).getBytes(UTF_8);
  }
}

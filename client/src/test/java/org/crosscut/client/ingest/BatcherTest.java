package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.crosscut.client.ingest.Batcher.Batch;
import org.crosscut.client.input.Transfer;
import org.crosscut.ledger.Intake;
import org.junit.jupiter.api.Test;

class BatcherTest {
  @Test
  void batchesOfTheWidestCharactersFitABankAndCoverEveryRow() {
    long nextRow = 1;
    for (Batch batch : batches(30_000, "€".repeat(42), "1")) {
      assertTrue(batch.csv().length <= Intake.MAX_BATCH_BYTES);
      assertEquals(nextRow, batch.firstRow());
      nextRow += batch.rows();
    }
    assertEquals(30_001, nextRow);
  }

  @Test
  void keysDependOnTheWholeLoadAndItsId() {
    List<Batch> load = batches(200_000, "x", "1");
    List<Batch> longer = batches(200_001, "x", "1");
    Batch first = load.getFirst();
    assertNotEquals(of(load, "").key(first), of(longer, "").key(first));
    assertNotEquals(of(load, "").key(first), of(load, "again").key(first));
    assertTrue(of(load, "").covers(longer.getFirst()));
    assertFalse(of(load, "").covers(longer.getLast()));
  }

  /** If this fails, a load begun by the last release would be saved twice by this one. */
  @Test
  void keysNeverChange() {
    List<Batch> load = batches(2, "x,y", "1.50");
    assertEquals("d6c02553fdc6e3415179285593f77732-1-2", of(load, "").key(load.getFirst()));
  }

  private static List<Batch> batches(int rows, String account, String amount) {
    List<Batch> batches = new ArrayList<>();
    Batcher batcher = new Batcher(List.of("a", "b"), batches::add);
    for (int row = 0; row < rows; row++) {
      batcher.add(new Transfer(0, account, 1, account, amount));
    }
    batcher.flush();
    return batches;
  }

  private static Fingerprint of(List<Batch> batches, String loadId) {
    Fingerprint fingerprint = new Fingerprint(loadId);
    batches.forEach(fingerprint::add);
    fingerprint.seal();
    return fingerprint;
  }
}

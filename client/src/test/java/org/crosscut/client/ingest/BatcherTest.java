package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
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
  void keysDependOnTheWholeLoadAndItsId() throws IOException {
    List<Batch> load = batches(200_000, "x", "1");
    List<Batch> longer = batches(200_001, "x", "1");
    assertNotEquals(firstKey(load, ""), firstKey(longer, ""));
    assertNotEquals(firstKey(load, ""), firstKey(load, "again"));
  }

  /** If this fails, a load begun by the last release would be saved twice by this one. */
  @Test
  void keysNeverChange() throws IOException {
    List<Batch> load = batches(2, "x,y", "1.50");
    assertEquals("ef665c18ca05c51fa26c7e76078c1723-1-2", firstKey(load, ""));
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

  private static String firstKey(List<Batch> batches, String loadId) throws IOException {
    try (Spool spool = new Spool(loadId)) {
      batches.forEach(spool::add);
      spool.seal();
      assertArrayEquals(batches.getLast().csv(), spool.batch(batches.size() - 1).csv());
      return spool.key(spool.batch(0));
    }
  }
}

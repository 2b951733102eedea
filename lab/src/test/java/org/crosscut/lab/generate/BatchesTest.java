package org.crosscut.lab.generate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchesTest {
  @Test
  void aBankAloneGetsTheRowsThatItGetsAmongAll() {
    Dataset dataset = new Payments(5000, 60_000, 50, 1).processors(1).build();
    List<Batches.Batch> all = batches(dataset, IntStream.range(0, 9).toArray());
    for (int bank = 0; bank < 9; bank++) {
      assertArrayEquals(all.get(bank).csv(), batches(dataset, bank).getFirst().csv());
    }
  }

  @Test
  void soItDoesInADayOfAScatteredGraph() {
    Dataset day = new Payments(5000, 60_000, 50, 1).processors(1).scattered().build().part(1, 3);
    List<Batches.Batch> all = batches(day, IntStream.range(0, 9).toArray());
    for (int bank = 0; bank < 9; bank++) {
      assertArrayEquals(all.get(bank).csv(), batches(day, bank).getFirst().csv());
    }
  }

  @Test
  void theDaysHaveEveryDrawOnce() {
    Dataset whole = new Payments(5000, 60_001, 50, 1).processors(1).build();
    for (int flow = 0; flow < whole.flows().size(); flow++) {
      long draws = 0;
      for (int day = 0; day < 7; day++) draws += whole.part(day, 7).flows().get(flow).draws();
      assertEquals(whole.flows().get(flow).draws(), draws);
    }
  }

  @Test
  void numbersAreWrittenAsJavaWritesThem() {
    Random random = new Random(1);
    for (int trial = 0; trial < 100_000; trial++) {
      long value = trial < 20_000 ? trial : random.nextLong() >>> random.nextInt(1, Long.SIZE);
      int digits = random.nextInt(1, 20);
      CsvRows text = new CsvRows(AccountIds.NUMBERS);
      text.number(value, digits);
      String plain = Long.toString(value);
      assertEquals("0".repeat(Math.max(0, digits - plain.length())) + plain, text.toString());
    }
  }

  private static List<Batches.Batch> batches(Dataset dataset, int... banks) {
    Batches batches = new Batches(dataset, AccountIds.IBAN, banks, new Batches.Further(null, "T"));
    for (int chunk = 0; chunk < dataset.chunks(); chunk++) dataset.transfers(chunk, batches);
    return batches.take();
  }
}

package org.crosscut.ledger.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BankIndexTest {
  @Test
  void agreesWithASearchOfTheList() {
    Random random = new Random(5);
    for (int count : new int[] {0, 1, 9, 256}) {
      List<String> banks = random.ints(count, 0, 400).mapToObj(n -> "bänk" + n).toList();
      BankIndex names = new BankIndex(banks);
      for (int n = 0; n < 400; n++) {
        byte[] line = ("x,bänk" + n + ",").getBytes(UTF_8);
        assertEquals(banks.indexOf("bänk" + n), names.indexOf(line, 2, line.length - 1));
      }
    }
  }
}

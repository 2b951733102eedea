package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.crosscut.ledger.rows.Profile.Says;
import org.junit.jupiter.api.Test;

class LookalikesTest {
  @Test
  void aFarDateIsNoTimeOfDeletion() {
    Stream.of(
            "1900-01-01 00:00:00.000",
            "31.12.9999",
            "00.00.0000",
            "2999-12-31",
            "99991231",
            "0",
            "1/1/1753",
            "0001-01-01t00:00")
        .forEach(word -> assertEquals(Says.PAYMENT, DeletionTimes.said(word), word));
    Stream.of("2024-03-01t10:00:00z", "01.03.2024", "01-mar-2024", "20240301", "1709287200000")
        .forEach(word -> assertEquals(Says.DELETE, DeletionTimes.said(word), word));
    Stream.of("2079-06-06", "31.12.99", "1980-01-01", "soon")
        .forEach(word -> assertNull(DeletionTimes.said(word), word));
  }

  @Test
  void aUuidIsNoMistypedIban() {
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      String id = new UUID(random.nextLong(), random.nextLong()).toString();
      assertEquals("", Ibans.formOf(id) + Ibans.formOf(id.replace("-", "")), id);
    }
    assertEquals("DE37040044", Ibans.formOf("DE88370400440532013000"));
  }
}

package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IbansTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "GB82WEST12345698765432",
        "GB82 WEST 1234 5698 7654 32",
        "gb82west12345698765432",
        " Gb82\u00A0West\u202F123456\t98765432 "
      })
  void aValidOneHasOneSpelling(String id) {
    assertEquals("GB82WEST12345698765432", Ibans.canonical(id));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gb83 west 1234 5698 7654 32",
        "gb82 west 1234 5698 7654 3",
        "xy82 an account name"
      })
  void anInvalidOneIsLeftAlone(String id) {
    assertEquals(id, Ibans.canonical(id));
  }

  /** One in 97 of these has the right check digits for a Belgian account. */
  @Test
  void aHashThatBeginsLikeOneIsLeftAlone() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      String id = "be42a" + HexFormat.of().toHexDigits(random.nextLong()).substring(5);
      assertEquals(id, Ibans.canonical(id));
    }
  }
}

package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import org.iban4j.CountryCode;
import org.iban4j.Iban;
import org.iban4j.IbanUtil;
import org.iban4j.bban.BbanStructure;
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
    assertEquals("GB82WEST12345698765432", Ids.canonical(id));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gb83 west 1234 5698 7654 32",
        "gb82 west 1234 5698 7654 3",
        "xy82 an account name"
      })
  void anInvalidOneIsLeftAlone(String id) {
    assertEquals(id, Ids.canonical(id));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DJ2100010000000154000100186",
        "FK88SC123456789012",
        "LY83002048000020100120361",
        "MN121234123456789123",
        "SO211000001001000100141"
      })
  void theWholeRegistryIsKnown(String iban) {
    String typed = iban.toLowerCase(Locale.ROOT).replaceAll("....", "$0 ");
    assertEquals(iban, Ids.canonical(typed));
  }

  @Test
  void agreesWithTheLibraryInEveryCountry() {
    Random random = new Random(1);
    for (CountryCode country : BbanStructure.supportedCountries()) {
      for (int trial = 0; trial < 40; trial++) {
        char[] iban =
            new Iban.Builder(random).countryCode(country).buildRandom().toString().toCharArray();
        if (trial % 2 == 1) {
          iban[random.nextInt(iban.length)] = "07AZ".charAt(random.nextInt(4));
        }
        String compact = new String(iban);
        String typed = compact.toLowerCase(Locale.ROOT).replaceAll("....", "$0 ");
        assertEquals(IbanUtil.isValid(compact) ? compact : typed, Ids.canonical(typed));
      }
    }
  }

  /** One in 97 of these has the right check digits for a Belgian account. */
  @Test
  void aHashThatBeginsLikeOneIsLeftAlone() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      String id = "be42a" + HexFormat.of().toHexDigits(random.nextLong()).substring(5);
      assertEquals(id, Ids.canonical(id));
    }
  }
}

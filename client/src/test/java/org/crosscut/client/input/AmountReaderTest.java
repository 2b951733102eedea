package org.crosscut.client.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.math.BigDecimal;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.crosscut.ledger.rows.Profile.DecimalMark;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmountReaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.234        | 1.234
          0,234        | 0.234
          12,50 €      | 12.50
          1,234,567    | 1234567
          1.234.567,8  | 1234567.8
          12,34,567.00 | 1234567.00
          -$1,000.10   | -1000.10
          (CHF 1’000)  | -1000
          +.5          | 0.5
          1e-18        | 1e-18
          1,234E+03    | 1.234E+03
          """)
  void readsWhatCanMeanOnlyOneThing(String text, String plain) {
    assertEquals(plain, reader(null, false).read(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,234", "1,23,4", "1.2.3", "--5", "(5", "(-5)", "5 000 0", "0x10", "-", "5%"})
  void refusesTheRest(String text) {
    assertThrows(BadInput.class, () -> reader(null, false).read(text));
  }

  @Test
  void refusesAFileThatDisagreesWithItself() {
    for (List<String> amounts :
        List.of(List.of("1.5", "1,5"), List.of("1.234", "1,5"), List.of("1,5", "1.234"))) {
      AmountReader reader = reader(null, false);
      reader.read(amounts.getFirst());
      assertThrows(BadInput.class, () -> reader.read(amounts.getLast()));
    }
  }

  @Test
  void aFileWithSemicolonsMustShowThatItsPointsAreDecimal() {
    AmountReader reader = reader(null, true);
    reader.read("1.234");
    assertThrows(BadInput.class, reader::finish);
    reader.read("0.5");
    reader.finish();
  }

  @Test
  void readsWhatTheJdkWritesForEachCountry() {
    SplittableRandom random = new SplittableRandom(1);
    for (String tag : List.of("en-US", "en-IN", "de-CH", "de-DE", "fr-FR", "sv-SE", "pt-BR")) {
      NumberFormat format = NumberFormat.getInstance(Locale.forLanguageTag(tag));
      boolean point = format.format(0.5).contains(".");
      AmountReader reader = reader(point ? DecimalMark.POINT : DecimalMark.COMMA, false);
      for (int draw = 0; draw < 500; draw++) {
        BigDecimal amount =
            BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(4));
        String text = format.format(amount);
        assertEquals(0, amount.compareTo(new BigDecimal(reader.read(text))), tag + " " + text);
      }
    }
  }

  private static AmountReader reader(@Nullable DecimalMark mark, boolean semicolons) {
    return new AmountReader(mark, semicolons, () -> "line 1");
  }
}

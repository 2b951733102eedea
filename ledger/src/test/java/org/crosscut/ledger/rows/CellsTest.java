package org.crosscut.ledger.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellsTest {
  private static final String ALPHABET = "=+-@'\" ;\t\n\r1a";
  private static final Pattern FORMULA = Pattern.compile("(\\A|[;\t\r\n])[ \"]*[=+@-]");

  @ParameterizedTest
  @ValueSource(strings = {"007", "+4915112345", "-12", "o'neil", "'quoted'", "a-b=c", "x@y.org"})
  void otherIdsAreUnchanged(String id) {
    assertEquals(id, Cells.inert(id));
    assertEquals(id, Cells.exact(id));
  }

  @Test
  void aFormulaGetsAnApostrophe() {
    assertEquals("'=SUM(A1)", Cells.inert("=SUM(A1)"));
  }

  @Test
  void noCellIsLiveAndEveryIdComesBack() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100_000; trial++) {
      StringBuilder id = new StringBuilder();
      random
          .ints(1 + trial % 6, 0, ALPHABET.length())
          .forEach(at -> id.append(ALPHABET.charAt(at)));
      String cell = Cells.inert(id.toString());
      assertFalse(FORMULA.matcher(cell).find() && !cell.matches("[+-]1+"), cell);
      assertEquals(id.toString(), Cells.exact(cell));
    }
  }
}

package org.crosscut.hub.analysis;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosscut.protocol.outcome.Lineage;
import org.crosscut.spectral.lasting.Overlaps;
import org.junit.jupiter.api.Test;

class DescentTest {
  /** Id now, id before, accounts; the largest first. */
  private static final int[][] CELLS = {
    {0, 0, 990},
    {1, 1, 100},
    {2, 2, 100},
    {2, 3, 90},
    {3, 4, 60},
    {6, 6, 50},
    {4, 4, 40},
    {1, Overlaps.NEW, 30},
    {5, Overlaps.NEW, 20},
    {7, 0, 10},
    {5, 1, 1},
  };

  @Test
  void eachKindOfChangeIsNamedWithItsSources() {
    Overlaps overlaps = new Overlaps(column(0), column(1), column(2));
    Lineage lineage = Descent.of(9, overlaps, 8, id -> id == 6 ? 80 : 0);
    assertEquals(
        List.of(
            "STEADY[0]",
            "GROWN[1]",
            "MERGED[2, 3]",
            "SPLIT[4]",
            "SPLIT[4]",
            "NEW[]",
            "SHRUNK[6]",
            "SPLIT[0]"),
        IntStream.range(0, 8)
            .mapToObj(id -> lineage.change(id).name() + lineage.from(id))
            .toList());
  }

  @Test
  void aFewAccountsDoNotSpeakForThoseOfABankWithoutEarlierLabels() {
    Overlaps overlaps =
        new Overlaps(new int[3], new int[] {Overlaps.UNKNOWN, 0, 1}, new int[] {300, 9, 4});
    Lineage lineage = Descent.of(9, overlaps, 1, id -> id == 0 ? 14 : 500);
    assertEquals("STEADY[0]", lineage.change(0).name() + lineage.from(0));
  }

  private static int[] column(int field) {
    return Arrays.stream(CELLS).mapToInt(cell -> cell[field]).toArray();
  }
}

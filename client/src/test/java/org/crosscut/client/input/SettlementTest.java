package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettlementTest {
  private static final List<String> ODD =
      List.of("", " ", ",", ".", "-", "0", "\"", "\n", "\r", "=", "é", "E+5", "NULL", "-0.0\n");

  @TempDir Path folder;

  @Test
  void theShortCutGivesWhatAFullReadingWould() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int plain = 0;
    for (int trial = 0; trial < 600; trial++) {
      StringBuilder text = new StringBuilder(PlainLines.HEADER);
      String end = random.nextBoolean() ? "\n" : "\r\n";
      for (int row = trial % 200 == 0 ? 30_000 : 4; row > 0; row--) {
        text.append(end).append(random.nextBoolean() ? "a,07" : "b,gb82 west 1234 5698 7654 32");
        text.append(random.nextBoolean() ? ",a,1," : ",b,1,").append(10 * random.nextInt(-1, 3));
        text.append(List.of("", ".0", ".50", ".5").get(random.nextInt(4)));
      }
      text.append(end);
      if (trial % 3 > 0) {
        int place = text.length() - random.nextInt(40);
        text.replace(place, place + random.nextInt(2), ODD.get(random.nextInt(ODD.size())));
      }
      InputFile file = open(Files.writeString(folder.resolve("all.csv"), text));
      List<String> quick = settled(file, true);
      if (quick != null) {
        assertEquals(settled(file, false), quick, "trial " + trial);
        plain++;
      }
    }
    assertTrue(plain > 200, "plain " + plain);
  }

  private static @Nullable List<String> settled(InputFile file, boolean plain) {
    List<String> rows = new ArrayList<>();
    try (Settlement settlement =
        new Settlement(
            file,
            row ->
                rows.add(
                    new String(row.text, row.from, row.to - row.from, UTF_8)
                        + List.of(row.fromBank, row.toBank, row.line, row.digest)),
            false)) {
      if ((plain ? settlement.readIfPlain() : settlement.read()) == null) {
        return null;
      }
      for (int line = rows.size() + 1; line >= 2; line--) {
        rows.add(settlement.notes().equalBefore(line) + " " + settlement.notes().isLoneMinus(line));
      }
      return rows;
    }
  }

  @Test
  void equalRowsAreCountedAcrossAFileWhoseDigestsAndNotesAreOnDisk() throws IOException {
    int distinct = 400_000;
    Path path = folder.resolve("all.csv");
    try (Writer out = Files.newBufferedWriter(path)) {
      out.write(PlainLines.HEADER + "\n");
      for (int row = 0; row < 3 * distinct; row++) {
        out.write("a," + row % distinct + ",b,2,5\n");
      }
      out.write("a,7,b,2,-5\nb,2,a,7,-5\n");
    }
    try (Settlement settlement = new Settlement(open(path), _ -> {}, false)) {
      settlement.readIfPlain();
      for (int row = 0; row < 3 * distinct; row++) {
        assertEquals(row / distinct, settlement.notes().equalBefore(row + 2));
      }
      assertEquals(
          List.of(false, true),
          List.of(
              settlement.notes().isLoneMinus(3 * distinct + 2),
              settlement.notes().isLoneMinus(3 * distinct + 3)));
    }
  }

  private static InputFile open(Path path) {
    return TransferInput.open(path, InputOptions.DEFAULT, List.of("a", "b")).files().getFirst();
  }
}

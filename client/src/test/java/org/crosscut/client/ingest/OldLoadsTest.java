package org.crosscut.client.ingest;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.Load;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldLoadsTest {
  /** What release 0.3 wrote for the rows 0 to 19 of January 4. */
  private static final String NOTE =
      "file2:GS90bXAvZmlsZXMteHo2MWQxeTQvYS5jc3a_1Dz_JoIhSPkM-j8nedgmFI7fmcFEu6XVHSC521wjwW5aNv"
          + "kpcYHUOqgVIGW2CthCXrQ1MRIlqMwQEZm8rCW1jxQUYk2fYc6w3KuIsPeYsH7RaQjsvKABYVGZ-ZAAbekCR7zj2R"
          + "ryflrcMcIBatU9bK3mCOTRdgDiRfI7iD2FWwT9x_D9Win_VJVhNsjB_OXuz-UclX_6pSlUAK9SP07vWF599Mgstd"
          + "_b-ycyTmBPEO7V_O9kF-KVwHb2fFqN8aRUVKnqRvOgsNA63fqMdrZmM85rnZSfG0ILrodLon9LDsaRIvDaY4L_5O"
          + "QybAsvuyCBzrpVZ34G4RQQTZSyenTwAQAAAAAAAAAAAIACAAAAAAAAAAAAAAAAAAACAACAAAAAAAAAAAAAAAAAAA"
          + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
          + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
          + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
          + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABQBFA==";

  private final Path folder;
  private final LocalBanks banks;

  OldLoadsTest(@TempDir Path folder) {
    this.folder = folder;
    banks = new LocalBanks(folder);
  }

  @AfterEach
  void close() {
    banks.close();
  }

  @Test
  void aFileThatGrowsAfterTheUpgradeAddsOnlyItsNewRows() throws IOException {
    saveAsRelease03(0, 20);
    load(rows(0, 20, 4), Doubts.REFUSE);
    load(rows(0, 20, 4) + rows(15, 25, 5), Doubts.REFUSE);
    load(rows(0, 20, 4) + rows(15, 25, 5) + rows(0, 5, 6), Doubts.REFUSE);
    assertEquals(35, banks.ownedRows(0));
  }

  @Test
  void anInterruptedLoadIsFinishedFromTheEndOfALaterFile() throws IOException {
    saveAsRelease03(5, 12);
    load(rows(20, 25, 5) + rows(0, 20, 4), Doubts.REFUSE);
    load(rows(25, 30, 6) + rows(20, 25, 5) + rows(0, 20, 4), Doubts.REFUSE);
    assertEquals(30, banks.ownedRows(0));
  }

  @Test
  void aCorrectedCellIsInDoubtAndAnotherDayIsNot() throws IOException {
    saveAsRelease03(0, 20);
    String corrected = rows(0, 20, 4).replace("R7", "R70") + rows(20, 25, 5);
    refuse("--resume", corrected, Doubts.REFUSE);
    load(corrected, Doubts.SAVED);
    load(rows(0, 20, 28), Doubts.REFUSE);
    assertEquals(45, banks.ownedRows(0));
  }

  @Test
  void oneOfItsRowsElsewhereInAFileIsRefusedEvenWithResume() throws IOException {
    saveAsRelease03(0, 20);
    String overlap = rows(100, 300, 5) + rows(7, 8, 4) + rows(300, 500, 5);
    refuse("--as-new", overlap, Doubts.SAVED);
    load(overlap, Doubts.NEW);
    assertEquals(421, banks.ownedRows(0));
  }

  @Test
  void itsRowsAtAnotherRateAreRefused() throws IOException {
    saveAsRelease03(0, 20);
    String text =
        PlainLines.HEADER + ",booked,reference,currency\n" + rows(0, 20, 4).replace("\n", ",USD\n");
    Path file = Files.writeString(folder.resolve("a.csv"), text);
    assertThrows(
        Failure.class, () -> banks.ingest(file, LocalBanks.atRate("0.9"), "", Doubts.REFUSE));
    assertEquals(20, banks.ownedRows(0));
  }

  /** That release, too, sent only the five columns. */
  private void saveAsRelease03(int from, int to) {
    String csv = PlainLines.HEADER + "\n" + rows(from, to, 4).replaceAll(",2027.*", "");
    banks.post(0, "key", csv, new Load.Part("old", new Load.Rows(from + 1, to), NOTE));
  }

  private static String rows(int from, int to, int day) {
    return IntStream.range(from, to)
        .mapToObj(row -> "a,payer%d,a,payee,%1$d.5,2027-01-%02d,R%1$d\n".formatted(row, day))
        .collect(joining());
  }

  private void load(String rows, Doubts doubts) throws IOException {
    Path file = folder.resolve("a.csv");
    Files.writeString(file, PlainLines.HEADER + ",booked,reference\n" + rows);
    banks.ingest(file, InputOptions.DEFAULT, "", doubts);
  }

  private void refuse(String advice, String rows, Doubts doubts) {
    Failure refusal = assertThrows(Failure.class, () -> load(rows, doubts));
    assertTrue(String.valueOf(refusal.getMessage()).contains(advice), refusal.getMessage());
    assertEquals(20, banks.ownedRows(0));
  }
}

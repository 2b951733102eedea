package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corrections of non-members' receipts that were saved by the rules of release 0.5. */
class EarlyReceiptsTest extends OneBank {
  EarlyReceiptsTest(@TempDir Path folder) {
    super(folder);
    bank.mayGuard = false;
    bank.intake.declare("default", "{\"outsiders\": true}");
  }

  private static String others(int from, int to) {
    return versions(
        IntStream.range(from, to)
            .mapToObj("YY,p,a,other,0,@0,O%d,,booked"::formatted)
            .toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"0, ',booked', true", "3000, ',booked', true", "300, '2,booked', false"})
  void aCorrectedPayerIsRefusedUntilTheOldRowIsDeleted(int others, String change, String correct)
      throws IOException {
    bank.post(ids("ZZ,wrong,a,q,3.0,@0,1"));
    bank.post(others(0, others));
    bank.mayGuard = true;
    bank.post(others(others, 2 * others));
    if (others > 0) bank.restart();
    String right = versions("ZZ,right,a,q,3,@0,1," + change);
    assertRefused("renamed", () -> bank.post(right, "Correct", correct));
    assertRefused(
        "renamed",
        () -> bank.intake.preview(right.getBytes(UTF_8), Replica.terms("Correct", correct), false));
    bank.post(
        versions(
            "ZZ,right,a,q,3,@0,1," + change,
            "ZZ,wrong,a,q,3,@0,1," + change.replace("booked", "cancelled")),
        "Correct",
        correct);
    assertEquals("q<3", bank.outsideTotals());
    bank.replay();
  }

  @Test
  void aReceiptThatIsSavedAfterTheFirstSearchIsFoundToo() {
    for (int id = 0; id < 2; id++) {
      bank.post(ids("ZZ,wrong,a,q,3,@0," + id));
      String right = ids("ZZ,right,a,q,3,," + id);
      assertRefused(
          "renamed", () -> bank.intake.submit("k", right.getBytes(UTF_8), Replica.terms(CORRECT)));
    }
  }

  @Test
  @KnownBug("with ids by account, the old name is a digest of an account that is not kept")
  void aCorrectedPayerIsRefusedWithIdsByAccountToo() {
    bank.intake.declare("default", "{\"id_scope\": [\"account\"], \"outsiders\": true}");
    bank.post(ids("ZZ,wrong,a,q,3,@0,1"));
    bank.mayGuard = true;
    assertRefused("renamed", () -> bank.post(ids("ZZ,right,a,q,3,@0,1"), CORRECT));
  }

  @Test
  void otherReceiptsWithItsIdAreTaken() {
    bank.post(versions("ZZ,p,a,q,3,@0,1,1,booked", "YY,r,a,q,3,@0,1,1,booked"));
    bank.mayGuard = true;
    String rows =
        versions(
            "ZZ,p,a,q,3,@0,1,2,booked",
            "YY,r,a,q,3,@0,1,2,booked",
            "XX,s,a,q,3,@0,1,1,booked",
            "WW,t,a,q,4,@1,1,2,booked",
            "VV,u,a,y,3,@0,1,2,booked",
            "UU,v,a,q,3,@2,1,2,booked");
    assertCounts("repeated 2 outside 4", bank.post(rows));
    assertCounts("outside 1", bank.post(versions("TT,w,a,q,3,@0,1,2,booked"), "Unchecked", "add"));
  }
}

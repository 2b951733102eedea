package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each name is saved once, whether its rows come in batches, streams or files. */
class CountingByIdTest {
  private static final String IDS = ",booking_date,transaction_id";

  private final Replica bank;

  CountingByIdTest(@TempDir Path folder) {
    bank = new Replica(folder, 16);
  }

  @AfterEach
  void close() {
    bank.close();
  }

  private static String csv(String further, String... rows) {
    return Replica.HEADER.strip() + further + "\n" + String.join("\n", rows) + "\n";
  }

  private static String ids(String... rows) {
    return csv(IDS, rows);
  }

  private static void assertCounts(String expected, Receipt receipt) {
    assertEquals(expected, Replica.counts(receipt));
  }

  @Test
  void aFeedThatBatchesAnewSavesOnlyItsNewRows() throws IOException {
    bank.post(ids("a,x,a,y,1,2027-03-01,T1", "a,x,a,y,1,2027-03-01,T2"));
    bank.restart();
    assertCounts(
        "owned 1 repeated 1",
        bank.post(ids("a,x,a,y,1.00,2027-03-01T23:30:00Z,T2", "a,x,a,y,1,2027-03-01,T3")));
    assertEquals(Map.of("x>a:y", 3f), bank.graph());
  }

  @Test
  void anIdIsOneTransferInAFileAndThenABatchAndTwiceInOne() {
    String rows = ids("a,x,b,y,5,2027-03-01,T1", "a,x,b,y,5,2027-03-01,T1");
    assertCounts("owned 1 repeated 1", bank.postFile("monday", rows));
    assertCounts("repeated 2", bank.post(rows));
    assertCounts("repeated 1", bank.post(csv(",uetr", "a,x,b,y,5,T1")));
    assertEquals(Map.of("x>b:y", 5f), bank.graph());
  }

  @Test
  void idsThatDifferOnlyInCaseOrAHyphenAreDifferent() {
    String csv = csv(",txn_id", "a,x,a,y,1,ab-1", "a,x,a,y,1,AB-1", "a,x,a,y,1,ab1");
    assertCounts("owned 3", bank.post(csv));
  }

  @Test
  void aReversalMayCarryItsOriginalsId() {
    String rows = ids("a,x,a,y,5,2027-03-01,T1", "a,x,a,y,-5,2027-03-02,T1");
    assertCounts("owned 2", bank.post(rows));
    assertCounts("repeated 2", bank.post(rows));
    assertEquals(Map.of(), bank.graph());
  }

  @Test
  void aKnownNameWithOtherContentRefusesTheWholeBatchAndLeavesItsKeyUnused() {
    bank.post(ids("a,x,a,y,5,2027-03-01,T1"));
    Map.of(
            "a,z,a,y,5,2027-03-01,T1", "another payer",
            "a,x,b,y,5,2027-03-01,T1", "another payee",
            "a,x,a,y,6,2027-03-01,T1", "another amount",
            "a,x,a,y,5,2027-03-08,T1", "another booking day")
        .forEach((row, difference) -> {
          byte[] csv = ids("a,new,a,y,1,2027-03-01,T2", "", row).getBytes(UTF_8);
          Refused refused = assertThrows(Refused.class, () -> bank.intake.submit("key", csv));
          assertEquals(409, refused.status());
          assertEquals(Refusal.CONFLICT, refused.refusal().cause());
          assertEquals(4, refused.refusal().line());
          assertTrue(refused.refusal().detail().contains(difference), difference);
        });
    assertEquals(2, bank.ledger.accounts());
    assertEquals(Map.of("x>a:y", 5f), bank.graph());
    assertCounts("owned 1", bank.submit("key", "a,p,a,q,1"));
  }

  @Test
  void aCorrectionMovesTheRowInTheGraphAndInTheTotals(@TempDir Path other) {
    bank.post(ids("a,x,b,y,5,2027-03-01,T1", "b,p,a,q,3,2027-03-01,T1"));
    String right = ids("a,x,c,z,4,2027-03-02,T1", "b,r,a,s,2,2027-03-02,T1");
    assertCounts("corrected 2", bank.post(right, "Correct", "true"));
    assertEquals(Map.of("x>c:z", 4f), bank.graph());
    try (Replica clean = new Replica(other, 16)) {
      clean.post(right);
      assertEquals(clean.dealings(), bank.dealings());
    }
    assertEquals(4, bank.ledger.watermark().rows());
  }

  @Test
  void theHighestVersionStandsInAnyOrderEvenIfItIsNoPayment() {
    String columns = ",transaction_id,version,status";
    assertCounts("skipped 1", bank.post(csv(columns, "a,x,a,y,5,T1,3,CANCELLED")));
    assertCounts("skipped 1", bank.post(csv(columns, "a,x,a,y,5,T1,2,COMPLETED")));
    bank.post(csv(columns, "a,x,a,z,1,T2,1,COMPLETED"));
    assertCounts("repeated 1", bank.post(csv(columns, "a,x,a,z,1,T2,7,COMPLETED")));
    assertCounts(
        "skipped 1", bank.post(csv(columns, "a,x,a,z,2,T2,6,COMPLETED"), "Correct", "true"));
    assertCounts("corrected 1", bank.post(csv(columns, "a,x,a,z,3,T2,8,COMPLETED")));
    assertThrows(Refused.class, () -> bank.post(csv(columns, "a,x,a,z,4,T2,8,COMPLETED")));
    assertEquals(Map.of("x>a:z", 3f), bank.graph());
  }

  @Test
  void aPendingRowCountsOnceItIsBookedAndARevertedOneNoLonger() {
    String columns = ",transaction_id,status";
    assertCounts("skipped 1", bank.post(csv(columns, "a,x,a,y,5,T1,PENDING")));
    assertCounts("owned 1", bank.post(csv(columns, "a,x,a,y,5,T1,COMPLETED")));
    String reverted = csv(columns, "a,x,a,y,5,T1,CANCELLED");
    assertThrows(Refused.class, () -> bank.post(reverted));
    assertCounts("corrected 1", bank.post(reverted, "Correct", "true"));
    assertCounts("repeated 1", bank.post(reverted));
    assertEquals(Map.of(), bank.graph());
    assertEquals(0, bank.ledger.ownedRows());
    assertThrows(BadBatch.class, () -> bank.post(csv(columns, "a,x,a,y,5,T2,ZZ9")));
  }

  @Test
  void aMirrorIsNamedApartAndNeverRefusesABatch() {
    bank.post(ids("b,p,a,q,3,2027-03-01,T1"));
    assertCounts(
        "owned 1 mirrored 1 skipped 1",
        bank.post(
            ids("b,p,a,q,4,2027-03-01,T1", "c,p,a,q,3,2027-03-01,T1", "a,x,b,y,5,2027-03-01,T1")));
  }

  @Test
  void aSourceMayDeclareThatItsIdsAreUniqueOnlyByDayAccountOrSource() {
    bank.intake.declare("daily", "{\"id_scope\": [\"day\", \"account\"]}");
    String rows = ids("a,x,a,y,1,2027-03-01,1", "a,x,a,y,1,2027-03-02,1", "a,z,a,y,1,2027-03-02,1");
    assertCounts("owned 3", bank.post(rows, "Source", "daily"));
    assertCounts("repeated 3", bank.post(rows, "Source", "daily"));
    String one = ids("a,x,a,y,1,2027-03-05,1");
    for (String source : List.of("cards", "wires")) {
      bank.intake.declare(source, "{\"id_scope\": [\"source\"]}");
    }
    assertCounts("owned 1", bank.post(one, "Source", "cards"));
    assertThrows(Refused.class, () -> bank.post(one, "Source", "wires"));
    bank.intake.declare("wires", "{\"id_scope\": [\"source\"], \"disjoint_from\": [\"cards\"]}");
    assertCounts("owned 1", bank.post(one, "Source", "wires"));
  }

  @Test
  void aProfileIsKeptInTheLogAndReadsItsSourcesBatches() throws IOException {
    String csv = "from_bank,IBAN,to_bank,to_account,Betrag,Nr\na,x,BBBBDEFF,y,-5,7\n";
    assertThrows(BadBatch.class, () -> bank.post(csv, "Source", "core"));
    assertThrows(BadBatch.class, () -> bank.intake.declare("core", "{\"colums\": {}}"));
    bank.intake.declare(
        "core",
        """
        {"columns": {"from_account": "IBAN", "amount": "Betrag", "transaction_id": "Nr"},
         "minus": "out", "bank_names": {"BBBBDEFF": "b"}}\
        """);
    bank.restart();
    assertCounts("owned 1", bank.post(csv, "Source", "core"));
    assertCounts("repeated 1", bank.post(csv, "Source", "core"));
    assertEquals(Map.of("x>b:y", 5f), bank.graph());
  }

  @Test
  void aVoterThatIsBehindReadsABatchAgainByTheNewProfile(@TempDir Path other) {
    try (Replica follower = new Replica(other, 16)) {
      bank.intake.declare("default", "{\"minus\": \"out\"}");
      Intake behind = new Intake(follower.ledger, bank::append);
      behind.beforeRefusing(() -> follower.ledger.apply(1, bank.entries.getFirst()));
      behind.submit("key", csv("", "a,x,a,y,-5").getBytes(UTF_8));
      assertEquals(Map.of("x>a:y", 5f), bank.graph());
    }
  }

  @Test
  void aConvertedRowIsComparedAsItWasWritten() {
    String columns = ",transaction_id,written_amount";
    bank.postFile("monday", csv(columns, "a,x,a,y,92,T1,100 USD"));
    assertCounts("repeated 1", bank.postFile("tuesday", csv(columns, "a,x,a,y,93,T1,100 USD")));
    assertThrows(Refused.class, () -> bank.postFile("f", csv(columns, "a,x,a,y,92,T1,99 USD")));
    assertEquals(Map.of("x>a:y", 92f), bank.graph());
  }

  @Test
  void aCorrectionLeavesTheWindowWithItsOriginal() {
    bank.post(csv(",transaction_id", "a,x,a,y,5,T1", "a,x,a,y,2,T2"));
    bank.passDays(2, 4);
    bank.post(csv(",transaction_id", "a,x,a,z,6,T1"), "Correct", "true");
    assertEquals(Map.of("x>a:y", 2f, "x>a:z", 6f), bank.graph(4));
    bank.passDays(4, 4);
    assertEquals(Map.of(), bank.graph(4));
  }

  @Test
  void aPaymentWithANonMemberMovesToAnEdgeOnceWhenItsBankIsKnown() {
    String before = ids("a,x,ZZ,y,5,2027-03-01,T1", "ZZ,p,a,q,3,2027-03-01,T9");
    assertThrows(BadBatch.class, () -> bank.post(before));
    assertCounts("outside 2", bank.post(before, "Outsiders", "true"));
    assertCounts("repeated 2", bank.post(before, "Outsiders", "true"));
    assertEquals(Map.of(), bank.graph());
    assertEquals("q<3 x>5", bank.outsideTotals());
    assertCounts("owned 1 mirrored 1", bank.post(before.replace("ZZ", "c")));
    assertCounts("repeated 2", bank.post(before.replace("ZZ", "c")));
    assertCounts("repeated 1 skipped 1", bank.post(before, "Outsiders", "true"));
    assertEquals(Map.of("x>c:y", 5f), bank.graph());
    assertEquals("", bank.outsideTotals());
  }

  @Test
  void aDryRunDecidesAlikeAndChangesNothing() {
    bank.post(ids("a,x,a,y,5,2027-03-01,T1"));
    String csv =
        ids("a,x,a,y,5,2027-03-01,T1", "a,x,a,y,-1,2027-03-01,T2", "a,x,a,z,-1,2027-03-01,T3");
    Preview preview = bank.intake.preview(csv.getBytes(UTF_8), Terms.NONE, true);
    assertCounts("owned 2 repeated 1", preview.receipt());
    assertEquals(List.of(4L), preview.unmatched());
    byte[] conflict = ids("a,x,a,y,6,2027-03-01,T1").getBytes(UTF_8);
    assertThrows(Refused.class, () -> bank.intake.preview(conflict, Terms.NONE, false));
    assertEquals(1, bank.entries.size());
    assertCounts("owned 2 repeated 1", bank.post(csv));
  }
}

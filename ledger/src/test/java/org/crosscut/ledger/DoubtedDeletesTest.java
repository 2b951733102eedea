package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Under an undeclared {@code op}, a D may be a debit or a delete. */
class DoubtedDeletesTest extends OneBank {
  private static final String OP = ",booking_date,transaction_id,op";

  DoubtedDeletesTest(@TempDir Path folder) {
    super(folder);
  }

  private void assertDoubted(String batch, String... headers) {
    String why = assertThrows(BadBatch.class, () -> bank.post(batch, headers)).toString();
    assertTrue(why.contains("may be a debit"), why);
  }

  private static String[] atOffset(int offset) {
    return new String[] {"Load", Load.OF_TOPIC + "t:0 %1$d %1$d t".formatted(offset)};
  }

  @Test
  void debitsThatPassForDeletesAreRefusedAsInAFile() {
    String debits = csv(",booking_date,transaction_id,op", "a,x,b,y,5,@0,1,D");
    assertThrows(BadBatch.class, () -> bank.post(debits));
    String asDeletes = "{\"columns\": {\"operation\": \"op\"}}";
    assertCounts("skipped 1", bank.post(debits, "Profile", asDeletes));
    assertCounts("skipped 1", bank.post(debits, "Profile", "{\"statuses\": {\"D\": \"delete\"}}"));
    String asDebits = "{\"columns\": {\"operation\": \"\", \"direction\": \"op\"}}";
    assertCounts("owned 1", bank.post(debits, "Profile", asDebits));
  }

  @Test
  void inATopicADIsDoubtedWhateverItsNeighbours() {
    String records = csv(",transaction_id,op", "a,x,b,y,5,1,I", "a,x,b,y,5,2,D");
    String offsets = Load.OF_TOPIC + "t:0 0 1 t";
    assertThrows(BadBatch.class, () -> bank.post(records, "Load", offsets));
    assertEquals(1, bank.post(records.replace("2,D", "1,D"), "Load", offsets).corrected());
  }

  @Test
  void aDeleteOfARowThatIsNoPaymentIsInNoDoubtAndVouchesForNoOther() {
    String columns = ",transaction_id,status,Op";
    String failed = "a,x,a,y,5,T1,failed,D";
    assertCounts("skipped 2", bank.post(csv(columns, failed, "a,x,a,y,5,T2,pending,D")));
    assertThrows(BadBatch.class, () -> bank.post(csv(columns, failed, "a,x,a,y,5,T3,booked,D")));
  }

  @Test
  void anIVouchesForNoOtherRowsD() {
    String mixed = csv(OP, "a,x,b,y,5,@0,1,I", "a,x,b,y,5,@0,2,D");
    assertDoubted(mixed);
    bank.post(csv(OP, "a,x,b,y,5,@0,1,I"));
    assertDoubted(mixed);
  }

  @Test
  void aVersionMakesNoDeleteOfADebit() {
    assertDoubted(changes("a,x,b,y,5,@0,1,1,D"));
    assertDoubted(changes("a,x,b,y,5,@0,1,1,D"), atOffset(0));
    assertDoubted(changes("a,x,b,y,5,@0,1,2,D", "a,x,b,y,5,@0,1,2,D", "a,x,b,y,4,@0,1,1,D"));
  }

  @Test
  void norDoesItsOwnPendingVersion() {
    String columns = ",transaction_id,version,status,op";
    String pending = "a,x,b,y,5,T,1,pending,D";
    bank.post(csv(columns, pending));
    assertDoubted(csv(columns, pending, "a,x,b,y,5,T,2,booked,D"));
  }

  @Test
  void aDebitThatRepeatsASavedPaymentDeletesNothing() {
    bank.post(ids("a,x,b,y,5,@0,1"));
    String lone = csv(OP, "a,x,b,y,5,@0,1,D");
    assertDoubted(lone);
    assertDoubted(lone, atOffset(0));
    bank.post(csv(OP, "a,x,b,y,5,@0,2,I"));
    assertCounts("corrected 1", bank.post(lone));
  }

  @Test
  void aStreamFromBeforeTheGuardsGoesOn() {
    bank.mayGuard = false;
    bank.post(csv(OP, "a,x,b,y,5,@0,1,I"));
    bank.mayGuard = true;
    assertCounts("corrected 1", bank.post(csv(OP, "a,x,b,y,5,@0,1,D")));
  }

  @Test
  void deletesThatShowWhatTheyAreNeedNoDeclaration() {
    bank.post(csv(OP, "a,x,b,y,5,@0,1,I"));
    assertEquals(1, bank.post(csv(OP, "a,x,b,y,6,@0,1,U", "a,x,b,y,5,@0,2,D")).skipped());
    String deletes = csv(OP, "a,x,b,y,6,@0,1,D", "a,x,b,y,5,@0,3,D");
    assertEquals(1, bank.post(deletes).corrected());
    assertEquals(1, bank.post(deletes).repeated());
    assertCounts("skipped 1", bank.post(csv(OP, "a,x,b,y,5,@0,4,d")));
    assertCounts("skipped 1", bank.post(csv(OP, "b,y,a,x,5,@0,5,D")));
    assertCounts("skipped 2", bank.post(changes("a,x,b,y,5,@0,6,2,D", "a,x,b,y,5,@0,6,1,I")));
  }

  @Test
  void aTopicWithVersionsMayRepeatItsDeletes() {
    int offset = 0;
    for (String change : new String[] {"1,I", "2,D", "2,D", "3,I", "2,D", "4,D", "2,D"}) {
      bank.post(changes("a,x,b,y,5,@0,T," + change), atOffset(offset++));
    }
    assertCounts("skipped 1", bank.post(changes("a,x,b,y,5,@0,T,3,I")));
  }
}

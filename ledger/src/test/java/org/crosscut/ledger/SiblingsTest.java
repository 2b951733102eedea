package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of one row leaves another that has its id. Each step is one row's cells. */
class SiblingsTest extends OneBank {
  private static final String EVENTS = "status,op";
  private static final String SNOWFLAKE = "METADATA$ACTION,METADATA$ROW_ID";
  private static final String NET = "status,METADATA$ACTION,METADATA$ISUPDATE,METADATA$ROW_ID";
  private static final String[] FILE_UPDATES = {"File-Updates", "true"};

  SiblingsTest(@TempDir Path folder) {
    super(folder);
  }

  private static String batch(String columns, String... steps) {
    String rows = "a,x,b,y," + String.join(",T\na,x,b,y,", steps) + ",T";
    return csv("," + columns + ",transaction_id", rows);
  }

  private void send(String columns, String steps) {
    for (String step : steps.split(" ")) bank.post(batch(columns, step.split("\\+")));
  }

  private void assertPaid(float amount) {
    assertEquals(amount == 0 ? Map.of() : Map.of("x>b:y", amount), bank.graph());
    bank.replay();
  }

  @ParameterizedTest
  @CsvSource({
    "'5,pending,c 5,booked,c 5,pending,d', 5",
    "'5,booked,c 5,pending,c 5,pending,d 5,pending,d', 5",
    "'5,failed,c 5,booked,c 5,failed,d 5,failed,d', 5",
    "'5,failed,c+5,booked,c+5,failed,d', 5",
    "'5,pending,c 5,failed,u 7,booked,c 5,failed,d', 7",
    "'5,failed,c 5,booked,c 5,failed,d 5,booked,d', 0",
    "'5,failed,c 5,booked,c 5,cancelled,d', 0",
    "'5,failed,c 5,booked,u 5,failed,d', 0",
    "'5,pending,c 5,pending,c 5,booked,u 5,cancelled,d', 0",
    "'5,booked,c 5,pending,u 5,pending,d', 0",
    "'5,booked,c 5,pending,u 5,pending,d+6,booked,c', 6",
    "'0,pending,c 5,booked,u 0,cancelled,u', 0"
  })
  void aDeleteOfARowThatNeverCountedLeavesThePayment(String steps, float amount) {
    send(EVENTS, steps);
    assertPaid(amount);
  }

  @Test
  void aZeroThatMayCancelAPendingRefundIsRefused() throws IOException {
    send(EVENTS, "5,booked,c -3,pending,c");
    bank.restart();
    assertRefused("conflict", () -> send(EVENTS, "0,cancelled,u"));
    send(EVENTS, "-3,cancelled,u");
    assertPaid(5);
    send(EVENTS, "5,cancelled,u");
    assertPaid(0);
  }

  @Test
  void soIsAPendingRowsDeleteIfAFileHasBookedItsId() {
    send(EVENTS, "5,pending,c");
    bank.postFile("f", csv(",transaction_id", "a,x,b,y,5,T"));
    assertRefused("conflict", () -> send(EVENTS, "5,pending,d"));
    bank.post(batch(EVENTS, "5,pending,d"), CORRECT);
    assertPaid(0);
  }

  @Test
  void soIsAFailedRowsDeleteIfAnUpdateMayHaveBookedIt() {
    assertRefused("conflict", () -> send(EVENTS, "5,failed,c+5,failed,c+5,booked,u+5,failed,d"));
    send(EVENTS, "5,failed,c 5,failed,c 5,booked,u");
    assertRefused("conflict", () -> send(EVENTS, "5,failed,d"));
  }

  @Test
  @KnownBug("one row that was inserted twice and then booked has the bytes of a row and its retry")
  void aTrueDeleteIsTakenThoughItLooksLikeAFailedRows() {
    send(EVENTS, "5,failed,c 5,failed,c 5,booked,u");
    assertDoesNotThrow(() -> send(EVENTS, "5,failed,d"));
    assertPaid(0);
  }

  @Test
  void aZeroWithAVersionIsRefusedToo() {
    String columns = EVENTS + ",version";
    send(columns, "5,booked,c,1 -3,pending,c,2");
    assertRefused("conflict", () -> send(columns, "0,cancelled,u,3"));
  }

  @Test
  @KnownBug("an update of either row has these bytes, as has that of one row inserted twice")
  void cancellingAPendingRowLeavesTheBookedOneWithItsId() {
    send(EVENTS, "5,pending,c 5,booked,c 5,cancelled,u");
    assertPaid(5);
  }

  @ParameterizedTest
  @CsvSource({
    "'5,INSERT,r1 5,INSERT,r2 5,DELETE,r1', 5",
    "'5,INSERT,r1 6,INSERT,r2 5,DELETE,r1 7,INSERT,r3 6,DELETE,r2', 7",
    "'5,INSERT,r1 5,INSERT,r2 5,DELETE,r1 5,DELETE,r2', 0",
    "'5,INSERT,r1 5,INSERT,r1 5,DELETE,r1', 0",
    "'5,INSERT,r1 5,INSERT,r2+5,DELETE,r1 5,DELETE,r2 5,INSERT,r3 5,DELETE,r3', 0",
    "'5,INSERT,r1 5,INSERT,r2 5,DELETE,r1 5,INSERT,r1 5,DELETE,r2', 0",
    "'5,INSERT,r1 5,INSERT,r2 5,DELETE,r1 5,DELETE,r1', 5",
    "'5,INSERT,r1 5,INSERT,r2 5,INSERT,r3 5,DELETE,r1 5,DELETE,r2', 5",
    "'5,INSERT, 5,DELETE,', 0",
    "'5,INSERT, 5,INSERT,+5,DELETE, 5,DELETE,', 0",
    "'5,INSERT, 5,DELETE,+5,INSERT, 5,DELETE,', 0"
  })
  void anOverwritesLateDeleteLeavesItsInsert(String steps, float amount) {
    send(SNOWFLAKE, steps);
    assertPaid(amount);
  }

  @Test
  void withNoRowIdItIsRefusedUntilItsSenderSaysThatItCorrects() {
    send(SNOWFLAKE, "5,INSERT, 5,INSERT,");
    assertRefused("conflict", () -> send(SNOWFLAKE, "5,DELETE,"));
    bank.post(batch(SNOWFLAKE, "5,DELETE,"), CORRECT);
    assertPaid(0);
  }

  @Test
  @KnownBug("with no row ids, an insert that is sent twice has the bytes of an overwrite")
  void aTrueDeleteIsTakenThoughItLooksLikeAnOverwrittenRows() {
    send(SNOWFLAKE, "5,INSERT,");
    send(SNOWFLAKE, "5,INSERT,");
    assertDoesNotThrow(() -> send(SNOWFLAKE, "5,DELETE,"));
    assertPaid(0);
  }

  @Test
  void soIsOneWithARowIdIfFilesBringThePayment() {
    bank.postFile("f", csv(",transaction_id", "a,x,b,y,5,T"));
    send(SNOWFLAKE, "5,INSERT,r1");
    bank.postFile("g", csv(",transaction_id", "a,x,b,y,6,T"), CORRECT);
    assertRefused("conflict", () -> send(SNOWFLAKE, "6,DELETE,r2"));
  }

  @ParameterizedTest
  @CsvSource({"r1, 5", "r1, 6", "r2, 6"})
  void orIfAFileWithUpdatesMayHaveOverwrittenItSince(String rowId, int amount) throws IOException {
    send(SNOWFLAKE, "5,INSERT,r1 5,INSERT," + rowId);
    overwriteByFile(amount);
    bank.restart();
    assertRefused("conflict", () -> send(SNOWFLAKE, amount + ",DELETE,r3"));
    bank.post(batch(SNOWFLAKE, amount + ",DELETE,r3"), CORRECT);
    assertPaid(0);
  }

  @Test
  void suchAFileLeavesKnownRowIdsTheirMeaning() {
    overwriteByFile(5);
    send(SNOWFLAKE, "5,DELETE,r0 5,INSERT,r1 5,INSERT,r2 5,DELETE,r1");
    bank.postFile("other", csv(",transaction_id,op", "a,x,b,y,0,U,update"), FILE_UPDATES);
    send(SNOWFLAKE, "5,DELETE,r1");
    assertPaid(5);
    send(SNOWFLAKE, "5,DELETE,r2");
    assertPaid(0);
  }

  private void overwriteByFile(int amount) {
    bank.postFile("f", csv(",transaction_id,op", "a,x,b,y," + amount + ",T,update"), FILE_UPDATES);
  }

  @ParameterizedTest
  @CsvSource({
    "'5,failed,INSERT,0,a 5,booked,INSERT,0,b 5,failed,DELETE,0,a', 5",
    "'5,failed,INSERT,0, 5,booked,INSERT,0, 5,failed,DELETE,0,', 5",
    "'5,booked,INSERT,0,a+5,pending,INSERT,0,b', 5",
    "'5,booked,INSERT,0,a 5,pending,INSERT,0,b 5,pending,DELETE,0,b', 5",
    "'5,booked,INSERT,0,a 5,pending,INSERT,0,b+5,booked,DELETE,0,a', 0",
    "'5,booked,INSERT,0, 5,booked,DELETE,0,+5,pending,INSERT,0,', 0",
    "'5,booked,INSERT,0, 5,failed,INSERT,0,+5,booked,DELETE,0,', 0",
    "'5,booked,INSERT,0,a 5,booked,DELETE,1,a+5,pending,INSERT,1,a', 0"
  })
  void anOverwritesRowsMayBeNoPayments(String steps, float amount) {
    send(NET, steps);
    assertPaid(amount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pending", "failed"})
  void suchARowMayThenBeBookedAndDeleted(String status) {
    send(NET, "5,booked,INSERT,0,a 5,booked,INSERT,0,b+5,booked,DELETE,0,a");
    send(NET, "5,%s,INSERT,0,c+5,booked,DELETE,0,b".formatted(status));
    send(NET, "5,%s,DELETE,1,c+5,booked,INSERT,1,c 5,booked,DELETE,0,c".formatted(status));
    assertPaid(0);
  }

  @Test
  void theDeleteOfARowFromBeforeTheStreamIsRefusedBesideAnotherRow() {
    send(SNOWFLAKE, "5,INSERT,r2");
    assertRefused("conflict", () -> send(SNOWFLAKE, "5,DELETE,r1"));
    send(SNOWFLAKE, "5,DELETE,r2");
    assertPaid(0);
  }

  @Test
  @KnownBug("a row that was cancelled since a snapshot had it is inserted with these bytes too")
  void aFailedRowsInsertLeavesThePaymentInAStreamOfNetEffects() {
    send(NET, "5,booked,INSERT,0,a 5,failed,INSERT,0,b");
    assertPaid(5);
  }

  @Test
  void aFailedAttemptAfterAPurgeCorrectsNothing() {
    send(EVENTS, "5,failed,c 5,booked,c");
    assertRefused("conflict", () -> send(EVENTS, "5,failed,d+5,failed,c"));
    send(EVENTS, "5,booked,d+5,failed,c");
    assertPaid(0);
  }

  @Test
  @KnownBug("a batch's reader does not know that the bank will skip the delete before the insert")
  void norDoesAnotherPayment() {
    send(EVENTS, "5,pending,c 5,booked,c");
    assertRefused("conflict", () -> send(EVENTS, "5,pending,d+7,booked,c"));
  }

  @Test
  @KnownBug("a refused row leaves no trace, so its delete looks like the payment's")
  void thePurgeOfAFailedRowThatWasRefusedLeavesThePayment() {
    send(EVENTS, "5,booked,c");
    assertThrows(Refused.class, () -> send(EVENTS, "5,failed,c"));
    send(EVENTS, "5,failed,d");
    assertPaid(5);
  }

  @Test
  @KnownBug("a pending row that has only the payment's id is deleted with these bytes too")
  void aPaymentMayBecomePendingAgainAndBeDeletedByAFlag() {
    send("status,__deleted", "5,booked,false 5,pending,false 5,pending,true");
    assertPaid(0);
  }

  @Test
  void anOverwritesDeleteIsRefusedThoughOneBatchHadBothInserts() {
    send(SNOWFLAKE, "7,INSERT,+5,INSERT,");
    assertRefused("conflict", () -> send(SNOWFLAKE, "7,DELETE,"));
  }

  @ParameterizedTest
  @CsvSource({
    "'5,pending,false 5,booked,false 5,pending,true', 5",
    "'5,booked,false 5,booked,true', 0",
    "'5,booked,false 5,cancelled,true', 0"
  })
  void aPendingRowMayBeDeletedByAFlag(String steps, float amount) {
    send("status,__deleted", steps);
    assertPaid(amount);
  }

  @Test
  void aStreamMayBeginWithTheRowsOfASnapshot() {
    bank.postFile("f", csv(",transaction_id", "a,x,b,y,5,T"));
    send(SNOWFLAKE, "5,INSERT, 5,DELETE,");
    assertPaid(0);
  }

  @Test
  @KnownBug("with no row ids, this is also a stream that begins with the rows of a snapshot")
  void anOverwriteOfAFilesRowKeepsIt() {
    bank.postFile("f", csv(",transaction_id", "a,x,b,y,5,T"));
    send(SNOWFLAKE, "5,INSERT, 5,DELETE,");
    assertPaid(5);
  }

  private void sendByDay(String columns, String steps) {
    for (String step : steps.split(" ")) {
      bank.post(batch("booking_date," + columns, step), "Profile", "{\"id_scope\": [\"day\"]}");
    }
  }

  @Test
  void twoDaysPendingRowsMayBothBeBooked() {
    sendByDay(NET, "5,@1,pending,INSERT,0,a 7,@2,pending,INSERT,0,b");
    sendByDay(NET, "5,@1,booked,INSERT,1,a 7,@2,booked,INSERT,1,b");
    assertPaid(12);
  }

  @Test
  void alsoIfTheOtherWasCancelledAndBookedAgain() throws IOException {
    sendByDay(EVENTS, "5,@1,pending,c 7,@2,booked,c 7,@2,cancelled,u 7,@2,booked,u");
    bank.restart();
    sendByDay(EVENTS, "7,@2,cancelled,u 7,@2,booked,u 5,@1,booked,u");
    assertPaid(12);
    assertRefused("renamed", () -> sendByDay(EVENTS, "5,@3,booked,u"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"5,@1,booked,u", "5,@1,booked,u 7,@2,booked,u"})
  void butItsCancellationExcusesNoLaterChangeOfDay(String steps) {
    sendByDay(EVENTS, "5,@1,pending,c 7,@2,booked,c 7,@2,cancelled,u " + steps);
    assertRefused("renamed", () -> sendByDay(EVENTS, "5,@3,booked,u"));
  }

  @Test
  void anOverwriteMayChangeANonMembersPayingAccount() {
    for (String row : new String[] {"p,a,y,5,INSERT", "q,a,y,6,INSERT", "p,a,y,5,DELETE"}) {
      bank.post(csv(",METADATA$ACTION,transaction_id", "ZZ," + row + ",T"), OUTSIDERS);
    }
    assertEquals("y<6", bank.outsideTotals());
  }
}

package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosscut.base.Unavailable;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule for changes in batches, and how they meet plain rows. */
class ChangesTest extends OneBank {
  private static final String[] BY_ROW = {"Profile", "{\"row_key\": \"row\", \"outsiders\": true}"};
  private static final String[] ADD = {"Unchecked", "add"};

  private long offset;

  ChangesTest(@TempDir Path folder) {
    super(folder);
  }

  /** Each ends with its id, row, position, operation and status. */
  private static String log(String... rows) {
    return csv(",booking_date,transaction_id,row,__lsn,op,status", rows);
  }

  private Receipt send(String csv, String[] key, String... more) {
    return bank.post(csv, Stream.of(key, more).flatMap(Stream::of).toArray(String[]::new));
  }

  private void assertPaid(float amount) {
    assertEquals(amount == 0 ? Map.of() : Map.of("x>b:y", amount), bank.graph());
  }

  private static void assertBad(String advice, Executable send) {
    String message = String.valueOf(assertThrows(BadBatch.class, send).getMessage());
    assertTrue(message.contains(advice), message);
  }

  @Test
  void aPendingTwinLeavesTheBookedPaymentWithItsId() {
    send(log("a,x,b,y,5,@0,T,r1,1,c,booked"), BY_ROW);
    send(log("a,x,b,y,5,@0,T,r2,2,c,pending", "a,x,b,y,5,@0,T,r2,3,d,pending"), BY_ROW);
    assertPaid(5);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 30",
    "9, 340282366920938463463374607431768211455",
    "0x00000027FFFFFFFF0009, 0x00000028000000010001",
    "00000027:00000758:0005, 00000027:0000075a:0001",
    "9/FFFFFFFF, A/1",
    "2027-03-01T10:00:00Z, 2027-03-01T10:00:00.000001Z",
    "0, 2027-03-01T10:00:00Z"
  })
  void theHigherSequenceStandsAcrossBatchesAndRestarts(String lower, String higher)
      throws IOException {
    assertCounts("owned 1", send(log("a,x,b,y,3,@0,T,r," + higher + ",u,booked"), BY_ROW));
    bank.restart();
    assertCounts("skipped 1", send(log("a,x,b,y,2,@0,T,r," + lower + ",u,booked"), BY_ROW));
    assertCounts("skipped 1", send(log(",,,,,,,r," + lower + ",d,"), BY_ROW, CORRECT));
    assertPaid(3);
    bank.replay();
  }

  @Test
  void atEqualSequencesARowBeatsATombstoneAndTwoRowsAreRefused() {
    send(
        keyed("a,x,b,y,1,@0,T1,7,c", ",,,,,,T1,7,d", ",,,,,,T2,7,d", "a,x,b,y,2,@0,T2,7,c"), BY_ID);
    String other = keyed("a,x,b,y,5,@0,T2,7,u");
    assertRefused("conflict", () -> send(other, BY_ID));
    assertPaid(3);
    assertCounts("corrected 1", send(other, BY_ID, CORRECT));
    String timed = keyed("a,x,b,y,8,@0,T2,2027-01-01T00:00:00Z,u");
    assertRefused("conflict", () -> send(timed, BY_ID));
    send(timed, BY_ID, CORRECT);
    assertPaid(9);
  }

  @Test
  void aChangeNeedsAKeyAndASequence() {
    String unordered = csv(",transaction_id,op", "a,x,b,y,1,T,c", "a,x,b,y,2,T,u");
    assertBad("\"row_key\": \"transaction_id\"", () -> bank.post(unordered));
    assertBad("Load", () -> send(unordered, BY_ID));
    assertBad("no sequence", () -> send(keyed("a,x,b,y,1,@0,T,,c"), BY_ID, "Load", "s 0 0"));
    assertBad("key", () -> send(keyed("a,x,b,y,1,@0,,1,c"), BY_ID));
    assertBad("lacks from_bank", () -> send("transaction_id,version,op\nT,1,u\n", BY_ID));
    assertBad("--row-key", () -> bank.postFile("f", ids("a,x,b,y,1,@0,T"), "File-Updates", "true"));
    assertBad(
        "not stored", () -> bank.intake.declare("s", "{\"row_key\": \"k\", \"sequence\": 1}"));
    assertPaid(0);
  }

  @Test
  void aStreamsOffsetsOrderItsBatchesAndNoOtherStreams() {
    String columns = ",transaction_id,op";
    send(csv(columns, "a,x,b,y,2,T,u"), BY_ID, "Load", "s 1 1");
    send(csv(columns, "a,x,b,y,1,T,c"), BY_ID, "Load", "s 0 0");
    send(csv(",transaction_id,version", "a,x,b,y,9,T,0"), BY_ID);
    assertPaid(2);
    String delete = "transaction_id,op\nT,d\n";
    assertRefused("conflict", () -> send(delete, BY_ID, "Load", "other 5 5"));
    assertCounts("corrected 1", send(delete, BY_ID, "Load", "s 2 2"));
    assertPaid(0);
  }

  @Test
  void belowLevelFourChangesWaitAndNothingIsLogged() {
    bank.intake.takeChangesOnce(() -> false);
    String change = keyed("a,x,b,y,1,@0,T,1,c");
    assertThrows(Unavailable.class, () -> bank.post(change));
    assertThrows(Unavailable.class, () -> send(change, BY_ID));
    assertThrows(Unavailable.class, () -> bank.intake.declare("default", BY_ID[1]));
    assertEquals(List.of(), bank.entries);
    assertCounts("owned 1", bank.post(versions("a,x,b,y,1,@0,P,1,booked")));
    bank.intake.takeChangesOnce(() -> true);
    assertCounts("owned 1", send(change, BY_ID));
  }

  @Test
  void aRowMayChangeItsSignPayerAndDayAndBeLeftOut() {
    String[] skipping = {
      "Profile", "{\"row_key\": \"row\", \"skip\": [\"incomplete\", \"outsiders\"]}"
    };
    List<String> states =
        List.of(
            "a,x,b,y,5,@0",
            "a,x,b,y,-5,@1",
            "b,y,a,x,5,",
            "ZZ,p,a,x,5,@2",
            "a,x,ZZ,p,5,@0",
            "a,x,b,y,7,@3");
    for (int at = 0; at < states.size(); at++) {
      send(log(states.get(at) + ",T,r," + at + ",u,booked"), skipping);
    }
    assertPaid(7);
    assertEquals("", bank.outsideTotals());
    assertEquals(0, bank.ledger.totals().get(1).mirroredRows());
    assertCounts("corrected 1", send(log("a,x,b,,7,@3,T,r,9,u,booked"), skipping));
    assertEquals(0, bank.ledger.ownedRows());
  }

  /** "-" is Kafka's tombstone. */
  private Receipt topic(String... steps) {
    String[] rows = new String[steps.length];
    for (int at = 0; at < rows.length; at++) {
      rows[at] =
          steps[at].equals("-")
              ? ",,,,,T,,,true"
              : "a,x,b,y," + steps[at].replaceFirst(" ", ",T,").replace(' ', ',') + ",";
    }
    String place = Load.OF_TOPIC + "t:0 " + offset + " " + (offset + rows.length - 1);
    Receipt receipt =
        send(csv(",transaction_id,version,op,crosscut_tombstone", rows), BY_ID, "Load", place);
    offset += rows.length;
    return receipt;
  }

  @Test
  void aTombstoneDeletesWhatTheRecordBeforeItLeft() throws IOException {
    topic("1 10 c", "-");
    bank.restart();
    send(keyed("a,x,b,y,1,,T,10,c"), BY_ID);
    assertPaid(0);
    topic("3 30 c");
    // The connector starts again, from before the tombstone.
    topic("1 10 c", "-");
    assertPaid(3);
    topic("3 30 c", "-", "3 30 c");
    assertPaid(3);
    topic("3 40 d");
    send(keyed("a,x,b,y,4,,T,45,c", "a,x,b,y,5,,T,50,u"), BY_ID);
    topic("-");
    assertPaid(5);
    // Compaction has removed the records of that row, which may or may not be the one deleted.
    assertRefused("conflict", () -> topic("-"));
    topic("5 50 u", "-");
    send(keyed("a,x,b,y,6,,T,60,c"), BY_ID);
    assertRefused("conflict", () -> topic("-"));
    bank.replay();
  }

  @Test
  void aKeyThatIsTheIdAdoptsAPlainRowUnderEitherSign() {
    bank.post(
        versions(
            "a,x,b,y,9,@0,T0,,booked", "a,x,b,y,-2,@0,T1,,booked", "a,x,b,y,4,@0,T2,5,booked"));
    assertCounts(
        "repeated 1 corrected 1 skipped 1",
        send(keyed("a,x,b,y,9,@0,T0,1,c", "a,x,b,y,2,@1,T1,1,u", ",,,,,,T2,4,d"), BY_ID));
    assertPaid(15);
    assertCounts("corrected 2", send(keyed(",,,,,,T0,2,d", ",,,,,,T2,6,d"), BY_ID));
    assertPaid(2);
    bank.post(ids("a,x,b,y,8,@0,R", "a,x,b,y,-3,@0,R", "a,x,a,z,1,@0,U"));
    assertRefused("conflict", () -> send(keyed("a,x,b,y,7,@0,R,2,u"), BY_ID));
    String turned = keyed("b,z,a,x,1,@0,U,2,u");
    assertRefused("conflict", () -> send(turned, BY_ID));
    send(turned, BY_ID, CORRECT);
    assertPaid(7);
  }

  @Test
  void anotherKeyAdoptsOnlyAnEqualRowUntilItsSenderSaysMore() {
    bank.post(ids("a,x,b,y,1,@0,T1", "a,x,b,y,2,@0,T2", "a,x,b,y,4,@0,T3"));
    assertCounts("repeated 1", send(log("a,x,b,y,1,@0,T1,r1,1,r,booked"), BY_ROW));
    assertCounts("skipped 1", send(log("a,x,b,y,2,@0,T2,twin,1,c,pending"), BY_ROW));
    for (String change :
        List.of("a,x,b,y,20,@0,T2,r2,2,u,booked", "a,x,b,y,4,@0,T3,r3,2,d,booked")) {
      assertRefused("conflict", () -> send(log(change), BY_ROW));
      assertCounts("corrected 1", send(log(change), BY_ROW, CORRECT));
    }
    assertPaid(21);
    for (String unreached : List.of(",,,,,,,r8,3,d,", "a,x,b,y,100,@0,T9,r9,3,u,booked")) {
      assertRefused("horizon", () -> send(log(unreached), BY_ROW));
      send(log(unreached), BY_ROW, ADD);
    }
    assertPaid(121);
  }

  @Test
  void underAnotherKeyAPlainRowDoesNotStayWhenItsPayerMovesToAnotherBank() {
    bank.post(ids("a,x,b,y,1,@0,T"));
    String turned = log("b,y,a,x,1,@0,T,r,2,u,booked");
    assertRefused("conflict", () -> send(turned, BY_ROW));
    send(turned, BY_ROW, CORRECT);
    assertPaid(0);
  }

  @Test
  void underAnotherKeyAnUpdateOrDeleteReachesAPlainMirrorUnasked() {
    bank.post(ids("b,y,a,x,1,@0,T1", "b,y,a,x,2,@0,T2"));
    assertCounts(
        "corrected 2",
        send(log("b,y,a,x,7,@0,T1,r1,2,u,booked", "b,y,a,x,2,@0,T2,r2,3,d,booked"), BY_ROW));
    assertEquals(1, bank.ledger.totals().get(1).mirroredRows());
  }

  @Test
  @KnownBug(
      "a receipt that was saved without a key stays if its first change has another payer's bank")
  void aPlainMirrorDoesNotStayWhenItsPayerMovesToAnotherBank() {
    bank.post(ids("b,y,a,x,1,@0,T"));
    send(keyed("a,y,a,x,1,@0,T,2,u"), BY_ID);
    assertEquals(0, bank.ledger.totals().get(1).mirroredRows());
  }

  @Test
  void noOtherSenderAddsAPaymentThatAStreamHas() {
    send(keyed("a,x,b,y,1,@0,T1,1,c", ",,,,,,T2,2,d"), BY_ID);
    assertCounts("repeated 1", bank.postFile("snapshot", ids("a,x,b,y,1,@0,T1")));
    for (String plain : List.of("a,x,b,y,2,@0,T1", "a,x,b,y,2,@0,T2", "a,x,b,y,-2,@0,T2")) {
      assertRefused("conflict", () -> bank.post(ids(plain), CORRECT));
    }
    assertRefused("conflict", () -> send(log("a,x,b,y,1,@0,T1,r,1,c,booked"), BY_ROW));
    assertRefused("conflict", () -> send(keyed("a,x,b,y,1,@0,T1,1,c"), BY_ID, "Source", "other"));
    assertPaid(1);
  }

  @Test
  void aChangeThatComesAgainAfterItsBankHasJoinedMovesOnce() {
    String rows = log("a,x,d,y,5,@0,T1,r1,1,c,booked", "d,p,a,q,3,@0,T2,r2,1,c,booked");
    assertCounts("outside 2", send(rows, BY_ROW));
    bank.seat(WITH_D, Set.of());
    assertCounts("owned 1 mirrored 1", send(rows, BY_ROW));
    bank.seat(WITH_D, Set.of(3));
    assertCounts("repeated 2", send(rows, BY_ROW));
    assertCounts("corrected 2", send(log(",,,,,,,r1,2,d,", ",,,,,,,r2,2,d,"), BY_ROW));
    assertEquals("", bank.outsideTotals());
    assertEquals(0, bank.ledger.ownedRows());
  }

  @Test
  void aForgottenKeyBringsNoOldRowBackAndTakesNoUpdateAsNew() {
    String first = keyed("a,x,b,y,5,@20,T,1,c");
    send(first, BY_ID);
    send(keyed("a,x,b,y,5,@0,T,2,u"), BY_ID);
    bank.intake.limitNames(0);
    bank.passDays(6, 0);
    assertRefused("horizon", () -> send(first, BY_ID));
    assertRefused("horizon", () -> send(keyed("a,x,b,y,6,@6,T,3,u"), BY_ID));
    assertRefused("horizon", () -> send(keyed(",,,,,,T,3,d"), BY_ID));
    assertPaid(5);
  }

  @Test
  void anUndatedRowsUpdateLeavesTheWindowWithIt() {
    send(keyed("a,x,b,y,5,,T,1,c"), BY_ID);
    bank.passDays(2, 4);
    send(keyed("a,x,b,y,6,,T,2,u"), BY_ID);
    assertEquals(Map.of("x>b:y", 6f), bank.graph(4));
    bank.passDays(4, 4);
    assertEquals(Map.of(), bank.graph(4));
  }

  @Test
  void withNoKeyAFlagThatSaysDeletedIsNeverPassedOver() {
    String columns = ",transaction_id,status,is_deleted";
    bank.post(csv(columns, "a,x,b,y,5,T,booked,false"));
    assertRefused("conflict", () -> bank.post(csv(columns, "a,x,b,y,5,T,pending,true")));
    send(csv(columns + ",version", "a,x,b,y,5,T,pending,true,1"), BY_ID);
    assertPaid(0);
  }
}

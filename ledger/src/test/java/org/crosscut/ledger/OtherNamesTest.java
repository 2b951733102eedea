package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments that come again under another name, since a bank has left or a row was corrected. */
class OtherNamesTest extends OneBank {
  OtherNamesTest(@TempDir Path folder) {
    super(folder);
  }

  @ParameterizedTest
  @CsvSource({"'%s,p,a,q', ''", "'%s,p,a,q', true", "'a,q,%s,p', ''", "'a,q,%s,p', true"})
  void equalRowsOfNonMembersAndOfBanksThatLeaveAreKnownInAnyOrder(String ends, String again) {
    BiFunction<String, Integer, String> row =
        (other, copy) -> ends.formatted(other) + ",5,@0," + copy + "," + again;
    String columns = ",booking_date,copy,again";
    bank.postFile(
        "f", csv(columns, row.apply("b", 1), row.apply("c", 1), row.apply("ZZ", 1)), OUTSIDERS);
    bank.seat(Replica.BANKS, Set.of(1, 2));
    List<String> order = new ArrayList<>(List.of("b", "c", "ZZ", "YY"));
    for (int turn = 0; turn < order.size(); turn++) {
      String[] rows =
          IntStream.range(0, order.size())
              .mapToObj(at -> row.apply(order.get(at), at + 1))
              .toArray(String[]::new);
      assertCounts(
          turn == 0 ? "repeated 3 outside 1" : "repeated 4",
          bank.postFile("f", csv(columns, rows), OUTSIDERS));
      Collections.rotate(order, 1);
    }
  }

  @Test
  void aReceiptThatOnlyEqualsALeaversPutsItsDayInDoubt() {
    bank.postFile("f", dated("c,p,a,q,5,@0"));
    bank.seat(Replica.BANKS, Set.of(2));
    byte[] other = dated("ZZ,p,a,q,5,@0", "a,x,a,y,1,@0").getBytes(UTF_8);
    assertEquals(
        DayCount.Finding.DOUBT,
        bank.intake.preview(other, bank.ofFile("g", OUTSIDERS), false).days().getFirst().verdict());
  }

  @Test
  void aReceiptWithNoIdFromABankThatHasLeftIsSavedOnce() {
    String receipt = "c,p,a,q,3,@0,";
    bank.seat(Replica.BANKS, Set.of(2));
    assertCounts("outside 1", bank.post(ids(receipt)));
    String more = ids(receipt, receipt, "a,x,a,y,1,@0,T1", "b,p,a,q,3,@0,");
    assertCounts("owned 1 skipped 1 outside 2", bank.post(more));
    assertCounts("repeated 3 skipped 1", bank.post(more));
    for (int again = 0; again < 2; again++) bank.post(ids(receipt), "Load", "s 0 0");
    assertThrows(BadBatch.class, () -> bank.post(changes(receipt + ",,delete")));
    assertEquals("q<12", bank.outsideTotals());
    bank.replay();
  }

  @ParameterizedTest
  @CsvSource({
    "'a,x,b,y,5', 'a,x,b,y,-5'",
    "'a,x,ZZ,y,-5', 'a,x,ZZ,y,7'",
    "'ZZ,x,a,y,5', 'ZZ,x,a,y,-5'",
    "'a,x,a,y,5', 'b,z,a,y,5'",
    "'a,x,a,y,5', 'ZZ,x,a,y,5'",
    "'a,x,b,y,5', 'b,y,a,x,5'",
    "'ZZ,x,a,y,5', 'a,z,a,y,5'",
    "'ZZ,x,a,y,5', 'b,z,a,y,5'",
    "'ZZ,x,a,y,5', 'YY,z,a,y,5'",
    "'ZZ,x,a,y,5', 'a,y,ZZ,x,5'"
  })
  void anUpdateThatMayRenameItsPaymentIsRefusedWithAdviceThatWorks(String old, String updated) {
    bank.post(changes(old + ",@0,1,1,insert", old + ",@0,2,1,insert"), OUTSIDERS);
    assertRefused("renamed", () -> bank.post(changes(updated + ",@0,1,2,update"), OUTSIDERS));
    assertRefused(
        "renamed",
        () -> bank.post(changes(old + ",@0,3,,insert", updated + ",@0,3,,update"), OUTSIDERS));
    assertEquals(
        2,
        bank.post(changes(updated + ",@0,1,2,update", old + ",@0,1,2,delete"), OUTSIDERS)
            .changes());
    assertEquals(
        1,
        bank.post(changes(updated + ",@0,2,2,update"), "Outsiders", "true", "Unchecked", "add")
            .changes());
  }

  @ParameterizedTest
  @CsvSource({
    "'a,x,b,y,5', 'a,x,b,y,-5'",
    "'a,x,ZZ,y,-5', 'a,x,ZZ,y,7'",
    "'ZZ,x,a,y,5', 'ZZ,x,a,y,-5'",
    "'a,x,b,y,5', 'b,y,a,x,5'",
    "'a,x,ZZ,y,5', 'ZZ,y,a,x,5'",
    "'ZZ,x,a,y,5', 'a,y,ZZ,x,5'"
  })
  void anUpdateThatBooksAPendingReversalOrReturnRenamesNothing(String first, String second) {
    String columns = ",booking_date,transaction_id,status,op";
    int id = 0;
    for (boolean inOneBatch : List.of(false, true)) {
      for (boolean pendingComesFirst : List.of(false, true)) {
        id++;
        List<String> rows = new ArrayList<>();
        rows.add(first + ",@0," + id + ",booked,c");
        rows.add(pendingComesFirst ? 0 : 1, second + ",," + id + ",pending,c");
        if (!inOneBatch) {
          for (String row : rows) bank.post(csv(columns, row), OUTSIDERS);
          rows.clear();
          bank.replay();
        }
        rows.add(second + ",@0," + id + ",booked,u");
        Receipt receipt = bank.post(csv(columns, rows.toArray(String[]::new)), OUTSIDERS);
        assertEquals(inOneBatch ? 2 : 1, receipt.changes());
        assertEquals(0, receipt.corrected());
      }
    }
  }

  @Test
  void aStatusExcusesNeitherAnotherPayerNorAnUpdateWithAVersion() {
    String columns = ",transaction_id,version,status,op";
    bank.post(csv(columns, "a,x,a,y,5,1,,booked,c", "a,x,a,y,5,2,1,booked,c"));
    assertRefused("renamed", () -> bank.post(csv(columns, "b,z,a,y,5,1,,booked,u")));
    assertRefused("renamed", () -> bank.post(csv(columns, "a,x,a,y,-5,2,2,booked,u")));
    bank.post(csv(columns, "a,x,a,y,-5,2,2,pending,c"));
    assertCounts("corrected 1", bank.post(csv(columns, "a,x,a,y,-5,2,3,booked,u")));
  }

  @ParameterizedTest
  @CsvSource({
    "'', 'a,x,b,y,5,@0', 'a,x,b,y,-5,@0'",
    "'', 'ZZ,x,a,y,5,@0', 'ZZ,x,a,y,-7,@1'",
    "'', 'a,x,b,y,5,@0', 'b,y,a,x,5,@0'",
    "'', 'ZZ,x,a,y,5,@0', 'a,y,ZZ,x,5,@0'",
    "'', 'a,x,a,y,5,@0', 'b,z,a,y,7,@0'",
    "'', 'a,x,a,y,5,@0', 'b,z,a,y,5,@1'",
    "'', 'ZZ,x,a,y,5,@0', 'YY,z,a,y,7,@0'",
    "'', 'ZZ,x,a,y,5,@0', 'a,z,a,y,7,@0'",
    "day, 'a,x,b,y,5,@0', 'a,x,b,y,7,@1'",
    "day, 'ZZ,x,a,y,5,@1', 'ZZ,x,a,y,5,@0'",
    "account, 'a,x,b,y,5,@0', 'a,z,b,y,5,@0'",
    "account, 'ZZ,x,a,y,5,@0', 'ZZ,x,a,z,5,@0'"
  })
  void anUpdateThatRenamesARowOfItsOwnStreamIsRefused(String scope, String old, String updated)
      throws IOException {
    declareScope(scope);
    bank.post(events(old + ",1,booked,c", old + ",2,pending,c"));
    bank.post(events(old + ",2,pending,u", old + ",2,booked,u"));
    bank.restart();
    for (String id : List.of(",1", ",2")) {
      String update = events(updated + id + ",booked,u");
      assertRefused("renamed", () -> bank.post(update));
      assertCounts("corrected 1", bank.post(events(old + id + ",booked,d")));
      assertEquals(1, bank.post(update).changes());
    }
    bank.post(changes(old + ",3,1,insert"));
    assertRefused("renamed", () -> bank.post(changes(updated + ",3,2,update")));
    bank.replay();
  }

  @ParameterizedTest
  @CsvSource({
    "'', 'ZZ,x,a,y,5', 'YY,z,a,y,5', 0",
    "'', 'a,x,a,y,5', 'b,z,a,y,5', 0",
    "'', 'ZZ,x,a,y,5', 'a,z,a,y,5', 0",
    "day, 'a,x,b,y,5', 'a,x,b,y,5', 1",
    "account, 'a,x,b,y,5', 'a,z,b,y,5', 0"
  })
  void pendingRowsThatAreAlikeAreAllBooked(String scope, String one, String other, int otherDay)
      throws IOException {
    declareScope(scope);
    bank.post(events(one + ",soon,1,pending,c", other + ",,1,pending,c"));
    bank.restart();
    assertEquals(1, bank.post(events(one + ",@0,1,booked,u")).changes());
    assertEquals(1, bank.post(events(other + ",@" + otherDay + ",1,booked,u")).changes());
    bank.replay();
  }

  @Test
  void pendingRowsMayBeWrittenAlikeOrHaveNoSignYet() {
    bank.intake.declare("default", "{\"minus\": \"debit\", \"outsiders\": true}");
    bank.post(
        events("a,q,XX,p,5,,1,pending,c", "a,q,YY,r,6,,1,pending,c", "a,q,ZZ,s,7,,1,booked,c"));
    assertCounts(
        "outside 2", bank.post(events("a,q,XX,p,5,,1,booked,u", "a,q,YY,r,6,,1,booked,u")));
    declareScope("");
    bank.post(events("a,x,b,y,5,,2,booked,c", "a,x,b,y,0.00,,2,pending,c"));
    assertCounts("owned 1", bank.post(events("a,x,b,y,-3,,2,booked,u")));
  }

  @Test
  void aDailyOrderMayChangeItsDayOnceItsOldRowIsDeleted() {
    declareScope("day");
    bank.post(changes("a,x,b,y,5,@0,1,,insert", "a,x,b,y,5,@2,1,,insert"));
    bank.post(changes("a,x,b,y,5,@0,1,,delete"));
    bank.post(changes("a,x,b,y,5,@1,1,,update"));
    assertEquals(Map.of("x>b:y", 10f), bank.graph());
  }

  @Test
  void aReversalThatWasPendingBeforeTheGuardsIsBooked() {
    bank.mayGuard = false;
    bank.post(
        events("a,x,b,y,5,@0,1,booked,c", "a,x,b,y,-5,,1,pending,c", "a,x,b,y,-5,,2,pending,c"));
    bank.post(events("a,x,b,y,5,@0,2,booked,c", "a,x,b,y,-5,@0,2,booked,u"));
    bank.mayGuard = true;
    bank.post(events("a,x,b,y,-5,@0,1,booked,u"));
    assertEquals(Map.of(), bank.graph());
  }

  @Test
  @KnownBug("a file shows no pending rows, so this looks like the booking of a reversal")
  void anUpdateOfTheSignOfAFilesRowIsRefusedInAFeedWithAStatusAndNoVersions() {
    bank.postFile("f", ids("a,x,b,y,5,@0,1"));
    assertRefused("renamed", () -> bank.post(events("a,x,b,y,-5,@0,1,booked,u")));
  }

  @Test
  void deletingAPendingRowLeavesTheBookedOneWithItsId() {
    bank.post(events("a,x,b,y,5,@0,1,pending,c", "a,x,b,y,5,@0,1,booked,c"));
    bank.post(events("a,x,b,y,5,@0,1,pending,d"));
    assertEquals(Map.of("x>b:y", 5f), bank.graph());
  }

  @Test
  void aZeroThatMayCancelAPendingRefundIsRefused() {
    bank.post(events("a,x,b,y,5,@0,1,booked,c", "a,x,b,y,-3,,1,pending,c"));
    assertRefused("conflict", () -> bank.post(events("a,x,b,y,0,,1,cancelled,u")));
  }

  @Test
  void aFailedOrderExcusesNoChangeOfTheNextOnesDay() {
    declareScope("day");
    bank.post(events("a,x,b,y,5,@0,1,failed,c", "a,x,b,y,5,@1,1,booked,c"));
    assertRefused("renamed", () -> bank.post(events("a,x,b,y,5,@2,1,booked,u")));
    assertCounts("owned 1", bank.post(events("a,x,b,y,5,@0,1,booked,u")));
    bank.post(events("a,x,b,y,5,@3,1,failed,c"));
    assertCounts("owned 1", bank.post(events("a,x,b,y,5,@4,1,booked,u")));
    bank.post(events("a,x,b,y,5,@5,1,failed,c", "a,x,b,y,5,@6,1,booked,c"));
    bank.post(events("a,x,b,y,5,,1,pending,c"));
    assertCounts("owned 1", bank.post(events("a,x,b,y,5,@7,1,booked,u")));
  }

  @Test
  void norDoesADeletedRefund() {
    declareScope("day");
    bank.post(changes("a,x,b,y,5,@0,1,,c", "a,x,b,y,-3,@0,1,,c"));
    bank.post(changes("a,x,b,y,-3,@0,1,,d"));
    assertRefused("renamed", () -> bank.post(changes("a,x,b,y,5,@1,1,,u")));
    bank.post(changes("a,x,b,y,5,@0,2,,c"));
    assertRefused("renamed", () -> bank.post(changes("a,x,b,y,-5,@1,2,,u")));
  }

  @Test
  @KnownBug("a topic deletes a refund and brings it back with these bytes")
  void aDeletedRefundExcusesNoChangeOfItsPaymentsSign() {
    bank.post(changes("a,x,b,y,5,@0,1,,c", "a,x,b,y,-3,@0,1,,c"));
    bank.post(changes("a,x,b,y,-3,@0,1,,d"));
    assertRefused("renamed", () -> bank.post(changes("a,x,b,y,-5,@0,1,,u")));
  }

  @Test
  @KnownBug("offsets keep no counts, so the reply is counted by today's members")
  void savedOffsetsGetTheirFirstCountsAfterABankHasLeft() {
    String rows = csv("", "a,x,c,y,5");
    bank.post(rows, "Load", "s 0 0");
    bank.seat(Replica.BANKS, Set.of(2));
    assertCounts("owned 1", bank.post(rows, "Load", "s 0 0"));
  }

  @Test
  @KnownBug("an update that comes before its insert looks like a change of the last order's day")
  void aRecurringIdsVersionsMayComeInAnyOrder() {
    declareScope("day");
    bank.post(changes("a,x,b,y,5,@0,1,1,insert"));
    assertDoesNotThrow(() -> bank.post(changes("a,x,b,y,5,@1,1,2,update")));
  }

  @Test
  @KnownBug("it looks like a change of the owned row's payer and amount")
  void aMirrorsUpdateWithNoInsertMayHaveAnOwnedRowsId() {
    bank.post(changes("a,x,a,y,5,@0,1,,insert"));
    assertDoesNotThrow(() -> bank.post(changes("b,z,a,y,7,@0,1,,update")));
  }

  @Test
  @KnownBug("a restored bank does not know who was a member when a batch first came")
  void aLostBatchIsReplayedByTheMembersOfItsTime() {
    bank.seat(WITH_D, Set.of(2));
    Terms replay = Replica.terms(OUTSIDERS).during(new Recovery(Recovery.Turn.IN_ORDER, false));
    byte[] lost = csv("", "a,x,c,y,5", "a,x,c,z,5", "a,x,d,y,5").getBytes(UTF_8);
    assertCounts("owned 2 outside 1", bank.intake.submit("lost", lost, replay));
  }

  private static String events(String... rows) {
    return csv(",booking_date,transaction_id,status,op", rows);
  }

  private void declareScope(String scope) {
    bank.intake.declare(
        "default",
        "{\"id_scope\": [%s], \"outsiders\": true}"
            .formatted(scope.isEmpty() ? "" : '"' + scope + '"'));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordinaryUpdatesOfUnknownNamesAreTaken(boolean afterAFile) {
    String first = changes("a,x,a,shop,5,@0,1,,update", "ZZ,p,a,shop,6,@0,1,,update");
    var _ = afterAFile ? bank.postFile("f", first, OUTSIDERS) : bank.post(first, OUTSIDERS);
    String rows =
        changes(
            "a,x,a,shop,-5,@0,1,,upsert",
            "a,x,a,shop,-4,@0,1,,update",
            "b,r,a,shop,7,@0,1,,update",
            "YY,s,a,shop,8,@0,1,,update",
            "XX,t,a,shop,8,@0,1,,insert",
            "a,x,a,y,5,@0,2,,update");
    assertCounts("owned 2 mirrored 1 corrected 1 outside 2", bank.post(rows, OUTSIDERS));
  }

  @Test
  void withIdsByAccountACorrectedPayerIsRefusedUntilTheOldRowIsCancelled() {
    bank.intake.declare("default", "{\"id_scope\": [\"account\"], \"outsiders\": true}");
    assertCounts(
        "outside 2", bank.post(ids("ZZ,other,a,q,3,@0,1", "ZZ,wrong,a,q,3,@0,1"), CORRECT));
    String right = ids("ZZ,right,a,q,3,@0,1");
    assertRefused("renamed", () -> bank.post(right, CORRECT));
    bank.post(csv(",booking_date,transaction_id,status", "ZZ,wrong,a,q,3,@0,1,cancelled"), CORRECT);
    bank.post(right, CORRECT);
    assertEquals("q<6", bank.outsideTotals());
  }
}

package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosscut.base.codec.Envelope;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that the rules of release 0.5 lost, doubled or refused. */
class GuardsTest extends OneBank {
  GuardsTest(@TempDir Path folder) {
    super(folder);
  }

  @Test
  void aPaymentWithANonMemberConflictsAsAnOwnedOneDoes() {
    bank.post(ids("a,x,b,y,5,@0,1", "ZZ,p,a,q,3,@0,1"), OUTSIDERS);
    assertRefused("conflict", () -> bank.post(ids("a,z,ZZ,y,9,@1,1"), OUTSIDERS));
    assertRefused("conflict", () -> bank.post(ids("ZZ,p,a,q,4,@0,1"), OUTSIDERS));
  }

  @Test
  void aStandingOrderWithANonMemberPutsItsFileInDoubt() {
    bank.postFile("january", csv("", "a,x,a,y,1", "ZZ,boss,a,x,30"), OUTSIDERS);
    byte[] february = csv("", "a,x,a,y,2", "ZZ,boss,a,x,30").getBytes(UTF_8);
    assertEquals(
        List.of(new DayCount(DayCount.UNDATED, 2, 1, 2, 0, false)),
        bank.intake.preview(february, bank.ofFile("february", OUTSIDERS), false).days());
  }

  @Test
  void paymentsWithNonMembersStandInEachOthersWayAndInThatOfANewcomersOnly() {
    bank.post(ids("a,x,d,y,5,@0,T1"), OUTSIDERS);
    assertRefused("other_way", () -> bank.postFile("f", dated("a,x,d,y,5,@0"), OUTSIDERS));
    assertCounts("owned 1", bank.postFile("g", dated("a,x,b,y,5,@0")));
    bank.seat(WITH_D, Set.of());
    assertRefused("other_way", () -> bank.postFile("f", dated("a,x,d,y,5,@0")));
  }

  @Test
  void aPaymentWithANonMemberIsRefusedBeforeTheHorizon() {
    bank.post(ids("a,x,a,y,1,@0,OLD"));
    bank.passDays(6, 2);
    assertRefused("horizon", () -> bank.post(ids("a,x,ZZ,y,1,@0,NEW"), OUTSIDERS));
  }

  @Test
  void erasedRowsAreSavedAnewButUndatedOnesOnlyOnTheSendersWord() {
    String withId = ids("a,x,a,y,1,@-1,T1");
    String withDate = dated("a,p,a,q,2,@-2");
    String undated = csv("", "a,r,a,s,4");
    List.of(withId, withDate, undated).forEach(file -> bank.postFile("f", file));
    bank.graph(1);
    bank.passDays(2, 1);
    assertEquals(Map.of(), bank.graph(30));
    assertCounts("skipped 1", bank.postFile("f", withId, "Unchecked", "skip"));
    assertRefused("horizon", () -> bank.postFile("f", undated));
    for (String counts : List.of("owned 1", "repeated 1")) {
      assertCounts(counts, bank.post(withId));
      assertCounts(counts, bank.postFile("f", withDate));
      assertCounts(counts, bank.postFile("f", undated, "Unchecked", "add"));
    }
    assertEquals(Map.of("x>a:y", 1f, "p>a:q", 2f, "r>a:s", 4f), bank.graph(30));
    assertEquals(3, bank.ledger.ownedRows());
  }

  @Test
  void eachStatementNumbersItsOwnEntriesAndTwoLegsMayShareANumber() {
    bank.intake.declare("default", "{\"id_scope\": [\"account\"], \"credits\": \"incoming\"}");
    String rows =
        csv(
            ",transaction_id,direction",
            "a,A,b,X,50,1,DBIT",
            "a,B,a,A,5,1,CRDT",
            "a,C,a,A,7,2,CRDT",
            "a,A,a,C,7,2,DBIT");
    assertCounts("owned 3 repeated 1", bank.post(rows));
    assertCounts("repeated 4", bank.post(rows));
  }

  @Test
  void aMirrorInThePayersNumberingFollowsItsPayeeAndAnEarlyOneIsStillKnown() {
    String columns = ",transaction_id,version,payees_entry";
    bank.mayGuard = false;
    bank.postFile("f", csv(columns, "b,p,a,early,1,6,1,"), "Profile", BY_ACCOUNT);
    bank.mayGuard = true;
    String rows = csv(columns, "b,p,a,early,1,6,1,", "b,p,a,wrong,5,7,1,", "b,p,a,right,5,7,2,");
    assertCounts(
        "mirrored 1 repeated 1 corrected 1", bank.postFile("f", rows, "Profile", BY_ACCOUNT));
  }

  @Test
  void aCorrectionOfANonMembersAccountReplacesTheReceiptInAnyOrder() throws IOException {
    bank.post(versions("ZZ,wrong,a,q,3,@0,1,1,booked", "ZZ,right,a,r,4,@0,2,2,booked"), OUTSIDERS);
    bank.restart();
    String others =
        versions(
            "ZZ,right,a,q,3,@0,1,2,booked",
            "ZZ,wrong,a,r,4,@0,2,1,booked",
            "YY,third,a,s,5,@0,1,3,booked");
    assertCounts("corrected 1 skipped 1 outside 1", bank.post(others, OUTSIDERS));
    assertEquals("q<3 r<4 s<5", bank.outsideTotals());
  }

  @Test
  void anUndatedIdIsKnownOrRefusedOnTheDaysOnWhichItMayBeBooked() {
    bank.intake.limitNames(0);
    bank.post(ids("a,x,a,y,1,,T1"));
    bank.passDays(6, 0);
    assertCounts("repeated 1", bank.post(ids("a,x,a,y,1,@5,T1")));
    bank.passDays(6, 0);
    assertRefused("horizon", () -> bank.post(ids("a,x,a,y,1,@5,T1")));
  }

  @Test
  void aRowThatWasBookedAheadDoesNotCloseToday() {
    bank.intake.limitNames(0);
    bank.post(ids("a,x,a,y,1,@5,T1"));
    bank.passDays(7, 0);
    assertCounts("owned 1", bank.post(ids("a,x,a,y,1,@5,T2")));
  }

  @Test
  void mirrorsNeitherPushOutOtherNamesNorMoveTheirHorizon() throws IOException {
    bank.intake.limitNames(1);
    bank.post(ids("a,x,a,y,1,@-1,T1", "b,p,a,q,1,@0,M1", "b,p,a,q,1,@0,M2"));
    bank.passDays(6, 0);
    bank.restart();
    assertCounts(
        "owned 1 repeated 1 skipped 1",
        bank.post(ids("a,x,a,y,1,@-1,T1", "a,x,a,y,1,@0,T2", "b,p,a,q,1,@0,M1")));
  }

  @Test
  void aStreamIsKeptWhileItsRowsAreBookedAhead() {
    bank.post(dated("a,x,a,y,1,@10"), "Load", "s 0 0");
    bank.add("a,p,a,q,1");
    bank.passDays(12, 7);
    bank.post(dated("a,x,a,y,1,@10"), "Load", "s 0 0");
    assertEquals(Map.of("x>a:y", 1f), bank.graph(7));
  }

  @Test
  void aCorrectionGivesAPaymentItsDayOrItsRate() {
    String columns = ",booking_date,transaction_id,written_amount";
    bank.postFile("f", csv(columns, "a,x,a,y,1,,T1,", "a,p,a,q,920,@0,T2,100 USD"));
    String right = csv(columns, "a,x,a,y,1,@-100,T1,", "a,p,a,q,92,@0,T2,100 USD");
    assertCounts("repeated 2", bank.postFile("f", right));
    assertCounts("corrected 2", bank.postFile("f", right, CORRECT));
    assertEquals(Map.of("p>a:q", 92f), bank.graph(30));
  }

  @Test
  void aZeroThatMayCorrectAPaymentOrItsRefundIsRefusedWithAdviceThatWorks() {
    bank.post(versions("a,x,a,y,50,@0,T1,,booked", "a,x,a,y,-2,@0,T1,,booked"));
    assertRefused("conflict", () -> bank.post(versions("a,x,a,y,-0.00,@0,T1,,booked"), CORRECT));
    bank.post(versions("a,x,a,y,-2,@0,T1,,cancelled"), CORRECT);
    assertEquals(Map.of("x>a:y", 50f), bank.graph());
  }

  @Test
  void aCorrectedFullReversalHasSomethingToReverse() {
    bank.post(ids("a,x,a,y,100,@0,T1", "a,x,a,y,-100,@0,R1", "a,x,a,y,-1,@0,R2"));
    byte[] csv = ids("a,x,a,y,-80,@0,R1", "a,x,a,z,-1,@0,R2").getBytes(UTF_8);
    assertEquals(List.of(3L), bank.intake.preview(csv, Replica.terms(CORRECT), true).unmatched());
  }

  @Test
  void anEarlierReleasesRowsStopANewSourceAndAFeedsChangesOfThem() {
    Carryover old = bank.ledger.carryOver();
    int bin = old.books().bin(++bank.position, bank.ledger.stamp(), Bins.UNDATED);
    old.books().count(bin, 1, BigDecimal.ONE);
    old.unnamedRows(bin, 1);
    assertCounts("owned 1", bank.post(versions("a,x,a,y,1,@0,T0,,booked")));
    assertRefused("horizon", () -> bank.post(keyed("a,x,a,y,1,@0,T1,2,u"), BY_ID));
    assertRefused("horizon", () -> bank.post(keyed("a,x,a,y,1,,T1,2,d"), BY_ID));
    assertCounts("owned 1", bank.post(keyed("a,x,a,y,1,@1,T2,2,c"), BY_ID));
    bank.intake.declare("core", "{}");
    assertRefused("other_way", () -> bank.post(ids("a,x,a,y,1,@-1,T3"), "Source", "core"));
    bank.intake.declare("core", "{\"changeover\": \"" + DayCount.text(20_001) + "\"}");
    assertCounts("owned 1", bank.post(ids("a,x,a,y,1,@1,T3"), "Source", "core"));
  }

  @Test
  void aDeleteOnADayThatHasNoIdsIsRefused() {
    bank.postFile("f", dated("a,x,a,y,1,@0"));
    assertRefused("other_way", () -> bank.post(versions("a,x,a,y,1,@0,T1,2,cancelled")));
    bank.post(ids("a,x,a,y,1,@1,T2"));
    String delete = keyed("a,x,a,y,1,@0,T1,2,d");
    assertRefused("horizon", () -> bank.post(delete, BY_ID));
    assertCounts("skipped 1", bank.post(delete, "Unchecked", "skip", BY_ID[0], BY_ID[1]));
  }

  @Test
  void aRowFromBeforeTheChangeoverCorrectsAndNeverAdds() {
    bank.post(versions("a,x,a,y,1,@0,T1,1,booked", "a,x,a,z,1,@0,T2,1,booked"));
    bank.intake.declare("core", "{\"changeover\": \"" + DayCount.text(20_001) + "\"}");
    String rows =
        versions(
            "a,x,a,y,7,@0,T1,2,booked", "a,x,a,z,9,@0,T2,1,booked", "a,x,a,y,5,@0,T3,2,booked");
    assertCounts("corrected 1 skipped 2", bank.post(rows, "Source", "core"));
    assertEquals(Map.of("x>a:y", 7f, "x>a:z", 1f), bank.graph());
  }

  @Test
  void anOldVersionIsNotNewOnceTheDayOfItsCorrectionIsForgotten() throws IOException {
    String first = versions("a,x,a,y,5,@20,T1,1,booked");
    bank.post(first);
    bank.post(versions("a,x,a,y,5,@0,T1,2,cancelled"));
    bank.passDays(6, 3);
    bank.restart();
    assertEquals(0, bank.ledger.nameCount());
    assertCounts("skipped 1", bank.post(first));
    assertCounts("owned 1", bank.post(first.replace("T1", "T2")));
  }

  @Test
  void anOldVersionDoesNotBringAPaymentBackFromANonMember() {
    String first = versions("a,x,b,y,5,@0,T1,1,booked");
    bank.post(first);
    bank.post(versions("a,x,ZZ,y,5,@0,T1,2,booked"), OUTSIDERS);
    bank.post(first);
    assertEquals("x>5", bank.outsideTotals());
  }

  @Test
  void aReceiptFromANonMemberNeedsItsId() {
    assertThrows(BadBatch.class, () -> bank.post(ids("ZZ,p,a,q,3,@0,"), OUTSIDERS));
    assertCounts("skipped 1", bank.post(ids("b,p,a,q,3,@0,"), OUTSIDERS));
  }

  @Test
  void offsetsThatStartAgainHideNoNewIdButStillTrimWhatHasNoName() {
    String[] offsets = {"Load", "s 0 1"};
    String first = versions("a,x,a,y,1,@0,T1,,booked", "a,x,a,y,2,@0,T1,,booked");
    for (int time = 0; time < 2; time++) bank.post(first, "Load", "s 0 1", "Correct", "true");
    String next = versions("a,x,a,y,4,@0,T2,,booked", "a,x,a,y,8,@0,T1,1,booked");
    assertRefused("conflict", () -> bank.post(next, offsets));
    assertCounts("repeated 1 corrected 1", bank.post(next, "Load", "s 0 1", "Unchecked", "skip"));
    assertCounts("owned 1 repeated 1", bank.post(next, "Load", "another 0 1"));
    bank.post(csv("", "a,p,a,q,1"), "Load", "s 2 2");
    bank.post(ids("a,p,a,q,1,@0,T3"), "Load", "s 2 2");
    assertEquals(Map.of("x>a:y", 12f, "p>a:q", 1f), bank.graph());
  }

  @Test
  void aFileThatComesAgainLeavesLaterCorrectionsAlone() {
    String file = ids("a,x,a,y,1,@0,T1", "a,x,a,y,2,@0,T2");
    bank.postFile("f", file);
    bank.post(versions("a,x,a,y,1,@0,T1,,cancelled", "a,x,a,y,4,@0,T2,,booked"), CORRECT);
    assertCounts("skipped 2", bank.postFile("f", file));
    assertRefused("conflict", () -> bank.postFile("another", file));
  }

  @Test
  void withIdsByAccountEachOfANonMembersCustomersHasItsOwn() {
    String rows = versions("ZZ,p,a,q,1,@0,1,1,booked", "ZZ,r,a,q,2,@0,1,2,booked");
    assertCounts("outside 2", bank.post(rows, "Outsiders", "true", "Profile", BY_ACCOUNT));
  }

  @Test
  void twoNonMembersMayShareAnAccountNumberAndAnId() {
    String rows = versions("ZZ,p,a,q,1,@0,1,1,booked", "d,p,a,r,2,@0,1,2,booked");
    assertCounts("outside 2", bank.post(rows, OUTSIDERS));
    assertCounts("repeated 2", bank.post(rows, OUTSIDERS));
    bank.seat(WITH_D, Set.of());
    assertCounts("mirrored 1 repeated 1", bank.post(rows, OUTSIDERS));
    assertCounts("repeated 2", bank.post(rows, OUTSIDERS));
    assertEquals("q<1", bank.outsideTotals());
  }

  @Test
  void aDayStillGrowsAfterItsReceiptsHaveBecomeMirrors() {
    String day = dated("a,x,a,y,1,@0", "d,p,a,q,2,@0");
    bank.postFile("f", day, OUTSIDERS);
    bank.seat(WITH_D, Set.of());
    byte[] grown = dated("a,x,a,y,1,@0", "d,p,a,q,2,@0", "a,x,a,y,3,@0").getBytes(UTF_8);
    for (int moved = 0; moved < 2; moved++) {
      DayCount count = bank.intake.preview(grown, bank.ofFile("g"), false).days().getFirst();
      assertEquals(DayCount.Finding.GROWN, count.verdict());
      bank.postFile("f", day);
    }
  }

  @Test
  void aTimeDoesNotOutrankANumber() {
    bank.post(versions("a,x,a,y,5,@0,T1,1,booked"));
    bank.post(versions("a,x,a,y,5,@0,T1,2027-01-01T08:00:00Z,booked"));
    assertCounts("corrected 1", bank.post(versions("a,x,a,y,6,@0,T1,2,booked")));
    assertRefused(
        "conflict", () -> bank.post(versions("a,x,a,y,5,@0,T1,2027-01-01T08:00:00Z,booked")));
  }

  @Test
  void noFlagMakesAnUnknownSourceKnown() {
    bank.intake.declare("cards", "{\"minus\": \"out\"}");
    String rows = ids("a,x,a,y,-5,@0,T1");
    assertThrows(BadBatch.class, () -> bank.post(rows, "Source", "card", "Outsiders", "true"));
    assertThrows(BadBatch.class, () -> bank.post(rows, "Source", "Cards", "Profile", BY_ACCOUNT));
    assertCounts("owned 1", bank.post(rows, "Source", "wires", "Profile", BY_ACCOUNT));
  }

  @Test
  void theIdOfARowThatIsBookedAheadLeavesWithItsOwnLastTransfer() throws IOException {
    bank.post(ids("a,slip,a,q,1,@16000,T1", "a,soon,a,q,1,@5,T2", "a,late,a,q,1,@15,T3"));
    bank.restart();
    bank.post(ids("a,slip,a,q,1,@0,T1"), CORRECT);
    bank.passDays(11, 3);
    while (bank.ledger.sweepEntry().isEmpty()) Thread.onSpinWait();
    var _ = bank.append(bank.ledger.sweepEntry().orElseThrow());
    assertEquals(2, bank.ledger.accounts());
    assertEquals(Map.of("late>a:q", 1f), bank.graph(3));
  }

  @Test
  void aRowThatIsAddedAgainEveryDayKeepsItsCount() {
    for (int day = 0; day < 70; day++) {
      bank.postFile("f" + day, csv(",again", "a,x,ZZ,y,1,true"), OUTSIDERS);
      bank.nowMillis += Window.DAY_MILLIS;
    }
    assertCounts("outside 1", bank.postFile("all", csv(",copy", "a,x,ZZ,y,1,71"), OUTSIDERS));
  }

  @Test
  @KnownBug("a forgotten undated id closes only the week after it came")
  void anUndatedIdThatIsBookedWeeksLaterCountsOnce() {
    bank.intake.limitNames(0);
    bank.post(ids("a,x,a,y,1,,T1"));
    bank.passDays(14, 0);
    assertEquals(0, bank.post(ids("a,x,a,y,1,@13,T1"), "Unchecked", "skip").owned());
  }

  @Test
  void beforeTheGuardsNothingIsLostAndAllIsStoredAsBefore() throws IOException {
    bank.mayGuard = false;
    bank.seat(Replica.BANKS, Set.of());
    bank.post(ids("a,x,b,y,5,,1"));
    String[] offsets = {"Outsiders", "true", "Load", "s 0 0"};
    String toD = csv("", "a,x,d,y,7");
    bank.post(toD, offsets);
    assertRefused("conflict", () -> bank.post(ids("a,z,ZZ,y,9,@1,1"), OUTSIDERS));
    assertRefused("level", () -> bank.post(ids("a,x,b,y,5,@0,1"), CORRECT));
    assertEquals(List.of(4, 4), bank.entries.stream().map(Envelope::version).toList());
    assertEquals(
        7, Envelope.version(Files.readAllBytes(bank.checkpoint().resolve("ledger.manifest"))));

    var _ = bank.append(bank.ledger.guardsEntry().orElseThrow());
    bank.restart();
    assertCounts("corrected 1", bank.post(ids("a,x,b,y,5,@0,1"), CORRECT));
    bank.seat(WITH_D, Set.of());
    assertRefused("horizon", () -> bank.post(toD, offsets));
    for (int again = 0; again < 2; again++) bank.post(toD, "Load", "s 0 0", "Unchecked", "add");
    assertEquals(1, bank.ledger.totals().get(3).ownedRows());
  }
}

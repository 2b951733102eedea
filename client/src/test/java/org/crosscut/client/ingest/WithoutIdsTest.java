package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.codec.digest.MurmurHash3;
import org.crosscut.client.Failure;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files with no ids are compared exactly, one booking day at a time. */
class WithoutIdsTest extends Loading {
  @ParameterizedTest
  @ValueSource(ints = {1, 50_000})
  void aPaymentToANewcomerLeavesAnEqualOneToANonMember(int rowsBetween) {
    String first = "a,p,x,q,5,2027-03-01";
    load(file(",booking_date", first), "--outsiders");
    banks.seatThird(true);
    load(
        file(
            ",booking_date",
            first,
            rows(0, rowsBetween, _ -> ",2027-03-02") + "a,p,c,q,5,2027-03-01"),
        "--outsiders");
    assertEquals(5, banks.outside(0, false).intValueExact());
    assertEquals(rowsBetween + 1, banks.transfers());
  }

  private static final String DATED = ",booking_date";

  /** Enough for several batches. */
  private static final int MANY = 100_000;

  private static String day(int day, int from, int to) {
    return rows(from, to, _ -> ",2027-03-0" + day);
  }

  @Test
  void equalRowsAreAsManyTransfersInAnySpellingAndOrder() {
    load(file("", "a,1,b,2,5", "a,1,b,2,5.0", "a,1,b,3,0.50", "a,1,b,2,5.00"));
    assertSaved(4, "15.5");
    Path resaved =
        file(",memo", "a,1,b,3,.5,", "\"a\",1,b,2,5e0,x", "a, 1 ,b,2,05,", "a,1,b,2,5.000,");
    assertEquals(0, load(resaved).added());
    load(file("", "a,1,b,2,5\n".repeat(4) + "a,1,b,3,0.5"), "--resume");
    assertSaved(5, "20.5");
  }

  @Test
  void aStandingOrderIsNewOnAnotherDay() {
    load(file(DATED, day(1, 0, 5)));
    load(file(DATED, day(2, 0, 5)));
    assertSaved(10);
  }

  @Test
  void aRollingExportAddsItsNewDaysAndLateRows() {
    load(file(DATED, day(1, 0, 20) + day(2, 0, 20)));
    load(file(DATED, day(3, 0, 20) + day(2, 0, 23) + day(1, 15, 20)));
    assertSaved(63);
  }

  @ParameterizedTest
  @CsvSource({"--resume, 50", "--as-new, 60"})
  void onlyTheDayThatOverlapsInPartIsInDoubt(String advice, int transfers) {
    load(file(DATED, day(1, 0, 20) + day(2, 0, 20)));
    follow(file(DATED, day(1, 0, 20) + day(2, 10, 30)), advice);
    assertSaved(transfers);
  }

  @ParameterizedTest
  @CsvSource({"70, --resume, 70", "70, --as-new, 120", "40, --resume, 50", "40, --as-new, 90"})
  void anUndatedFileWithMoreOrFewerRowsMayBeNextMonths(int rows, String advice, int transfers) {
    Path january = file("", rows(0, 50));
    Path next = file("", rows(0, rows));
    load(january);
    follow(next, advice);
    for (String options : List.of("", "--resume", "--as-new")) {
      load(january, options);
      load(next, options);
    }
    assertSaved(transfers);
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "',booking_date', ',2027-03-01'"})
  void aBankThatHasOnlyStandingOrdersPutsTheWholeFileInDoubt(String column, String day) {
    load(file(column, "a,1,a,2,1" + day, "b,1,b,2,10" + day));
    follow(file(column, "a,1,a,2,2" + day, "b,1,b,2,10" + day), "--as-new");
    assertSaved(4, "23");
  }

  @ParameterizedTest
  @CsvSource({"--resume, 10", "--as-new, 20"})
  void aNewcomersRowsMakeItAnotherFile(String advice, int paid) {
    load(file("", rows(0, 10)));
    banks.seatThird(true);
    follow(file("", rows(0, 10) + "c,1,c,2,7"), advice);
    assertEquals(paid, banks.paid(0).intValueExact());
    assertEquals(7, banks.paid(2).intValueExact());
  }

  @Test
  void theLackOfALeaversRowsMakesItAnotherFile() {
    banks.seatThird(true);
    load(file("", rows(0, 10) + "c,1,c,2,7"));
    banks.seatThird(false);
    follow(file("", rows(0, 10)), "--as-new");
    assertEquals(20, banks.paid(0).intValueExact());
  }

  @Test
  void aFileWithRowsWithinANonMemberIsKnownAfterItJoinsAndLeaves() {
    Path file = file("", rows(0, 10) + "a,1,c,2,5", "c,1,c,2,7");
    load(file, "--outsiders");
    banks.seatThird(true);
    load(file, "--as-new");
    assertEquals(7, banks.paid(2).intValueExact());
    banks.seatThird(false);
    load(file, "--outsiders --as-new");
    assertEquals(15, banks.paid(0).intValueExact());
  }

  @Test
  void aBanksOwnFileIsItsPartOfOneForAll() {
    load(file("", "a,1,a,2,1", "b,1,b,2,10"));
    load(file("", "b,1,b,2,10"), "--bank b --as-new");
    assertSaved(2, "11");
  }

  @ParameterizedTest
  @CsvSource({"'', --as-new", "x, --load-id x"})
  void aLoadOfTheFifthReleaseIsKnownAgain(String loadId, String options) {
    String row = "a,1,a,2,5";
    long digest =
        MurmurHash3.hash128x64(row.getBytes(UTF_8), 0, row.length(), Integer.MIN_VALUE)[0];
    String id = loadId.isEmpty() ? "%x-1".formatted(digest) : "14f825b2bbc32dd8d196367fa8776873";
    String header = "%s 0 file/1/%x/%b/0//a.csv".formatted(id, digest, !loadId.isEmpty());
    String batch =
        PlainLines.HEADER + ",copy,again\n" + row + (loadId.isEmpty() ? ",,\n" : ",,true\n");
    banks.post(0, "key", batch, Map.of("File", header));
    load(file("", row), options);
    assertSaved(1, "5");
  }

  @Test
  void forgottenNamesDoNotCostAKilledLoadItsRest() {
    load(file(DATED, "a,old,a,2,1,2020-03-01"));
    banks.forgetNames(0);
    Path file = file("", rows(0, 10));
    banks.ignoreBatchesAt(0);
    load(file, "--as-new");
    banks.ignoreBatchesAt(-1);
    assertRefused(file, "--resume", "Give --as-new");
    load(file, "--as-new");
    load(file, "--resume");
    assertSaved(11, "11");
  }

  @Test
  void aLoadIdOfAnotherFileHidesNoRows() {
    load(file("", rows(0, 10)), "--load-id job");
    Path other = file("", rows(5, 15));
    assertRefused(other, "--load-id job", "Another file", "--as-new");
    load(other, "--load-id job --as-new");
    load(other, "--load-id job");
    assertSaved(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 12})
  void aNamedLoadIsResumedAsItBeganThoughItsFileHasGrown(int rows) {
    Path file = file("", rows(0, 10));
    load(file, "--load-id january");
    assertRefused(file, "--load-id february --resume", "only one of the two");
    banks.ignoreBatchesAt(0);
    load(file, "--load-id february");
    banks.ignoreBatchesAt(-1);
    load(file("", rows(0, rows)), "--load-id february --resume");
    assertSaved(10 + rows);
  }

  @Test
  void aRefusalAtOneBankSavesNothingAtTheOther() {
    load(file("", "b,1,b,2,1", "b,1,b,3,1"));
    assertRefused(file("", rows(0, 9) + "b,1,b,2,1\nb,1,b,4,1"), "", "Nothing was saved");
  }

  @Test
  void aLoadIdAddsTheSameRowsOnceMore() {
    Path file = file("", rows(0, 10) + rows(0, 2));
    load(file);
    load(file, "--load-id second");
    load(file, "--load-id second");
    assertSaved(24);
  }

  @ParameterizedTest
  @CsvSource({"--resume, 30", "--as-new, 40"})
  void anIdForEachNightDoublesNoOverlapUnasked(String advice, int transfers) {
    load(file(DATED, day(1, 0, 10) + day(2, 0, 10)), "--load-id monday");
    Path next = file(DATED, day(2, 0, 10) + day(3, 0, 10));
    assertRefused(next, "--load-id tuesday", advice);
    load(next, "--load-id tuesday " + advice);
    load(next, "--load-id tuesday");
    assertSaved(transfers);
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "--as-new, 5", "--load-id x, 5"})
  void aKilledLoadResumesInAnotherOrder(String options, int common) {
    load(file("", rows(0, common) + rows(2 * MANY, 2 * MANY + 10)));
    String equal = "a,1,b,2,1\n".repeat(1000);
    AtomicInteger batches = new AtomicInteger();
    assertThrows(
        Failure.class,
        () ->
            load(
                file("", equal + rows(0, MANY) + equal),
                options,
                bank -> {
                  if (bank == 0 && batches.incrementAndGet() > 1) {
                    awaitMoreThan(common + 10);
                    throw new Failure("killed");
                  }
                }));
    assertTrue(banks.transfers() > common + 10 && banks.transfers() < MANY);
    load(file("", rows(MANY / 2, MANY) + equal + equal + rows(0, MANY / 2)), options);
    assertSaved(common + 10 + MANY + 2000);
  }

  @Test
  void mirrorsThatALoadHasAddedAreNotAddedAgainWhenTheirOwnerComesIntoDoubt() {
    Path file = file("", rows(0, 10));
    assertThrows(
        Failure.class,
        () ->
            load(
                file,
                "",
                bank -> {
                  if (bank == 0) {
                    while (banks.totals(1).stream().allMatch(peer -> peer.mirroredRows() == 0)) {
                      Thread.yield();
                    }
                    throw new Failure("killed");
                  }
                }));
    load(file("", rows(9, 11)), "--bank a");
    follow(file, "--as-new");
    assertSaved(12, "12");
    assertEquals(10, banks.totals(1).stream().mapToLong(peer -> peer.mirroredRows()).sum());
  }

  private void awaitMoreThan(long transfers) {
    while (banks.transfers() <= transfers) {
      Thread.yield();
    }
  }

  @Test
  void aLoadThatIsOvertakenComparesAgain() {
    Path early = file(DATED, day(1, 0, 10));
    AtomicInteger saves = new AtomicInteger();
    load(
        file(DATED, day(1, 0, 15)),
        "--bank a",
        _ -> {
          if (saves.getAndIncrement() == 0) {
            load(early, "--bank a");
          }
        });
    assertSaved(15, "15");
  }

  @Test
  void anotherRateMakesNoOtherRow() {
    load(file(",currency", rows(0, 10, _ -> ",USD")), "--dollar 0.9");
    load(file(",currency", rows(0, 12, _ -> ",USD")), "--dollar 0.5 --resume");
    assertSaved(12, "10");
  }

  @ParameterizedTest
  @CsvSource({"--as-new", "--disjoint-from default"})
  void rowsThatAFeedPostedWithNoIdsCannotBeCompared(String advice) {
    banks.post(0, "key", PlainLines.HEADER + "\n" + rows(0, 5));
    Path file = file("", rows(0, 5));
    assertRefused(file, "", advice);
    load(file, "--source cards " + advice);
    assertSaved(10, "10");
  }

  @ParameterizedTest
  @CsvSource({"transaction_id=reference, 1", "transaction_id=, 2"})
  void aReferenceIsAnIdOnlyOnceThatIsSaid(String column, int transfers) {
    follow(file(",reference", "a,1,b,2,1,R1", "a,1,b,2,1,R1"), "--columns " + column);
    assertSaved(transfers);
  }

  @Test
  void aRowWithNoDateInADatedFileWaitsUntilItIsBooked() {
    follow(file(DATED, day(1, 0, 5) + rows(5, 7, _ -> ",")), "--skip incomplete");
    load(file(DATED, day(1, 0, 5) + day(2, 5, 7)));
    assertSaved(7);
  }
}

package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosscut.client.Failure;
import org.crosscut.client.input.InputFile;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.client.input.Transfer;
import org.crosscut.client.input.TransferInput;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each name is saved once, as its last correction has it. */
class WithIdsTest extends Loading {
  private static String named(int from, int to) {
    return rows(from, to, row -> ",2027-03-0%d,T%d".formatted(1 + row / 10 % 9, row));
  }

  @Test
  void growingRollingAndResortedExportsNeedNoOption() {
    load(file(WITH_IDS, named(0, 15)));
    load(file(WITH_IDS, named(0, 25)));
    load(file(WITH_IDS, named(30, 40) + named(12, 30) + named(14, 16)));
    banks.post(0, "key", PlainLines.HEADER + WITH_IDS + "\n" + named(38, 45));
    assertEquals(2 * 5 + 5, load(file(WITH_IDS, named(35, 50))).added());
    assertSaved(50);
  }

  @Test
  void idsDifferByCaseAndByAHyphen() {
    load(
        file(",txn_id", "a,1,b,2,1,ab-1", "a,1,b,2,1,AB-1", "a,1,b,2,1,ab1", "a,1,b,2,1,\" ab1\""));
    assertSaved(4);
  }

  @Test
  void aReversalMayHaveItsPaymentsId() {
    load(file(",txn_id", "a,1,b,2,7,T1"));
    Path reversal = file(",txn_id", "a,1,b,2,-7,T1");
    load(reversal);
    load(reversal);
    assertSaved(2, "0");
  }

  @Test
  void aChangedRowIsACorrectionOnlyOnceThatIsSaid() {
    load(file(WITH_IDS, named(0, 5)));
    Path changed = file(WITH_IDS, named(5, 7) + "a,P3,b,other,10,2027-03-01,T3");
    assertRefused(changed, "", "line 4");
    follow(changed, "--correct");
    assertSaved(7, "16");
  }

  @ParameterizedTest
  @CsvSource({
    "--id-scope day, 12, 3",
    "--id-scope account, 12, 3",
    "--columns transaction_id=, 12, 3"
  })
  void idsThatAreUsedAgainInOneFileNeedAScope(String advice, String amount, int transfers) {
    Path file =
        file(
            WITH_IDS, "a,1,b,2,3,2027-03-01,1", "a,2,b,2,4,2027-03-02,1", "a,2,b,2,5,2027-03-02,2");
    assertRefused(file, "", "line 3", "line 2");
    follow(file, advice);
    assertSaved(transfers, amount);
  }

  @ParameterizedTest
  @CsvSource({"--correct, 100", "--resume, 200"})
  void anEarlierLoadMayBeOlderThanACorrectionOrUndoIt(String advice, String amount) {
    Path first = file(",txn_id", "a,1,b,2,100,T1");
    load(first);
    load(file(",txn_id", "a,1,b,2,200,T1"), "--correct");
    assertRefused(first, "--as-new", "line 2");
    follow(first, advice);
    assertSaved(1, amount);
  }

  @Test
  void aLoadThatOneBankLacksIsFinishedBesideAnothersCorrections() {
    Path file = file(",txn_id", "a,1,a,2,1,T1", "b,1,b,2,10,T2");
    banks.ignoreBatchesAt(0);
    load(file);
    banks.ignoreBatchesAt(-1);
    load(file(",txn_id", "b,1,b,2,20,T2"), "--correct");
    load(file);
    assertSaved(2, "21");
  }

  @Test
  void idsThatBeginAgainTheNextDayNeedAScope() {
    load(file(WITH_IDS, "a,1,b,2,1,2027-03-01,1"));
    follow(file(WITH_IDS, "a,1,b,2,1,2027-03-02,1"), "--id-scope day");
    assertSaved(2);
  }

  @Test
  void twoSourcesMayNumberTheirOwnRows() {
    load(file(WITH_IDS, "a,1,b,2,1,2027-03-01,1"));
    Path cards = file(WITH_IDS, "a,3,b,4,1,2027-03-01,1");
    assertRefused(cards, "", "--source NAME --id-scope source");
    assertRefused(cards, "--source cards --id-scope source", "--disjoint-from default");
    load(cards, "--source cards --id-scope source --disjoint-from default");
    assertSaved(2);
  }

  @Test
  void aSourceThatGainsIdsChangesOverOnADay() {
    load(file("", rows(0, 20)));
    Path withIds = file(WITH_IDS, named(0, 30));
    assertRefused(withIds, "", "--changeover YYYY-MM-DD");
    load(withIds, "--changeover 2027-03-03");
    assertSaved(30);
  }

  @ParameterizedTest
  @CsvSource({"--resume, 2", "--as-new, 3"})
  void rowsOfADayWhoseNamesAreForgottenNeedAWord(String advice, int transfers) {
    load(file(WITH_IDS, "a,1,a,2,1,2020-03-01,T1"));
    banks.forgetNames(0);
    follow(file(WITH_IDS, "a,1,a,2,1,2020-03-02,T3", "a,1,a,2,1,2020-03-01,T2"), advice);
    assertSaved(transfers, "" + transfers);
  }

  @Test
  void aPendingRowCountsOnceItIsBookedAndAFailedOneNever() {
    String columns = WITH_IDS + ",status";
    load(file(columns, "a,1,b,2,1,,T1,PENDING", "a,1,b,3,9,2027-03-01,T2,DECLINED"));
    assertSaved(0);
    load(file(columns, "a,1,b,2,1,2027-03-02,T1,SETTLED", "a,1,b,3,9,2027-03-01,T2,DECLINED"));
    assertSaved(1);
  }

  @ParameterizedTest
  @CsvSource({"status, pending, settled", "pending, true, false", "is_settled, false, true"})
  void anEarlierFileTakesBackNothingThatHasSettledSince(
      String column, String before, String after) {
    String columns = WITH_IDS + "," + column;
    String pending = "a,1,b,2,1,2027-03-01,T1," + before;
    Path monday = file(columns, pending, "a,1,b,3,1,2027-03-01,T2," + after);
    load(monday);
    load(file(columns, "a,1,b,2,1,2027-03-01,T1," + after, pending));
    load(monday);
    load(monday, "--correct");
    banks.post(0, "key", PlainLines.HEADER + columns + "\n" + pending + "\n");
    assertSaved(2);
  }

  @Test
  void legsThatShareAnIdAreNoOtherPaymentsLegs() {
    Path file =
        file(
            ",txn_id,dc",
            "a,1,a,2,5,T1,D",
            "a,2,a,1,5,T1,C",
            "a,2,a,1,5,T2,C",
            "a,1,a,2,5,T2,D",
            "a,2,a,1,5,T3,C");
    load(file, "--credits incoming --skip legs");
    assertSaved(3, "15");
    assertEquals(0, load(file, "--credits incoming").added());
  }

  @Test
  void aReceiptIsNumberedInItsPayeesStatement() {
    Path file = file(",txn_id,dc", "a,1,b,9,5000,1,D", "a,1,a,2,50,2,D", "a,2,a,1,50,1,C");
    load(file, "--bank a --id-scope account --credits incoming --skip legs");
    assertSaved(2, "5050");
  }

  @Test
  void eachNonMemberNumbersItsOwnPayments() {
    assertEquals(2, load(file(",txn_id", "x,X1,a,1,5,1", "y,Y1,a,2,6,1"), "--outsiders").added());
    assertRefused(
        file(",txn_id", "x,X1,a,1,5,2", "x,X1,a,2,6,2"), "--outsiders", "the id of line 2");
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "2, 1, 0", "2, 0, 1"})
  void aVersionWithNoDayKeepsThatOfTheOneBefore(int first, int second, int third) {
    String[] rows = {"a,1,b,2,7,2027-03-01,T1,1", "a,1,b,2,8,2027-03-02,T1,2", "a,1,b,2,1,,T1,3"};
    String columns = WITH_IDS + ",version";
    load(file(columns, rows[first], rows[second], rows[third]));
    assertRefused(file(columns, "a,1,b,2,1,2027-03-01,T1,3"), "", "has saved this id");
    assertEquals(0, load(file(columns, "a,1,b,2,1,2027-03-02,T1,3")).corrected());
    assertSaved(1);
  }

  @Test
  void aCancellationWithNoVersionKeepsTheHighestAndReplacesAny() {
    String columns = ",txn_id,version,status";
    load(file(columns, "a,1,b,2,1,T2,5,paid"));
    load(
        file(
            columns,
            "a,1,b,2,1,T1,2,paid",
            "a,1,b,2,1,T1,,void",
            "a,1,b,2,1,T2,2,paid",
            "a,1,b,2,1,T2,,void"),
        "--correct");
    load(file(columns, "a,1,b,2,1,T1,1,paid"));
    assertSaved(0);
  }

  @Test
  void aRevertedPaymentIsTakenBackOnceThatIsSaid() {
    load(file(",txn_id,State", "a,1,b,2,1,T1,COMPLETED", "a,1,b,3,1,T2,COMPLETED"));
    Path next = file(",txn_id,State", "a,1,b,2,1,T1,REVERTED");
    assertRefused(next, "", "--statuses REVERTED=none");
    assertRefused(next, "--statuses REVERTED=none", "--correct");
    load(next, "--statuses REVERTED=none --correct");
    assertSaved(1);
  }

  @Test
  void aChangeFeedLoadsTwiceAsOnce() {
    Path feed =
        file(
            ",txn_id,_change_type,_commit_version",
            "a,1,b,2,5,T1,insert,1",
            "a,1,b,3,6,T2,insert,1",
            "a,1,b,2,5,T1,update_preimage,2",
            "a,1,b,4,1,T1,update_postimage,2",
            "a,1,b,3,6,T2,delete,2");
    load(feed, "--row-key transaction_id");
    load(feed, "--row-key transaction_id");
    assertSaved(1);
  }

  @Test
  void aHigherVersionIsRememberedThoughItChangesNothing() {
    load(file(",txn_id,version", "a,1,b,2,1,T1,1"));
    load(file(",txn_id,version", "a,1,b,2,1,T1,3"));
    load(file(",txn_id,version", "a,1,b,2,8,T1,2"));
    assertSaved(1);
  }

  @Test
  void idsThatAFeedTakesDuringALoadHoldUpNoOtherRow() {
    Path file = file(WITH_IDS, named(0, 100));
    String taken =
        PlainLines.HEADER + WITH_IDS + "\na,x,b,y,3,2027-03-01,T7\na,x,b,y,3,2027-03-01,T99\n";
    Failure failure =
        assertThrows(Failure.class, () -> load(file, "", _ -> banks.post(0, "feed", taken)));
    assertTrue(
        String.valueOf(failure.getMessage()).matches(".*line 9: .* 2 there.*--correct."),
        failure.getMessage());
    assertSaved(100, "104");
    load(file, "--correct");
    assertSaved(100);
  }

  @Test
  void aFeedsCorrectionDuringALoadCountsAsIfItCameAfterIt() {
    String header = PlainLines.HEADER + WITH_IDS;
    load(
        file(WITH_IDS, named(0, 10)),
        "",
        _ -> {
          banks.post(
              0, "update", header + "\na,x,b,y,3,2027-03-01,T7\n", Map.of("Correct", "true"));
          banks.post(
              0, "correct", header + "\na,x,b,y,5,2027-03-01,T9\n", Map.of("Correct", "true"));
        });
    assertSaved(10, "16");
  }

  @Test
  @KnownBug("a load fails with its other rows saved, if a feed takes one of its ids meanwhile")
  void aLoadThatAFeedContestsSavesAllOrNothing() {
    String taken = PlainLines.HEADER + WITH_IDS + "\na,x,b,y,3,2027-03-01,T7\n";
    try {
      load(file(WITH_IDS, named(0, 10)), "", _ -> banks.post(0, "feed", taken));
    } catch (Failure refused) {
      assertSaved(1, "3");
      return;
    }
    assertEquals(10, banks.transfers());
  }

  @Test
  void aPayeeThatMovesToAnotherBankLeavesNoMirror() {
    String columns = WITH_IDS + ",version";
    Path first = file(columns, "a,1,b,2,5,2027-03-01,T1,1", "a,1,b,2,6,2027-03-01,T2,1");
    load(first);
    load(
        file(
            columns,
            "a,1,a,2,5,2027-03-01,T1,2",
            "a,1,x,9,6,2027-03-01,T2,2",
            "a,1,b,2,1,2027-03-01,T3,1"),
        "--outsiders");
    load(first);
    assertSaved(2, "6");
    assertEquals(1, banks.totals(1).getFirst().mirroredRows());
  }

  @Test
  void aChangeoverLeavesOutNoCorrectionOfASavedRow() {
    String columns = WITH_IDS + ",op";
    load(file(WITH_IDS, "a,1,b,2,5,2027-03-01,T1", "a,1,b,2,6,2027-03-01,T2"));
    Path changes =
        file(
            columns,
            "a,1,b,2,5,2027-03-01,T1,d",
            "a,1,b,2,1,2027-03-01,T2,u",
            "a,1,b,2,9,2027-03-01,T3,u",
            "a,1,b,2,9,2027-03-01,T4,c");
    load(changes, "--changeover 2027-03-02 --row-key transaction_id --sequence 1");
    assertSaved(1);
  }

  @Test
  void aReceiptFromANonMemberNeedsAnIdLikeAnyOnlyCopy() {
    assertRefused(
        file(",txn_id", "a,1,a,2,5,T1", "x,1,a,2,5,"),
        "--outsiders --bank a",
        "line 3",
        "names no transfer");
  }

  @Test
  void mirrorsStopNoOwnedRow() {
    load(file(",uetr", "b,1,a,2,5,U1", "b,1,a,3,6,U1", "b,1,a,4,7,", "a,1,b,2,1,U1"), "--bank a");
    load(file(",uetr", "b,1,a,9,9,U1", "a,1,b,2,1,U2"), "--bank a");
    assertSaved(2, "2");
  }

  /** What {@code central} reads, what a load saves, and what a feed of the same rows would. */
  @Test
  void aFileHasOneOutcomeOnEveryPath() {
    SplittableRandom random = new SplittableRandom(31);
    String columns = WITH_IDS + ",status,version";

    for (int trial = 0; trial < 300; trial++) {
      boolean versions = random.nextBoolean();
      List<String> rows = new ArrayList<>();
      for (int row = random.nextInt(1, 6); row > 0; row--) {
        rows.add(
            "a,1,b,2,%d,2027-03-01,T%d,%s,%s"
                .formatted(
                    random.nextInt(1, 3),
                    2 * trial + random.nextInt(2),
                    random.nextInt(4) == 0 ? "pending" : "booked",
                    versions ? random.nextInt(4) : ""));
      }
      Path path = file(columns, rows.toArray(String[]::new));
      InputOptions correcting = new InputOptions(Profile.NONE, null, Map.of(), true);
      InputFile input = TransferInput.open(path, correcting, LocalBanks.NAMES).files().getFirst();
      List<Transfer> read = new ArrayList<>();
      input.read(read::add);
      BigDecimal sum =
          read.stream()
              .map(row -> new BigDecimal(row.amount()))
              .reduce(BigDecimal.ZERO, BigDecimal::add);
      BigDecimal before = banks.amount();
      load(path, "--correct");
      load(path, "--correct");
      assertEquals(0, before.add(sum).compareTo(banks.amount()), rows.toString());
      try {
        banks.post(
            0,
            "k" + trial,
            PlainLines.HEADER + columns + "\n" + String.join("\n", rows).replace(",T", ",F"),
            Map.of("Correct", "true"));
      } catch (Refused refused) {
        throw new AssertionError(rows.toString(), refused);
      }
      assertEquals(0, before.add(sum).add(sum).compareTo(banks.amount()), rows.toString());
    }
  }
}

package org.crosscut.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.crosscut.client.input.InputOptions;
import org.crosscut.client.input.PlainLines;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.Refused;
import org.crosscut.ledger.rows.Profile;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** Change streams as their databases write them. */
class ChangeFeedsTest extends Loading {
  private static final String OP = WITH_IDS + ",op";
  private static final String DELTA = WITH_IDS + ",_change_type,_commit_version";
  private static final String SNOWFLAKE = "METADATA$ACTION,METADATA$ISUPDATE";

  private static String row(int amount, String id, String rest) {
    return "a,x,b,y,%d,2027-03-01,%s,%s".formatted(amount, id, rest);
  }

  private void post(String columns, String... rows) {
    String csv = PlainLines.HEADER + columns + "\n" + String.join("\n", rows);
    banks.post(0, String.valueOf(csv.hashCode()), csv);
  }

  @Test
  void whatACommitLeavesStandingBeatsItsDeleteInEitherOrder() {
    List<List<String>> feeds =
        List.of(
            List.of(DELTA, "insert,1", "delete,2", "insert,2"),
            List.of(
                WITH_IDS + ",METADATA$ACTION,METADATA$ISUPDATE",
                "INSERT,false",
                "DELETE,true",
                "INSERT,true"),
            List.of(WITH_IDS + ",METADATA$ACTION", "INSERT", "DELETE", "INSERT"));
    int ids = 0;
    for (List<String> feed : feeds) {
      for (int way = 0; way < 4; way++) {
        String id = "T" + ++ids;
        load(file(feed.get(0), row(10, id, feed.get(1))));
        String[] rows = {row(10, id, feed.get(2)), row(11, id, feed.get(3))};
        Collections.rotate(Arrays.asList(rows), way);
        if (way < 2) {
          load(file(feed.get(0), rows));
        } else {
          post(feed.get(0), rows);
        }
        assertSaved(ids, String.valueOf(11 * ids));
      }
    }
  }

  @Test
  void aRowStartsAnewAfterItsDeleteOrWithASnapshot() {
    load(file(OP, row(1, "T1", "c")));
    Path changes =
        file(OP, row(1, "T1", "d"), row(2, "T1", "c"), row(3, "T2", "c"), row(4, "T2", "r"));
    load(changes);
    load(changes);
    assertSaved(2, "6");
    assertRefused(file(OP, row(5, "T3", "c"), row(6, "T3", "c")), "", "has the id of line 2");
  }

  @Test
  @KnownBug("a bank keeps no positions, so this is also the first insert that comes again")
  void alsoInALaterFile() {
    load(file(OP + ",__lsn", row(5, "T", "c,1")));
    load(file(OP + ",__lsn", row(5, "T", "d,2")));
    assertDoesNotThrow(() -> load(file(OP + ",__lsn", row(7, "T", "c,3"))));
  }

  @Test
  void aRowMayBeRenamedAndRenamedBackAfterAnUpdateThatKeptItsVersion() {
    String columns = OP + ",version";
    load(file(columns, row(5, "T", "insert,1")));
    load(
        file(
            columns,
            row(5, "T", "-U,1"),
            row(5, "T", "+U,1"),
            row(5, "T", "-U,1"),
            row(-5, "T", "+U,2"),
            row(-5, "T", "-U,2"),
            row(5, "T", "+U,3")));
    assertSaved(1, "5");
  }

  @Test
  void changesWhoseOrderIsUnknownAreRefused() throws IOException {
    String[] rows = {row(1, "T", "update_postimage"), row(2, "T", "delete")};
    assertRefused(file(WITH_IDS + ",_change_type", rows), "", "which change came last");
    Path newestFirst =
        file(OP + ",updated_at", row(3, "T", "u,2027-03-03"), row(2, "T", "u,2027-03-02"));
    assertRefused(newestFirst, "", "version=updated_at");
    Path parts = Files.createDirectory(folder.resolve("parts"));
    Files.move(file(OP, row(9, "T", "u")), parts.resolve("data_9.csv"));
    Files.move(file(OP, row(10, "T", "u")), parts.resolve("data_10.csv"));
    follow(parts, "--columns version=");
    assertSaved(1, "10");
    for (int day : new int[] {8, 11}) {
      Path partition = Files.createDirectories(folder.resolve("days/day=" + day));
      Files.move(file(OP, row(day, "T", "u")), partition.resolve("part-0.csv"));
    }
    load(folder.resolve("days"));
    assertSaved(1, "11");
  }

  @Test
  void aDeleteWithOnlyItsKeyIsNeverLeftOut() {
    load(file(OP, row(1, "T", "c")));
    assertRefused(file(OP, ",,,,,,T,d"), "--skip incomplete", "REPLICA IDENTITY");
    Map<String, String> skipping =
        Map.of("Profile", URLEncoder.encode("{\"skip\":[\"incomplete\"]}", UTF_8));
    assertThrows(
        BadBatch.class,
        () -> banks.post(0, "k", PlainLines.HEADER + OP + "\n,,,,,,T,d\n", skipping));
  }

  @Test
  void aValueThatIsDeclaredForOneColumnLeavesTheOthersAlone() {
    load(
        file(
            WITH_IDS + ",cdc_op,is_settled",
            row(1, "T1", "2,1"),
            row(2, "T2", "2,1"),
            row(2, "T2", "1,1")),
        "--statuses 1=delete,2=payment");
    load(
        file(OP + ",status", row(4, "T3", "c,S"), row(8, "T4", "c,C")),
        "--statuses S=payment,C=none");
    assertSaved(2, "5");
  }

  @Test
  void deletesUnderOtherNamesAreAppliedOrAskedAbout() {
    for (String feed :
        List.of(
            "SYS_CHANGE_OPERATION,I,D",
            "header__operation,INSERT,DELETE",
            "_ab_cdc_deleted_at,,2027-03-02")) {
      String[] words = feed.split(",");
      load(file(WITH_IDS + "," + words[0], row(1, words[0], words[1])));
      assertSaved(1, "1");
      load(file(WITH_IDS + "," + words[0], row(1, words[0], words[2])));
    }
    follow(
        file(WITH_IDS + ",what", row(1, "T", "INSERT"), row(1, "T", "DELETE")),
        "--columns operation=what");
    assertSaved(0, "0");
  }

  @Test
  void anUpdateOfTheSignOrThePayerLeavesNoOldRow() {
    String turned = "b,y,a,x,30,2027-03-01,T2,";
    load(file(OP, row(500, "T0", "c"), row(-1, "T1", "c"), row(30, "T2", "c")));
    assertRefused(file(OP, row(2, "T1", "u")), "", "the other sign");
    assertRefused(file(OP, turned + "u"), "", "another payer");
    String[] images = {row(-1, "T1", "update_preimage,2"), row(2, "T1", "update_postimage,2")};
    assertThrows(BadBatch.class, () -> post(DELTA, images));
    load(
        file(
            DELTA,
            turned + "update_postimage,2",
            images[0],
            images[1],
            row(30, "T2", "update_preimage,2")));
    assertSaved(3, "532");
  }

  @Test
  void anOldImageMayHaveALowerVersionThanItsUpdate() {
    int ids = 0;
    for (String feed : List.of("__$operation 2 3 4", SNOWFLAKE + " INSERT,0 DELETE,1 INSERT,1")) {
      String[] words = feed.split(" ");
      String columns = WITH_IDS + ",version," + words[0];
      String id = "T" + ++ids;
      String turned = "b,y,a,x,90,2027-03-01," + id;
      load(file(columns, row(100, id, "1," + words[1])));
      String[] rows = {
        row(100, id, "1," + words[2]),
        row(101, id, "2," + words[3]),
        row(101, id, "2," + words[2]),
        turned + ",3," + words[3],
        turned + ",3," + words[2],
        row(7, id, "4," + words[3])
      };
      String[] untilTurned = Arrays.copyOf(rows, 4);
      assertThrows(BadBatch.class, () -> post(columns, untilTurned));
      load(file(columns, untilTurned));
      assertSaved(ids, String.valueOf(7 * ids + 83));
      load(file(columns, rows));
      assertSaved(ids, String.valueOf(7 * ids));
    }
  }

  @Test
  void aRowMayBeRenamedAfterAnUpdateThatKeptItsVersion() {
    String old = row(100, "T", "1,3");
    load(
        file(
            WITH_IDS + ",version,__$operation",
            row(100, "T", "1,2"),
            old,
            row(100, "T", "1,4"),
            old,
            "b,y,a,x,90,2027-03-01,T,2,4"));
    assertSaved(1, "90");
  }

  @Test
  void oneBatchMayUpdateAPaymentAndItsRefundWithVersionsOfTheirOwn() {
    String columns = WITH_IDS + ",version,row_kind";
    post(columns, row(100, "T", "2,+I"), row(-30, "T", "1,+I"));
    post(
        columns,
        row(100, "T", "2,-U"),
        row(110, "T", "3,+U"),
        row(-30, "T", "1,-U"),
        row(-20, "T", "2,+U"));
    assertSaved(2, "90");
  }

  @Test
  void aCommitsDeleteYieldsToItsInsertInAnEarlierBatch() {
    post(DELTA, row(1, "T", "insert,2"));
    post(DELTA, row(1, "T", "delete,2"));
    assertSaved(1, "1");
    post(DELTA, row(1, "T", "delete,3"));
    assertSaved(0, "0");
    String byTime = WITH_IDS + ",_change_type,_commit_timestamp";
    post(byTime, row(1, "U", "insert,2027-03-01T10:00:00"));
    assertThrows(Refused.class, () -> post(byTime, row(1, "U", "delete,2027-03-01T10:00:00")));
  }

  @Test
  void aLaterCommitsUpdateOfARefundLeavesItsPayment() {
    load(file(DELTA, row(100, "T", "insert,1"), row(-30, "T", "insert,1")));
    String[] rows = {
      row(100, "T", "update_postimage,2"),
      row(100, "T", "update_preimage,2"),
      row(100, "T", "update_preimage,2"),
      row(-20, "T", "update_postimage,3")
    };
    load(file(DELTA, rows));
    post(DELTA, rows);
    assertSaved(2, "80");
  }

  @Test
  void anInsertBeatsTheDeleteOfItsCommitInATableWithVersionsOfItsOwn() {
    post(DELTA + ",version", row(1, "T", "insert,6,1"), row(1, "T", "delete,6,1"));
    assertSaved(1, "1");
    post(DELTA + ",version", row(1, "T", "insert,6,1"), row(1, "T", "delete,7,1"));
    assertSaved(0, "0");
  }

  @Test
  void alsoIfTheDeleteComesInALaterBatch() {
    post(DELTA + ",version", row(1, "T", "insert,6,1"));
    post(DELTA + ",version", row(1, "T", "delete,6,1"));
    assertSaved(1, "1");
    post(DELTA + ",version", row(1, "T", "delete,7,1"));
    assertSaved(0, "0");
  }

  @Test
  @KnownBug("at its row's version, a plain delete looks like an overwrite's, and is refused")
  void aSnowflakeDeleteCarriesItsRowsOwnVersion() {
    String columns = WITH_IDS + ",version," + SNOWFLAKE;
    load(file(columns, row(1, "T1", "1,INSERT,0"), row(2, "T2", "1,INSERT,0")));
    assertDoesNotThrow(() -> load(file(columns, row(1, "T1", "1,DELETE,0"))));
    post(columns, row(2, "T2", "1,DELETE,0"));
    assertSaved(0, "0");
  }

  @Test
  void anUpdateThatKeepsItsVersionOutlastsItsRefunds() {
    String columns = WITH_IDS + ",version," + SNOWFLAKE;
    for (int way = 0; way < 2; way++) {
      String id = "T" + way;
      load(file(columns, row(100, id, "1,INSERT,0"), row(-30, id, "1,INSERT,0")));
      String[] pair = {row(100, id, "1,DELETE,1"), row(100 + way, id, "1,INSERT,1")};
      load(
          file(
              columns,
              pair[way],
              pair[1 - way],
              row(-30, id, "1,DELETE,1"),
              row(-20, id, "2,INSERT,1")));
    }
    assertSaved(4, "161");
  }

  @Test
  void aReceiptsOldImageTakesBackOnlyWhatItsOwnAccountPaid() {
    correctReceiptsPayer(true);
  }

  @Test
  void soDoesItsDeleteInAnOverwrite() {
    correctReceiptsPayer(false);
  }

  @Test
  void anOldImageLeavesAnotherNonMembersReceiptWithItsIdAndAccount() {
    String columns = WITH_IDS + "," + SNOWFLAKE;
    load(file(WITH_IDS, "YY,p,a,x,100,2027-03-01,T"), "--outsiders");
    load(file(WITH_IDS, "ZZ,p,a,z,20,2027-03-01,T"), "--outsiders");
    load(
        file(columns, "ZZ,p,a,z,20,2027-03-01,T,DELETE,1", "a,z,b,y,20,2027-03-01,T,INSERT,1"),
        "--outsiders");
    assertEquals(100, banks.outside(0, true).intValueExact());
  }

  private void correctReceiptsPayer(boolean isUpdate) {
    String columns = WITH_IDS + "," + SNOWFLAKE;
    for (int way = 0; way < 2; way++) {
      String receipt = "ZZ,%s,a,x,1,2027-03-01,T" + way + ",%s";
      load(file(columns, receipt.formatted("p", "INSERT,0")), "--outsiders");
      String[] rows = {
        receipt.formatted("q", "INSERT," + isUpdate), receipt.formatted("p", "DELETE," + isUpdate)
      };
      Collections.rotate(Arrays.asList(rows), way);
      for (int time = 0; time < 2; time++) {
        load(file(columns, rows), "--outsiders");
        assertEquals(way + 1, banks.outside(0, true).intValueExact());
      }
    }
  }

  @Test
  void anUpdateRenamesNoRowThatIsInsertedAfterIt() {
    assertRefused(file(OP, row(-30, "T", "c"), row(100, "T", "u")), "", "the other sign");
    load(file(OP, row(100, "T", "u"), row(-30, "T", "c")));
    assertSaved(2, "70");
  }

  @Test
  void deletingARowThatNeverCountedLeavesThePaymentWithItsId() {
    String columns = OP + ",status";
    load(file(columns, row(1, "T1", "c,pending"), row(1, "T1", "c,booked")));
    load(file(columns, row(1, "T1", "d,pending")));
    String[] retried = {
      row(2, "T2", "c,failed"), row(2, "T2", "c,booked"), row(2, "T2", "d,failed")
    };
    load(file(columns, retried));
    assertSaved(2, "3");
    load(file(columns, row(2, "T2", "d,cancelled")));
    assertSaved(1, "1");
  }

  @Test
  void aPaymentMayBeInsertedAfterItsPendingRowsDelete() {
    load(
        file(
            DELTA.replace(",_commit_version", ",status"),
            row(1, "T", "update_preimage,pending"),
            row(2, "T", "update_postimage,pending"),
            row(2, "T", "delete,pending"),
            row(3, "T", "insert,booked")));
    assertSaved(1, "3");
  }

  @Test
  @KnownBug("a file's failed row leaves no trace, so its delete looks like the payment's")
  void alsoIfAnEarlierFileHadTheFailedRow() {
    load(file(OP + ",status", row(2, "T", "c,failed"), row(2, "T", "c,booked")));
    load(file(OP + ",status", row(2, "T", "d,failed")));
    assertSaved(1, "2");
  }

  @Test
  void aDeleteOfAFailedPaymentIsNoDebit() {
    load(file(OP + ",status", row(100, "T1", "D,failed"), row(20, "T2", "I,booked")));
    assertSaved(1, "20");
  }

  @Test
  @KnownBug("a file's pending row leaves no trace, so its booking looks like a change of sign")
  void aFileMayBookAPendingReversal() {
    load(file(OP + ",status", row(100, "T", "c,booked"), row(-30, "T", "c,pending")));
    assertDoesNotThrow(() -> load(file(OP + ",status", row(-30, "T", "u,booked"))));
  }

  @Test
  @KnownBug("a file's pending rows are left out before its updates are judged")
  void aFileMayBookItsOwnPendingReversal() {
    String[] rows = {
      row(100, "T", "c,booked"), row(-30, "T", "c,pending"), row(-30, "T", "u,booked")
    };
    assertDoesNotThrow(() -> load(file(OP + ",status", rows)));
  }

  @Test
  void aCorrectionToZeroDoesNotChooseBetweenAPaymentAndItsReversal() {
    assertRefused(
        file(OP, row(50, "T", "c"), row(-2, "T", "c"), row(0, "T", "u")), "", "amount of 0");
  }

  @Test
  void debitsAndCreditsAreNoDeletesAndCreates() {
    assertRefused(file(OP, row(1, "T1", "D"), row(2, "T2", "C")), "", "does not plainly say");
    Path debits = file(WITH_IDS + ",op_type", row(1, "T1", "D"));
    assertRefused(debits, "", "operation=,direction=op_type");
    load(debits, "--columns operation=,direction=op_type");
    assertSaved(1, "1");
    Path deletes = file(OP, row(1, "T1", "D"));
    assertRefused(deletes, "", "may be debits");
    load(file(OP, row(2, "T2", "I")));
    load(deletes);
    assertSaved(1, "2");
  }

  @Test
  @KnownBug("a statement that repeats another source's ids has the same bytes")
  void aStreamMayBeginWithADeleteAfterAFullLoad() {
    load(file(WITH_IDS, "a,x,b,y,1,2027-03-01,T"));
    assertDoesNotThrow(() -> load(file(OP, row(1, "T", "D"))));
    assertSaved(0, "0");
  }

  @Test
  void neitherVersionsNorOtherLettersMakeDeletesOfDebits() {
    String debit = row(1, "T1", "D,1");
    for (String other : List.of(row(2, "T1", "D,2"), row(2, "T2", "I,1"), row(2, "T2", "R,1"))) {
      assertRefused(file(OP + ",version", debit, other), "", "may be debits");
    }
    load(file(OP + ",version", row(1, "T1", "D,2"), row(1, "T1", "I,1"), row(2, "T2", "D,1")));
    assertSaved(0, "0");
  }

  @Test
  void hoursWithNoHalfOfTheDayAreNotMidnight() {
    Path file =
        file(OP + ",version", row(5, "T", "u,2027-03-01T11:30"), row(9, "T", "u,2027-03-01T09:15"));
    Profile slip = Profile.parse("{\"date_format\": \"yyyy-MM-dd'T'hh:mm\"}");
    banks.ingest(file, InputOptions.of(slip), "", Doubts.REFUSE, "core", _ -> {});
    assertSaved(1, "5");
  }
}

package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Change streams as their databases write them. */
class ChangeFeedsTest extends Loading {
  private static final String KEY = "--row-key transaction_id";
  private static final String SNOWFLAKE =
      ",BOOKING_DATE,TRANSACTION_ID,STATUS,METADATA$ACTION,METADATA$ISUPDATE,METADATA$ROW_ID";

  private static String row(int amount, String rest) {
    return "a,x,b,y,%d,2027-03-01,%s".formatted(amount, rest);
  }

  @Test
  void debeziumsFlattenedEventsWithDeletesThatHaveOnlyTheirKey() {
    String columns = WITH_IDS + ",id,version,__op,__table,__source_lsn,__source_ts_ms,__deleted";
    Path first =
        file(
            columns,
            row(10, "T1,1,0,r,payments,24023100,1803895200000,false"),
            row(20, "T2,2,0,c,payments,24023128,1803895200010,false"),
            row(-5, "T2,3,0,c,payments,24023200,1803895200010,false"));
    Path second =
        file(
            columns,
            ",,,,0,,,1,0,d,payments,24023400,1803895200020,true",
            row(25, "T2,2,1,u,payments,24023300,1803895200020,false"));
    assertRefused(second, "", "--row-key");
    for (Path each : List.of(second, first, second)) load(each, "--row-key id");
    assertSaved(2, "20");
  }

  @Test
  void deltasChangeDataFeedWithAnOverwriteInTwoFiles() {
    String columns = WITH_IDS + ",_change_type,_commit_version,_commit_timestamp";
    String time = ",2027-03-01T10:00:00.000+0000";
    Path inserts = file(columns, row(1, "T1,insert,4" + time), row(7, "T2,insert,1" + time));
    Path rest =
        file(
            columns,
            row(9, "T1,delete,4" + time),
            row(9, "T1,insert,1" + time),
            "b,y,a,x,30,2027-03-02,T2,update_postimage,2" + time,
            row(7, "T2,update_preimage,2" + time));
    follow(inserts, KEY);
    load(rest, KEY);
    assertSaved(2, "31");
    assertEquals(1, banks.totals(1).getFirst().mirroredRows());
  }

  @Test
  void aSnowflakeStreamsExportsAreNumbered() {
    String key = "--row-key METADATA$ROW_ID";
    Path monday =
        file(
            SNOWFLAKE,
            row(5, "T1,booked,INSERT,False,7f3a"),
            row(5, "T1,pending,INSERT,False,90bc"),
            row(7, "T2,pending,INSERT,False,c1d2"),
            row(100, "T3,booked,INSERT,False,e4f5"));
    Path tuesday =
        file(
            SNOWFLAKE,
            row(5, "T1,pending,DELETE,False,90bc"),
            row(8, "T2,booked,INSERT,True,c1d2"),
            row(7, "T2,pending,DELETE,True,c1d2"),
            row(100, "T3,booked,INSERT,False,0a0a"));
    Path wednesday = file(SNOWFLAKE, row(100, "T3,booked,DELETE,False,e4f5"));
    assertRefused(monday, "", "--row-key 'METADATA$ROW_ID'");
    assertRefused(monday, key, "--sequence");
    load(wednesday, key + " --sequence 3");
    load(monday, key + " --sequence 1");
    load(tuesday, key + " --sequence 2");
    assertEquals(0, load(monday, key + " --sequence 1").added());
    assertSaved(3, "113");
  }

  @Test
  void sqlServersChangesOfOneTransactionGoByTheirOwnPositions() {
    load(
        file(
            WITH_IDS + ",__$start_lsn,__$seqval,__$operation",
            row(1, "T1,0x0000002A000001F00005,0x0000002A000001F00003,1"),
            row(1, "T1,0x0000002A000001F00005,0x0000002A000001F00002,2"),
            row(3, "T2,0x0000002A000001F00005,0x0000002A000001F00004,4"),
            row(2, "T2,0x0000002A000001F00005,0x0000002A000001F00004,3")),
        KEY);
    assertSaved(1, "3");
  }

  @Test
  void aFileOfDeletesNeedsOnlyItsKeysWhichMayHaveSeveralParts() throws IOException {
    String key = "--profile {'row_key':['branch','no']}";
    load(file(",branch,no,version", "a,x,b,y,1,1,12,1", "a,x,b,y,2,11,2,1"), key);
    Path deletes =
        Files.writeString(folder.resolve("gone.csv"), "no,branch,version,op\n2,11,2,d\n");
    load(deletes, key);
    assertSaved(1);
  }

  @Test
  void aPlainSnapshotMayComeFirstAndOneWithASequenceAtAnyTime() {
    Path snapshot = file(WITH_IDS, row(1, "T1"), row(2, "T2"), row(4, "T3"));
    load(snapshot);
    load(file(WITH_IDS + ",op,__lsn", ",,,,,,T2,d,8", row(40, "T3,u,9")), KEY);
    assertSaved(2, "41");
    assertRefused(snapshot, "--correct", "sequence 0");
    load(snapshot, KEY + " --sequence 0");
    assertSaved(2, "41");
    assertEquals(2, banks.totals(1).getFirst().mirroredRows());
  }

  @Test
  void twoLastRowsOfOneKeyAreRefused() {
    Path twins = file(WITH_IDS + ",op,version", row(1, "T,c,1"), row(2, "T,c,1"));
    assertRefused(twins, KEY, "line 3", "line 2", "--row-key");
    load(twins, KEY + " --correct");
    assertSaved(1, "2");
    assertRefused(file(WITH_IDS + ",op,version", row(3, "T,u,1")), KEY, "--correct");
  }

  @Test
  void aColumnThatMayHoldOperationsIsAskedAbout() {
    Path debits = file(WITH_IDS + ",op", row(1, "T1,D"));
    assertRefused(
        file(WITH_IDS + ",operation,version", row(1, "T1,D,1")), KEY, "does not plainly say");
    assertRefused(file(WITH_IDS + ",op,version", row(1, "T1,C,1")), KEY, "does not plainly say");
    follow(debits, "--columns operation=");
    Path unknown = file(WITH_IDS + ",what,version", row(2, "T2,INSERT,1"), row(2, "T2,DELETE,2"));
    assertRefused(unknown, KEY, "--columns operation=what");
    load(unknown, KEY + " --columns operation=what");
    assertSaved(1);
  }

  @Test
  void aValueThatIsDeclaredForOneColumnLeavesTheOthersAlone() {
    load(
        file(
            WITH_IDS + ",cdc_op,is_settled,version",
            row(1, "T1,2,1,1"),
            row(2, "T2,2,1,1"),
            row(2, "T2,1,1,2")),
        KEY + " --statuses 1=delete,2=payment");
    load(
        file(WITH_IDS + ",op,status,version", row(4, "T3,c,S,1"), row(8, "T4,c,C,1")),
        KEY + " --statuses S=payment,C=none");
    assertSaved(2, "5");
  }

  @Test
  void deletesUnderOtherNamesAreApplied() {
    for (String feed :
        List.of(
            "SYS_CHANGE_OPERATION SYS_CHANGE_VERSION I D",
            "header__operation header__change_seq INSERT DELETE",
            "_ab_cdc_deleted_at _ab_cdc_lsn  2027-03-02")) {
      String[] words = feed.split(" ");
      String columns = WITH_IDS + "," + words[0] + "," + words[1];
      load(file(columns, row(1, words[0] + "," + words[2] + ",1")), KEY);
      assertSaved(1);
      load(file(columns, row(1, words[0] + "," + words[3] + ",2")), KEY);
      assertSaved(0);
    }
  }

  @Test
  void hoursWithNoHalfOfTheDayAreNotMidnight() {
    load(
        file(
            WITH_IDS + ",op,version",
            row(5, "T,u,2027-03-01T11:30"),
            row(9, "T,u,2027-03-01T09:15")),
        KEY + " --profile {'date_format':'yyyy-MM-dd\\u0027T\\u0027hh:mm'}");
    assertSaved(1, "5");
  }
}

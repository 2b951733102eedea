package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosscut.client.input.PlainLines;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file with no versions deletes a row that never counted, and a payment may have its id. */
class PurgesTest extends Loading {
  private static final String EVENTS = WITH_IDS + ",status,op";
  private static final String SNOWFLAKE = WITH_IDS + ",status,METADATA$ACTION";
  private static final String PAYMENT = "a,x,b,y,5,2027-03-01,T";
  private static final String BOOKED = PAYMENT + ",booked,c";
  private static final String REFUND = "a,x,b,y,-5,2027-03-01,T,pending,c";
  private static final String ZERO = "a,x,b,y,0,2027-03-01,T,pending,u";

  private Path changes(String columns, String steps) {
    return file(
        columns,
        Stream.of(steps.split(" ")).map(step -> PAYMENT + "," + step).toArray(String[]::new));
  }

  private static List<List<String>> orders(List<String> steps) {
    if (steps.size() == 1) return List.of(steps);
    List<List<String>> orders = new ArrayList<>();
    for (String first : steps) {
      for (List<String> rest :
          orders(steps.stream().filter(each -> !each.equals(first)).toList())) {
        orders.add(Stream.concat(Stream.of(first), rest.stream()).toList());
      }
    }
    return orders;
  }

  @ParameterizedTest
  @CsvSource({
    "'booked,c,1 pending,d,2', 1",
    "'pending,d,1 booked,c,2', 1",
    "'pending,u,1 booked,c,2 pending,d,3', 1",
    "'failed,c,1 booked,c,2 failed,d,3', 1",
    "'pending,c,1 failed,u,2 booked,c,3 failed,d,4', 1",
    "'failed,c,1 booked,u,2 failed,u,3 failed,d,4', 0",
    "'booked,c,1 pending,u,2 pending,d,3', 0",
    "'booked,c,1 pending,d,2 booked,d,3', 0",
    "'booked,c,1 pending,u,2 pending,d,3 booked,c,4', 1"
  })
  void positionsDecideWhateverTheOrderOfLines(String steps, int payments) {
    List<List<String>> orders = orders(List.of(steps.split(" ")));
    List<String> rows = new ArrayList<>();
    for (int id = 0; id < orders.size(); id++) {
      for (String step : orders.get(id)) rows.add(PAYMENT + id + "," + step);
    }
    Path file = file(EVENTS + ",__lsn", rows.toArray(String[]::new));
    for (int time = 0; time < 2; time++) {
      load(file);
      assertEquals(payments * orders.size(), banks.transfers());
    }
  }

  @Test
  void thePendingRowMayHaveBeenUpdatedBeforeThePaymentCame() {
    load(changes(EVENTS, "pending,c pending,u booked,c pending,d"));
    assertSaved(1, "5");
  }

  @ParameterizedTest
  @CsvSource({"false, c, d", "true, INSERT, DELETE"})
  void itIsRefusedIfASnapshotMayHaveBookedThatVeryRow(boolean isNet, String insert, String delete) {
    String columns = isNet ? SNOWFLAKE : EVENTS;
    load(changes(columns, "pending," + insert));
    Path purge = changes(columns, "pending," + delete);
    load(file(WITH_IDS, PAYMENT + "2"));
    load(purge);
    load(file(WITH_IDS, PAYMENT));
    follow(purge, "--resume");
    assertSaved(2, "10");
    load(changes(columns, "booked," + delete));
    assertSaved(1, "5");
  }

  @Test
  void aFailedRowsDeleteIsRefusedIfAnUpdateMayHaveBookedIt() {
    Path retried = changes(EVENTS, "failed,c pending,c booked,u failed,d");
    assertRefused(retried, "", "line 5", "--correct");
    load(changes(EVENTS, "failed,c booked,u failed,u failed,d"));
    load(changes(EVENTS, "failed,c booked,u booked,d failed,d"));
    load(retried, "--bank b");
    load(retried, "--correct");
    assertSaved(0, "0");
  }

  @Test
  void aNetEffectShowsAnyDeletedRowAsItWas() {
    load(changes(SNOWFLAKE, "failed,INSERT"));
    load(changes(SNOWFLAKE, "booked,INSERT"));
    load(changes(SNOWFLAKE, "failed,DELETE"));
    assertSaved(1, "5");
    load(changes(SNOWFLAKE, "pending,INSERT booked,DELETE"));
    assertSaved(0, "0");
  }

  @Test
  void aPendingRowLeavesThePaymentAsItIsInsertedOrFlaggedAsDeleted() {
    load(changes(SNOWFLAKE, "booked,INSERT pending,INSERT"));
    assertSaved(1, "5");
    load(changes(WITH_IDS + ",status,_fivetran_deleted", "booked,false pending,true"));
    assertSaved(1, "5");
  }

  @Test
  @KnownBug("a file's reader drops a row that is not yet settled, so its delete is the payment's")
  void soDoesTheDeleteOfOneThatOnlyAFlagCallsUnsettled() {
    load(changes(WITH_IDS + ",is_settled,op", "false,c true,c false,d"));
    assertSaved(1, "5");
  }

  @Test
  void aZeroThatMayBeAPendingRefundsIsRefused() {
    assertRefused(file(EVENTS, BOOKED, REFUND, ZERO), "", "amount of 0");
    load(file(EVENTS, BOOKED));
    assertRefused(file(EVENTS, REFUND, ZERO), "", "amount of 0");
    load(file(EVENTS, REFUND, REFUND.replace("pending,c", "cancelled,u")));
    assertSaved(1, "5");
  }

  @Test
  void butNotIfItCanOnlyBeOneRows() {
    load(file(EVENTS, REFUND, ZERO));
    load(file(EVENTS, BOOKED.replace(",T,", ",U,"), REFUND, ZERO.replace(",T,", ",U,")));
    assertSaved(0, "0");
  }

  @Test
  void norIfItHasSavedThePaymentItself() {
    Path booking = file(EVENTS, REFUND, ZERO.replace("pending", "booked"));
    load(booking);
    assertDoesNotThrow(() -> load(booking));
  }

  @Test
  @KnownBug("a file's pending refund leaves no trace, so its zero passes for the payment's")
  void itIsAlsoRefusedIfAnEarlierFileHadTheRefund() {
    load(file(EVENTS, BOOKED, REFUND));
    assertRefused(file(EVENTS, ZERO), "");
  }

  @Test
  @KnownBug("a file sends neither row ids nor commits to its bank")
  void anOverwritesDeleteMayComeInALaterFile() {
    String columns = SNOWFLAKE + ",METADATA$ROW_ID";
    for (String step : List.of("INSERT,r1", "INSERT,r2", "DELETE,r1")) {
      load(changes(columns, "booked," + step));
    }
    assertSaved(1, "5");
  }

  @Test
  void butNotIfTheStreamHasGoneOnSince() {
    load(file(WITH_IDS, PAYMENT + "2"));
    load(changes(SNOWFLAKE, "pending,INSERT booked,INSERT"));
    load(changes(SNOWFLAKE, "pending,DELETE"));
    assertSaved(2, "10");
  }

  @Test
  void norIfTheFileHasThePaymentOrIsADatabasesLog() {
    load(file(WITH_IDS, PAYMENT));
    load(changes(EVENTS + ",__lsn", "pending,d,7"));
    load(file(WITH_IDS, PAYMENT + "2"));
    load(changes(EVENTS, "booked,c pending,d"));
    assertSaved(2, "10");
  }

  @Test
  void norForAMirror() {
    load(file(WITH_IDS, PAYMENT));
    load(changes(EVENTS, "pending,d"), "--bank b");
    assertSaved(1, "5");
  }

  @Test
  @KnownBug("a bank keeps no record of whether a file's stream or another sender booked a row")
  void itIsAlsoRefusedIfABatchHasBookedThatRow() {
    load(file(SNOWFLAKE, PAYMENT + ",pending,INSERT", PAYMENT + "2,booked,INSERT"));
    banks.post(0, "k", PlainLines.HEADER + WITH_IDS + "\n" + PAYMENT + "\n");
    assertRefused(changes(SNOWFLAKE, "pending,DELETE"), "");
  }
}

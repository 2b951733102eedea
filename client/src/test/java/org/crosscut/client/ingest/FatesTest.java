package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.Test;

/** A load's summary adds up in money, and its new rows are what the banks have gained. */
class FatesTest extends Loading {
  private static void assertFates(String expected, Ingest.Totals totals) {
    assertEquals("The rows taken are " + expected + ".", totals.fates().toString());
  }

  @Test
  void eachRowWithAnIdHasOneFate() {
    String columns = ",transaction_id,version";
    assertFates(
        "3 worth 103.5: 3 worth 103.5 new",
        load(file(columns, "a,x,b,y,1,A,1", "a,\"x,1\",b,y,2.50,B,1", "b,y,a,x,100,C,5")));
    Path later =
        file(columns, "a,x,b,y,1,A,1", "a,x,b,y,20,B,2", "b,y,a,x,300,C,4", "a,x,a,z,4e3,D,1");
    assertFates(
        "4 worth 4321: 1 worth 4000 new, 1 worth 20 corrections, 1 worth 1 saved before, 1 worth 300"
            + " left out by their bank",
        load(later));
    assertSaved(4, "4121");
  }

  @Test
  void aLineThatIsSentAsTwoRowsCountsOnce() {
    Path feed = file(",transaction_id,version", "a,x,b,y,1,A,3", "a,x,b,y,2,A,");
    assertFates("1 worth 2: 1 worth 2 new", load(feed, "--correct"));
  }

  @Test
  void rowsWithNoIdsAreNewOrSavedAsTheirUserHasSaid() {
    load(file("", "a,x,b,y,1"), "--bank a");
    Path grown = file("", "a,x,b,y,1", "a,x,b,y,1", "a,x,ZZ,y,20", "b,y,a,x,300");
    assertFates(
        "4 worth 322: 2 worth 21 new, 1 worth 1 saved before, 1 worth 300 mirrors",
        load(grown, "--bank a --outsiders --resume"));
    assertFates(
        "2 worth 6: 2 worth 6 new", load(file("", "a,x,b,y,1", "a,x,b,y,5"), "--bank a --as-new"));
    assertSaved(4, "8");
  }

  @Test
  void aRowThatAFeedSavesMeanwhileIsNotCalledNew() {
    load(file(",tx_id", "a,x,a,y,1,A"));
    AtomicBoolean fed = new AtomicBoolean();
    String batch = PlainLines.HEADER + ",tx_id\na,x,a,y,20,B\n";
    Ingest.Totals totals =
        load(
            file(",tx_id", "a,x,a,y,20,B", "a,x,a,y,300,C"),
            "",
            bank -> {
              if (!fed.getAndSet(true)) banks.post(bank, "feed", batch);
            });
    assertFates("2 worth 320: 2 worth 320 that their bank only counted", totals);
  }
}

package org.crosscut.client.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosscut.client.input.PlainLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file with updates that comes again after later changes of its rows. */
class OlderChangesTest extends Loading {
  private static final String COLUMNS = ",version,status,op,transaction_id";

  @ParameterizedTest
  @CsvSource({
    "'100,,pending,u', '100,,booked,u', 100, 0",
    "'100,,pending,u', '100,,booked,c', 100, 0",
    "'100,,booked,u', '250,,booked,u', 250, 100",
    "'100,2,booked,u', '100,2,booked,d', 0, 100"
  })
  void itUndoesThemOnlyIfItIsSaidTo(String older, String newer, long stays, long undone)
      throws IOException {
    for (int id = 0; id < 2; id++) {
      Path monday = file(COLUMNS, "a,1,a,2," + older + ",T" + id);
      String tuesday = "a,1,a,2," + newer + ",T" + id;
      load(monday);
      load(monday);
      if (id == 0) {
        load(file(COLUMNS, tuesday));
      } else {
        banks.post(0, "feed", PlainLines.HEADER + COLUMNS + "\n" + tuesday + "\n");
      }
      Path checkpoint = Files.createTempDirectory(folder, "checkpoint");
      banks.ledger(0).checkpoint(checkpoint);
      banks.ledger(0).restore(checkpoint);
      assertRefused(monday, "", "line 2", "--resume", "--correct");
      load(monday, "--resume");
      assertEquals(id * undone + stays, banks.amount().longValueExact());
      load(monday, "--correct");
      assertEquals(id * undone + undone, banks.amount().longValueExact());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aKilledLoadIsFinishedAroundThem(int seed) {
    load(changes("c", 1, 1));
    Path monday = changes("u", 2, 1);
    banks.killLoads(seed);
    load(monday);
    banks.killLoads(0);
    load(changes("u", 100, 2));
    load(monday);
    assertSaved(40, "2040");
    assertEquals(2040, banks.totals(1).getFirst().mirroredAmount().intValueExact());
  }

  @ParameterizedTest
  @ValueSource(strings = {"u", "c"})
  void itIsKnownAgainOnceABankOfItsRowsHasJoined(String op) {
    String columns = ",op,transaction_id";
    Path monday = file(columns, "a,1,a,2,100," + op + ",T", "a,1,CCCCNL2A,3,7,c,U");
    load(monday, "--outsiders");
    banks.post(0, "feed", PlainLines.HEADER + columns + "\na,1,a,2,300,u,T\n");
    banks.seatThird(true);
    for (int time = 0; time < 2; time++) {
      load(monday, "--bank-names CCCCNL2A=c --resume");
      assertSaved(2, "307");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'pending,u, booked,u, cancelled,u,', 0",
    "'cancelled,u, booked,u, booked,d,', 0",
    "'booked,u,1 failed,u,2 booked,u,3', 100"
  })
  void aNewFileMayHaveTheEffectOfAnOlderOne(String steps, long amount) {
    for (String step : steps.split(" ")) {
      load(file(",transaction_id,status,op,__lsn", "a,1,a,2,100,T," + step));
    }
    assertEquals(amount, banks.amount().longValueExact());
  }

  @Test
  void itHasItsPlaceThoughItChangedNothing() {
    String columns = ",op,transaction_id";
    load(file(columns, "a,1,b,2,2,r,T", "a,1,b,2,10,r,U"));
    Path monday = file(columns, "a,1,b,2,2,u,T");
    load(monday);
    load(file(columns, "a,1,b,2,3,u,T"));
    load(monday, "--resume");
    assertSaved(2, "13");
  }

  @Test
  void itHasItsPlaceThoughItWasKilledBeforeItsFirstUpdate() {
    for (int seed = 1; seed <= 12; seed++) {
      Path monday = file(COLUMNS, "a,1,a,2,0,,booked,c,N" + seed, "a,1,a,2,2,,booked,u,T" + seed);
      banks.killLoads(seed);
      load(monday);
      banks.killLoads(0);
      load(file(COLUMNS, "a,1,a,2,3,,booked,u,T" + seed));
      load(monday, "--resume");
    }
    assertSaved(24, "36");
  }

  @Test
  void aLaterFilesUpdateStaysThoughItFoundItsRowAsItWas() {
    String header = PlainLines.HEADER + COLUMNS + "\n";
    load(file(COLUMNS, "a,1,a,2,1,,booked,c,X", "a,1,a,2,10,,booked,c,Y"));
    banks.post(0, "first", header + "a,1,a,2,0,,booked,u,W\n", ofMonday());
    load(file(COLUMNS, "a,1,a,2,1,,booked,u,X", "a,1,a,2,10,,booked,u,Y"));
    banks.post(0, "last", header + "a,1,a,2,2,,booked,u,X\na,1,a,2,10,,booked,d,Y\n", ofMonday());
    assertSaved(3, "11");
  }

  private Map<String, String> ofMonday() {
    String basis = banks.ledger(0).holdings().basis();
    return Map.of("File", "monday " + basis + " note", "File-Updates", "true");
  }

  @Test
  void insertsThatAFeedSavesDuringItsLoadAreOlder() {
    String inserts =
        PlainLines.HEADER + COLUMNS + "\na,1,a,2,1,,booked,c,X\na,1,a,2,7,,booked,c,Y\n";
    Map<String, String> headers = Map.of("File", "changes 0 note", "File-Updates", "true");
    banks.post(0, "first", PlainLines.HEADER + COLUMNS + "\na,1,a,2,0,,booked,u,W\n", headers);
    banks.post(0, "feed", inserts);
    banks.post(
        0, "last", inserts.replace("1,,booked,c", "2,,booked,u").replace(",c,", ",d,"), headers);
    assertSaved(2, "2");
  }

  private Path changes(String op, int amount, int every) {
    return file(
        COLUMNS,
        IntStream.iterate(0, id -> id < 40, id -> id + every)
            .mapToObj(id -> "a,1,b,2,%d,,booked,%s,T%d".formatted(amount, op, id))
            .toArray(String[]::new));
  }
}

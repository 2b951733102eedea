package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What release 0.6 (6ddab9b1) wrote. Its logs are those of its own tests of change streams, each
 * named after its test, and end with what that release's {@link RecordedLog} said of them. No
 * reader writes such entries now, so nothing else tests the rules that they replay by.
 */
class RecordedLogsTest {
  private static final String FEED = ",booking_date,transaction_id,status,__op,__lsn";

  @TempDir Path folder;

  @BeforeEach
  void unpack() throws IOException {
    Files.createDirectory(folder.resolve("checkpoint"));
    try (var zip =
        new ZipInputStream(
            Objects.requireNonNull(getClass().getResourceAsStream("written-by-0.6.zip")))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Files.copy(zip, folder.resolve(entry.getName()));
      }
    }
  }

  @Test
  void everyLogGetsTheRepliesAndEndsInTheStateThatItDid() throws IOException {
    String[] logs = Files.readString(folder.resolve("logs.txt")).substring(2).split("\n# ");
    assertEquals(288, logs.length);
    for (int at = 0; at < logs.length; at++) {
      List<String> lines = logs[at].lines().toList();
      try (var log = new RecordedLog(folder.resolve("" + at), lines.subList(1, lines.size() - 1))) {
        assertEquals(
            lines.getLast(), "ends " + log.replies() + " " + log.state(), lines.getFirst());
      }
    }
  }

  /** The stream "core" had inserted T1 to T6, T3 as pending, updated T2 and deleted T5. */
  @Test
  void aStreamGoesOnWithTheRowsOfItsCheckpoint() throws IOException {
    try (Replica bank = new Replica(folder.resolve("bank"), 64)) {
      bank.ledger.restore(folder.resolve("checkpoint"));
      bank.position = 2;
      Map<String, Float> saved = Map.of("x>b:p", 10f, "x>b:q", 21f, "z>c:r", 60f);
      assertEquals(saved, bank.graph());
      String old = OneBank.csv(FEED, "a,x,b,q,21,@0,T2,booked,u,7", "a,y,c,r,50,@0,T5,booked,d,8");
      Terms itsPlace = Replica.terms("Load", "core 6 7");
      assertEquals(2, bank.intake.submit("old-1", old.getBytes(UTF_8), itsPlace).corrected());

      bank.intake.declare("default", "{\"row_key\": [\"transaction_id\"]}");
      String inserts =
          OneBank.csv(FEED, "a,x,b,q,20,@0,T2,booked,c,2", "a,y,c,r,50,@0,T5,booked,c,5");
      assertTrue(bank.post(inserts, "Load", "core 1 2").replayed());
      assertThrows(Refused.class, () -> bank.post(inserts));
      assertEquals(saved, bank.graph());

      String next =
          OneBank.csv(
              FEED,
              "a,x,b,p,-10,@0,T1,booked,u,9",
              "a,x,b,q,22,@1,T2,booked,u,10",
              "a,y,b,p,30,@0,T3,booked,u,11",
              ",,,,,,T4,,d,12",
              ",,,,,,T6,,d,13");
      OneBank.assertCounts("owned 1 corrected 4", bank.post(next, "Load", "core 8 12"));
      bank.restart();
      OneBank.assertCounts(
          "skipped 1", bank.post(OneBank.csv(FEED, "a,x,b,q,21,@0,T2,booked,u,7")));
      assertEquals(Map.of("x>b:q", 22f, "y>b:p", 30f), bank.graph());
      assertEquals(3, bank.ledger.ownedRows());
      assertEquals(0, bank.ledger.totals().get(1).mirroredRows());
    }
  }
}

package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweepTest {
  private static final String WITH_IDS = Replica.HEADER.strip() + ",transaction_id\n";

  @TempDir Path folder;

  @Test
  void aBankThatLeavesTakesItsIdsAndItsRowsAreStillKnown() throws IOException {
    String rows = WITH_IDS + "a,own-id,c,leaving-id,5,T1\na,own-id,b,staying-id,7,T2\n";
    try (Replica bank = new Replica(folder, 64)) {
      bank.post(rows);
      assertTrue(isOnDisk(bank, "leaving-id"));
      assertTrue(bank.ledger.sweepEntry().isEmpty());

      bank.ledger.seat(Replica.BANKS, Set.of(2));
      sweep(bank);
      assertTrue(bank.ledger.sweepEntry().isEmpty());
      assertEquals("repeated 2", Replica.counts(bank.post(rows)));
      assertFalse(isOnDisk(bank, "leaving-id"));
      assertTrue(isOnDisk(bank, "staying-id"));
      assertEquals("repeated 2", Replica.counts(bank.post(rows)));
      assertThrows(Refused.class, () -> bank.post(WITH_IDS + "a,own-id,c,another,5,T1\n"));

      // A node that has not heard of the departure still spells such ids out.
      bank.restart();
      assertEquals("repeated 2", Replica.counts(bank.post(rows)));
      bank.post(WITH_IDS + "a,own-id,c,leaving-id,5,T3\n");
      assertFalse(isOnDisk(bank, "leaving-id"));
    }
  }

  @Test
  void aFileWhoseAccountsFillHolesIsStillToldFromAFeed() throws IOException {
    try (Replica bank = new Replica(folder, 64)) {
      bank.add("a,first,a,gone,1", "a,gone-too,a,last,1");
      for (int day = 0; day < 4; day++) {
        bank.passDays(1, 1);
        bank.add("a,first,a,last,1");
      }
      sweep(bank);
      assertEquals(3, bank.ledger.accounts());
      bank.postFile("file", Replica.HEADER + "a,x,a,y,1\n");
      assertEquals(
          "owned 1", Replica.counts(bank.postFile("file", Replica.HEADER + "a,y,a,x,2\n")));
      assertThrows(
          Refused.class, () -> bank.postFile("other", Replica.HEADER + "a,first,a,last,1\n"));
      assertEquals(5, bank.cut(99, 1).accounts().size());
    }
  }

  private static void sweep(Replica bank) {
    while (bank.ledger.sweepEntry().isEmpty()) Thread.onSpinWait();
    var _ = bank.append(bank.ledger.sweepEntry().orElseThrow());
  }

  private boolean isOnDisk(Replica bank, String text) throws IOException {
    bank.compactedBytes();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) return true;
      }
    }
    return false;
  }
}

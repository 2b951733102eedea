package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.crosscut.base.Unavailable;
import org.crosscut.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter that has just started takes a batch before it has replayed a change of the members. */
class StaleMembersTest {
  private static final List<String> WITH_NEWCOMER = List.of("a", "b", "c", "d");

  @TempDir Path folder;

  @Test
  void aPaymentToANewcomerIsAnEdge() {
    assertEquals("owned 1", send(WITH_NEWCOMER, Set.of(), true, "a,x,d,y,1", "Outsiders", "true"));
    assertEquals("owned 1", send(WITH_NEWCOMER, Set.of(), true, "a,x,d,y,1"));
  }

  @Test
  void aPaymentToALeaverIsNone() {
    assertEquals("outside 1", send(Replica.BANKS, Set.of(2), true, "a,x,c,y,1"));
  }

  @Test
  void aVoterThatCannotCatchUpAsksForTheBatchAgain() {
    assertThrows(Unavailable.class, () -> send(Replica.BANKS, Set.of(2), false, "a,x,c,y,1"));
  }

  @Test
  @KnownBug("after a restore, a batch from before a join is read by today's members")
  void aBatchThatIsSentAgainAfterARestoreIsReadAsAtFirst() {
    String first = send(Replica.BANKS, Set.of(), true, "a,x,d,y,1", "Outsiders", "true");
    folder = folder.resolve("restored");
    assertEquals(first, send(WITH_NEWCOMER, Set.of(), true, "a,x,d,y,1", "Outsiders", "true"));
  }

  private String send(
      List<String> banks, Set<Integer> left, boolean catchesUp, String row, String... headers) {
    try (Replica stale = new Replica(folder.resolve("stale"), 64);
        Replica site = new Replica(folder.resolve("site"), 64)) {
      site.ledger.seat(banks, left);
      Intake intake = new Intake(stale.ledger, site::append);
      if (catchesUp) intake.beforeRefusing(() -> stale.ledger.seat(banks, left));
      return Replica.counts(
          intake.submit("key", (Replica.HEADER + row).getBytes(UTF_8), Replica.terms(headers)));
    }
  }
}

package org.crosscut.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownAccountsTest {
  private static final String ROWS =
      """
      a,account-one,a,account-two,1
      a,account-two,b,account-three,2
      c,account-far,a,account-four,4
      """;

  @TempDir Path folder;

  @Test
  void knownIdsAreNotLoggedAgainAndCountAsIfTheyWere() {
    try (Replica twice = new Replica(folder.resolve("twice"), 64);
        Replica once = new Replica(folder.resolve("once"), 64)) {
      twice.post(Replica.HEADER + ROWS);
      twice.post(Replica.HEADER + ROWS);
      once.post(Replica.HEADER + ROWS + ROWS);

      assertFalse(new String(twice.entries.getLast(), ISO_8859_1).contains("account"));
      assertEquals(once.graph(), twice.graph());
      assertEquals(once.ledger.totals(), twice.ledger.totals());
      for (int bank = 1; bank < 3; bank++) {
        assertEquals(once.ledger.payees(bank), twice.ledger.payees(bank));
      }
    }
  }

  /** As after an overrule that the node which takes the batch has not heard of. */
  @Test
  void numbersFromAnotherHistoryAreNotUsed() {
    try (Replica stale = new Replica(folder.resolve("stale"), 64);
        Replica site = new Replica(folder.resolve("site"), 64);
        Replica expected = new Replica(folder.resolve("expected"), 64)) {
      stale.post(Replica.HEADER + ROWS);
      String reordered = String.join("\n", ROWS.lines().toList().reversed()) + "\n";
      site.post(Replica.HEADER + reordered);
      new Intake(
              stale.ledger,
              entry -> CompletableFuture.completedFuture(site.ledger.apply(++site.position, entry)))
          .submit("late", (Replica.HEADER + ROWS).getBytes(UTF_8));

      expected.post(Replica.HEADER + ROWS + ROWS);
      assertEquals(expected.graph(), site.graph());
    }
  }
}

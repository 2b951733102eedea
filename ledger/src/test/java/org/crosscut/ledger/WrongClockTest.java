package org.crosscut.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.crosscut.base.Weighting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No date, however wrong, erases a transfer or a key early, or keeps one for long. */
class WrongClockTest {
  private static final long DAY = Window.DAY_MILLIS;
  private static final long YEAR = 365 * 86_400_000L;
  private static final int WINDOW_DAYS = 30;

  @TempDir Path folder;
  private long round;

  @Test
  void roundsAYearAheadEraseNothing() throws IOException {
    try (Replica bank = new Replica(folder, 100)) {
      bank.add("a,x,a,y,5");
      publish(bank);
      bank.wrongByMillis = YEAR;
      assertEquals(Set.of(), publish(bank));
      assertEquals(Set.of(), publish(bank));

      bank.compactedBytes();
      bank.restart();
      bank.wrongByMillis = 0;
      assertEquals(Set.of("x>a:y"), publish(bank));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-YEAR, YEAR})
  void aTransferWithAWrongDateStaysForItsWindowAndNoLonger(long wrongByMillis) {
    try (Replica bank = new Replica(folder, 100)) {
      publish(bank);
      bank.wrongByMillis = wrongByMillis;
      bank.add("a,x,a,y,5");
      bank.wrongByMillis = 0;
      for (int day = 0; day <= WINDOW_DAYS + 2; day++) {
        bank.add("a,p,a,q,1");
        boolean seen = publish(bank).contains("x>a:y");
        assertTrue(day > WINDOW_DAYS || seen, "gone on day " + day);
        assertFalse(day > WINDOW_DAYS + 1 && seen, "still there on day " + day);
        bank.nowMillis += DAY;
      }
    }
  }

  @Test
  void aClockThatKeepsJumpingErasesNoKey() {
    try (Replica bank = new Replica(folder, 100)) {
      bank.submit("k", "a,x,a,y,1");
      for (int jump = 0; jump < 20; jump++) {
        bank.wrongByMillis += YEAR;
        bank.add();
      }
      assertTrue(bank.submit("k", "a,x,a,y,1").replayed());
    }
  }

  /** Voters take turns, restart and read any date. The test alone knows the true ages. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void provenAgesNeverExceedTrueOnesAndLoseLittle(int seed) {
    Random random = new Random(seed);
    long[] now = {0};
    Ages ages = new Ages();
    List<Stamper> voters = new ArrayList<>();
    List<Long> loggedAt = new ArrayList<>(List.of(0L));
    for (long position = 1; now[0] < 10 * DAY; position++) {
      if (voters.size() < 3 || random.nextInt(500) == 0) {
        voters.add(new Stamper(() -> Instant.ofEpochMilli(random.nextLong()), () -> now[0]));
        voters.getLast().applied(ages.provenUpTo(), ages.provenUpTo());
        voters.subList(0, Math.max(0, voters.size() - 3)).clear();
      }
      now[0] += random.nextInt(200) == 0 ? random.nextLong(DAY / 8) : random.nextLong(40_000);
      // Two entries are in flight together, so their proofs overlap.
      List<Stamp> stamps =
          List.of(voters.get(random.nextInt(voters.size())).now(), voters.getFirst().now());
      for (int i = 0; i < stamps.size(); i++) {
        long at = 2 * position - 1 + i;
        ages.apply(at, stamps.get(i));
        loggedAt.add(now[0]);
        voters.forEach(voter -> voter.applied(at, ages.provenUpTo()));
      }
      int old = Math.toIntExact(ages.olderThan(DAY));
      assertTrue(old == 0 || now[0] - loggedAt.get(old) > DAY);
    }
    assertTrue(ages.totalMillis() > 0.97 * now[0], ages.totalMillis() + " of " + now[0]);
  }

  private Set<String> publish(Replica bank) {
    Map<String, Float> edges = Replica.edges(bank.cut(++round, WINDOW_DAYS), Weighting.AMOUNT);
    bank.ledger.published(round);
    bank.ledger.release(round);
    return edges.keySet();
  }
}
